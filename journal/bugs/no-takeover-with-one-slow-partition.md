# No takeover while the only partition that the coordinator heard was slow

- **Found by:** the simulator, once its [liveness check](../liveness-check.md) no longer limited delays.
- **Symptom:** a paused owner was never replaced, although a ready partition reached the coordinator, the gateways and the journal.
- **Cause:** no heartbeat of any partition for half of `heartbeat_timeout_millis` counts as the coordinator's own isolation, and starts a grace
  period of at least the whole timeout. With one partition whose heartbeats were 200 to 400 ms apart, each heartbeat renewed it.
- **Fix:** consecutive gaps below the heartbeat timeout renew the grace period only for `reconnect_grace_millis`. A longer gap always renews it.
- **Cost:** after 2 s of such gaps, the adaptive timeout alone protects a healthy owner from a takeover.
- **Test:** `PartialCutTest.shouldReplaceAnOwnerIfTheOnlyOtherRunningPartitionIsSlow`.

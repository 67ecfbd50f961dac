# An account stream silently omitted a new pair while the sink was stopped

- **Found by:** a model-run reading of the manual's caveats; reproduced on real processes.
- **Symptom:** The sink was stopped, and an account traded on a pair for the first time. Its stream sent heartbeats, but neither the reports nor an error.
- **Cause:** `AccountStream.refreshPairs` learns an account's pairs only from the sink's table `account_pairs`, and did not check that a sink writes it. It subscribes from the account's first report
  once the row exists, so the reports are late and not lost.
- **Fix:** Each connection of a sink writes a row of `sink_heartbeats` every second. While a row is missing or 3 s old, the stream says so with `new_pairs_delayed`, and afterwards sends `new_pairs_resumed`.
- **Options:** Ending the stream would also withhold the reports of the known pairs, which need no sink. Finding new pairs without the sink would make each API process read every pair's complete outcome stream.
- **Cost:** One write per second and sink connection, and up to four queries per second and API process. See also [a sink that runs but is behind](account-stream-waits-for-unserved-pair.md).
- **Test:** `ReaderFailuresIT.shouldAnnounceThatNewPairsAreDelayedWhileTheSinkIsStopped` and `shouldRequireAHeartbeatOfEveryConnectionOfEveryShard`.

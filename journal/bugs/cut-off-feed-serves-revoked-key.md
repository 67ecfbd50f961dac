# A feed that was cut off served revoked keys and discarded outcomes

- **Found by:** a model-run reading of the documents' caveats.
- **Symptom:** A feed without a link to any partition or coordinator served its stored outcomes indefinitely, and new ones too if it reached the journal.
  It knew of no revocation and no accepted loss.
- **Cause:** Having heard a partition once counted forever, and staleness ended only a subscription at the stream's end.
- **Fix:** A subscription needs a confirmation of the access lists that is later than its request and at most 2.5 s old (`AccessConfirmation`). A stream
  that has heard neither its owner nor the journal for 2.5 s serves nothing, to subscribers or gateways.
- **Options:** A lease alone would let a key that was revoked 1 s after the cut read the history. Asking only the session registry's owner would stop every feed
  with journal group 0.
- **A fault of the first fix:** Any heartbeat of the leader counted as a confirmation. After a restore, the leader sends them before it has committed the suspension of logins,
  and a feed with an old disk then served a revoked key. An independent model-run check found that. A heartbeat now names the catalog version that it confirms, if any.
- **Cost:** A subscription starts one journal round trip later. A feed serves no history while its pair has neither an owner nor a journal quorum.
- **Limit:** A running subscription continues for up to 2.5 s, so [`key revoke` waits that long](revoked-key-reads-from-cut-off-feed.md) for a feed that it does not hear.
- **Test:** `IsolatedFeedTest`.

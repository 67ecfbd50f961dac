# Journal readers livelocked between a slow replica and a fast one that lacks old entries

- **Found by:** independent model-run check, journal-2.
- **Symptom:** A returning replica with a round trip of 35 ms to a peer never finished copying old entries. With another replica down,
  takeovers hung.
- **Cause:** `CommittedLogReader` moved to the fastest replica after every response, even if that one had just failed the read. Each
  switch repeats the predecessor entry, which is all that a response holds at the end of an archive file.
- **Fix:** A reader leaves a slow replica only after a response with new entries, so every cycle makes progress.
- **Cost:** While the fast replica lacks the range, each batch still costs one failed request to it.
- **Test:** `ReplicaRejoinTest.shouldCopyOldEntriesFromSlowPeers`. Without the fix, the replica serves 0 of 10,000 entries after 60 s.

# A replica that was declared lost serves reads while it runs

- **Status:** Open; no fix was attempted.
- **Found by:** the fix of relay-1, as a remaining case.
- **Symptom:** A replica keeps running behind a network cut after `declare-lost --accept-data-loss`, and a reader reaches only that
  one. It serves the discarded entries, until a peer or an owner reaches it.
- **Cause:** A reader learns of a newer disk generation only from another replica, and a voter needs no contact with a peer to serve
  reads.
- **Test:** `DiscardedHistoryTest.shouldNotServeDiscardedEntriesFromReplicaThatKeptRunning`, expected to fail. A new reader gets 41
  discarded entries.

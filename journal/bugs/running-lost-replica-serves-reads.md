# A replica that was declared lost served reads while it ran

- **Found by:** the fix of relay-1, as a remaining case.
- **Symptom:** A replica kept running behind a network cut after `declare-lost --accept-data-loss`. A new reader that reached only that
  one got 41 discarded entries.
- **Cause:** A reader learns of a newer disk generation only from another replica, and a voter needed no contact with a peer to serve reads.
- **Fix:** A read result says whether the replica has heard no peer for 2 s. A reader then uses it only while it hears a second replica.
  Refusing on the replica alone would stop takeovers while one replica is down and the other two reach only the writer.
- **Test:** `DiscardedHistoryTest.shouldNotServeDiscardedEntriesFromReplicaThatKeptRunning` and `shouldReadFromReplicasWithoutPeerContactIfReaderReachesTwo`.
- **Changed tests:** `ReplacementTest.verifyLastReplica` and one case of `ReplicaCutTest` read a log from the only running replica, which now
  fails. They start an empty peer that the reader does not reach, so the entries still come only from that replica.
- **Cost and limit:** the last running replica of a group serves no reads. A read within 2 s of the cut counts as one from before the loss, and is
  later reported as evidence of it.

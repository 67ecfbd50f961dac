# FIX requests waited for the replay of long session logs after a failover

- **Found by:** independent model-run check, protocols1-6.
- **Symptom:** A gateway failed with 600 FIX sessions that had each sent over 10,000 requests. On the next gateway, their first
  requests waited up to 10 s.
- **Cause:** Every checkpoint repeated the states of 10,000 closed orders, over 1 MB, and a log grows to nine times its checkpoint before
  the next one. The time in the queue of loads also counted toward the logon timeout.
- **Fix:** Each full chunk of those states is logged once, and checkpoints have its range and fingerprints. `DetailLoader` reads a chunk when
  a request needs it, and all of them before a correction after a journal loss. A request for a closed order logs that order, so a
  replay needs no chunk. A queued load shares the progress of the running ones.
- **Test:** `SlowLogonTest.shouldAnswerTheFirstRequestWithoutReplayingALongLog` counts bytes, because a replay takes no simulated CPU time:
  6.4 MB before, under 2 MB now. `SessionCheckpointTest` checks the queue, and that no state is lost.
- **Cost and limits:** The first request for an old order takes a journal read. A session with very many open orders still replays up to nine
  times its checkpoint. If a gateway fails between a correction and the checkpoint that follows it, old closed orders get `STATUS_DISCARDED`.

# With slow journal disks, two timeouts discarded a takeover's progress

- **Found by:** independent model-run check of the core, twice.
- **Symptom:** The syncs of a journal quorum took 300 to 950 ms, and an owner was killed. Its pair had no ack for 4.7 to 23 s, although a takeover needs at most four syncs.
- **Cause:** `Takeover` started a higher term if `EPOCH_START` had not committed after 250 ms, whatever the syncs took. That timeout doubled, but the leader saw no change
  in the pair's row, and reassigned the takeover after 2, 4 and 8 s. Each successor began at 250 ms again.
- **Fix:** The commit timeout includes four recent syncs of the slowest replica that has granted the fence. The successor reports `loadedShare=1` once it has adopted
  the log, which the leader already counts as progress. It rises once in a takeover, so one that starts term after term still times out. No message or fence rule changes.
- **Failed attempt:** The longer commit timeout alone. With syncs of 700 ms the leader still cancelled the first attempt, and the simulated takeover took 4.5 s instead of 2.4 s.
- **Cost:** A takeover that suffers a setback after its fence retries four syncs later. The leader's timeout for it counts from the fence instead of the replay.
- **Limits:** With syncs of over 1 s, one step can exceed `takeover_timeout_millis`: 7 to 9 s in the simulator with 1.5 s, formerly 49 s. Replicas of release 0.4.0 report no sync time, so their timeout starts at 250 ms.
- **Tests:** `SlowJournalDisksTest.shouldReplaceAKilledOwnerWithinFourSyncs` and `shouldReplaceAKilledOwnerWithinFourSyncsIfTheQuorumNeedsTheOnlySlowReplica`.

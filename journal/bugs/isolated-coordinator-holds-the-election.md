# An isolated coordinator held the election for 5 s

- **Status:** Fixed.
- **Found by:** the simulation, once `LivenessCheck` required a takeover with one coordinator and ZooKeeper.
- **Symptom:** Two coordinators were cut off from the usable partitions and from a journal quorum. The third could have ordered a
  takeover, but was not elected for over 5 s.
- **Cause:** Only a coordinator that had read the catalog's log resigned for its isolation. One that was elected and could not read the
  log waited for the log's own timeout.
- **Fix:** `LeaderIsolation` also applies while the start of a term makes no progress, if the coordinator hears no possible owner of any pair.
- **Failed attempt:** Without that condition, a coordinator that could serve only the pairs of a second journal group resigned before it
  became the acting leader. One of 5,000 seeds showed that.
- **Test:** `PartialCutTest.shouldPassTheElectionToTheOnlyCoordinatorThatReachesASuccessor`.
- **Also changed:** `InMemoryEnsemble` elected whichever session polled first, so two isolated coordinators could alternate without end.
  It now queues a deposed leader behind the other candidates, as ZooKeeper's sequential nodes do.

# An owner was not replaced if the leader reached neither most gateways nor their partition

- **Status:** Fixed.
- **Found by:** the simulation, seed 322.
- **Symptom:** A cut separated the leader, the owner and one gateway from two gateways and another partition. The two could not trade
  until it ended, although their partition reached a journal quorum and the other coordinators.
- **Cause:** To the leader, those nodes had failed, and the owner served the only running gateway.
- **Fix:** `LeaderIsolation` makes a leader resign that is cut off from a partition and from most gateways. Each coordinator does so
  once per outage, so the changes of leader end if the gateways are really down.
- **Cost:** A power loss of a partition and most gateways causes one change of leader per coordinator.
- **Tests:** `PartialCutTest.shouldReplaceAnOwnerIfTheLeaderReachesNeitherMostGatewaysNorTheirPartition` and
  `shouldStopChangingTheLeaderWhileMostGatewaysAndAPartitionAreUnreachable`.

## Leaders alternated across a cut

- **Found by:** the project's notes (K10).
- **Symptom:** With coordinators and gateways on both sides of a cut, the leaders resigned in turn, and each took the pairs to its side.
- **Cause:** A leader had to assume that an unreachable candidate heard more nodes.
- **Fix:** Each candidate publishes its numbers of heard gateways and partitions in ZooKeeper. A leader resigns only for one that hears more, so the
  unconditional first resignation and its cost are gone too.
- **Tests:** `PartialCutTest.shouldStopChangingTheLeaderWhileACutDividesTheCoordinatorsAndTheGateways`,
  `shouldPassTheElectionAcrossACutOnlyOnceTheOtherSideHearsMostGateways` and `CandidateStatusTest`.
- **Cost:** Each coordinator writes to ZooKeeper once a second. A candidate of release 0.4.0 publishes nothing, and is still assumed to hear more.

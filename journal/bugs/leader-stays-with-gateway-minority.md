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

# Leaders resigned in favor of a coordinator that was down

- **Status:** Fixed.
- **Symptom:** With a coordinator, a partition and most gateways down, the other coordinators resigned in turn, at doubling intervals.
- **Cause:** A coordinator that is not heard might be on the other side of a cut, with the missing gateways.
- **Fix:** It counts as a successor only while it is a candidate in ZooKeeper's election. A dead one leaves that with its session, so
  resignations end after `zookeeper_session_timeout_millis`.
- **Tests:** `PartialCutTest.shouldKeepTheLeaderWhileACoordinatorAPartitionAndMostGatewaysAreDown`.

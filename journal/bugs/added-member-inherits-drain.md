# A member that was added again was still draining

- **Found by:** independent model-run check, suspicions 14, and a lead of the operator check for gateways.
- **Symptom:** a partition or gateway that was drained, removed and added at its address got no pairs or sessions.
- **Cause:** the drain is stored by index, and the address regains its index.
- **Fix:** each change of the catalog first ends the drains of absent partitions, including those that an earlier release left. A gateway's removal or addition ends its drain.
- **Tests:** `DrainStateTest.shouldNotDrainAPartitionThatIsAddedAgain` and `shouldNotDrainAGatewayThatIsAddedAgain`.

# A pair could migrate into a draining zone

- **Found by:** independent model-run check, suspicions 13.
- **Symptom:** a partition that was undrained or added in a draining zone accepted pairs.
- **Cause:** the zone's drain was copied into each partition's drain once.
- **Fix:** `ControlState.isDraining` reads the zone's state from the catalog, and the undrain of one of its members is refused. Below feature level 3 the copy is still
  written, because a leader of release 0.4.0 reads nothing else.
- **Tests:** `DrainStateTest.shouldKeepAPartitionOfADrainingZoneDrained`, `shouldDrainAPartitionThatIsAddedToADrainingZone` and `shouldEmptyADrainingZoneUnderTheNextLeaderWithoutThePolicy`.

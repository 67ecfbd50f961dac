# `zone drain` counted a replica that could not commit

- **Found by:** independent model-run check, zones 3.
- **Symptom:** with a hung disk in another zone the drain succeeded, and stopping the zone stopped all trading.
- **Cause:** `ZoneSurvival` ignored reduced redundancy. An idle replica also wrote nothing, so it did not notice its hung disk.
- **Fix:** a replica counts only if `FailureDetector.isFullyReady`, as for a replacement. An idle replica writes and syncs zeros at the end of its log every 2 s.
  A repeated drain is checked again, and the command returns only while the zone is still survivable.
- **Tests:** `HungDiskStatusTest`, `RedundancyTest.shouldReportStalledSyncWithoutAnyAppend`, `DrainStateTest.shouldRefuseARepeatedZoneDrainAfterAnotherZoneHasLostAReplica`.
- **Cost:** one small sync every 2 s on an idle replica, for which the next command may wait. A disk that hangs is noticed within about 3 s.

# A replica with an empty disk erased the only witness of a loss

- **Found by:** independent model-run check of the journal's changes.
- **Symptom:** Two replicas acknowledged 20 orders. One's machine returned to a snapshot, and the other started with an empty directory and its current witness.
  `status` exited with 0, none of the orders remained, and their sequences were reused.
- **Cause:** A replica cleared its witness when its disk was empty or damaged, on the assumption that the peers then hold every commit. The witness exists to check that assumption.
- **Fix:** The replica keeps the entry, sends it to its peers and looks it up as any other. It discards the entry if no peer knows an incarnation of it, which means that the group is new,
  or if the group has a higher generation than the entry. Until it knows of an incarnation, it sends no entry, so three deleted disks start without a report.
- **Tests:** `WitnessTest.shouldStopEveryReplicaIfOnlyTheWitnessOfAnEmptyDiskIsCurrent`. `shouldHealOneEmptyDiskAndUpdateItsWitness`, `shouldIgnoreTheWitnessesInANewGroup` and
  `shouldIgnoreTheWitnessOfAnEmptyDiskFromBeforeARestore` check that no false loss is reported.
- **Before the finalization,** the file names no generation, and release 0.4.0 ignores one of another length. A second file therefore holds a lower bound. It is written once per generation, after the first file is synced
  with an entry of that generation, and stays true if 0.4.0 writes later entries. A full second copy was rejected, because 0.4.0 would not clear it. The tests are
  `shouldUseTheWitnessOfAnEmptyDiskInARestoredGroup` and `shouldIgnoreTheWitnessOfAnEmptyDiskFromBetweenTwoRestores`.
- **Limit:** Until a replica has recorded a commit with this release, it has no bound. Its witness from after a restore then has the same fields as one from the discarded history, which must not stop the group.
  `shouldUseAnEarlierReleasesWitnessOfAnEmptyDiskInARestoredGroup` is expected to fail.
- **Cost:** After two lost disks, their witnesses can now show lost entries, which then need `accept-loss`.

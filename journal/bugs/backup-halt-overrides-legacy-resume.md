# A backup's halt overrode a resume of 0.2.0

- **Found by:** independent model-run check, restore6-2.
- **Symptom:** A pair was halted, backed up and resumed under 0.2.0. After the upgrade and a restore, the newer disks were put
  back, and the pair was halted on them.
- **Cause:** The first version of [another fix](accept-loss-reopens-legacy-halt.md) also gave revision 1 to a status that only
  the restored log had.
- **Fix:** The catalog stores such a status with an explicit revision 0, and keeps following the log.
- **Test:** `RestoredCatalogTest.shouldNotRepeatABackupsHaltThatAnEarlierReleaseHasEnded`.

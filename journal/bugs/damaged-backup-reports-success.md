# A repeated backup reported success on a damaged directory

`journal backup` verified only the files that it added and the newest earlier one. With four damaged bytes in an older file it exited with 0,
and `journal restore` then failed.

Each backup now reads every file with the check that a restore uses, and copies a damaged or missing one again. The newest earlier file is the only
evidence that the directory and the replica hold the same history, so damage there fails the command instead. The same reading found a second
path: an unavailable group without pairs was omitted, but its older manifest stayed, and a restore would have read its unverified files. That
manifest is now deleted.

The cost is one sequential read of the whole backup per run. Comparing sizes and modification times would be cheaper, but would miss the damage that
a disk causes.

Tests: `JournalBackupTest.shouldReplaceDamagedAndMissingFilesOfEarlierBackups` and the two after it failed before the change.

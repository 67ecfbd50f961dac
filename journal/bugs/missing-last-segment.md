# A missing last segment went unnoticed

- **Found by:** independent model-run check of the core, find 4.
- **Symptom:** With the newest written segment deleted, `journal check` exited with 0, and the replica did not treat its disk as damaged.
- **Cause:** Only a segment with batches was compared with its predecessor. The prepared, unused one that follows the open segment was skipped.
- **Fix:** An unused segment must follow its predecessor too. A start deletes the unused ones in descending order, so that a power loss leaves no gap.
- **Test:** `StorageTest.shouldNoticeThatTheLastWrittenSegmentIsMissing`.
- **Limit:** If the unused segment is missing too, the disk equals an old copy, which [the witnesses and the restart mark](../../docs/journal.md#old-disks) detect.

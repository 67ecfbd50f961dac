# Another cluster's archive file of 0.3.0 was accepted before the finalization

- **Found by:** a review of the cluster identity, which recorded it as a limit (J18).
- **Symptom:** Below feature level 2, a replica served such a file if it had been copied over one of its own. The finalization then listed it as the replica's own.
- **Cause:** The list of the replica's own files was written only at the finalization, because release 0.3.0 may write further unnamed files until then.
- **Fix:** A second list grows with the archive from the first start on, and permits only files beyond its end. The final list continues it. A replaced file counts as damaged,
  and is rewritten from the peers.
- **Test:** `ForeignArchiveTest.shouldKeepItsOwnUnnamedFilesAndRewriteAnotherUnnamedFile`.
- **Cost:** Below level 2, one small synced write for each archive file. A file that release 0.3.0 rewrites during a downgrade is copied from the peers once more.
- **Still open:** A file that was copied while an earlier release had the directory, or that is beyond the list's end. The peers have the evidence, because their entries differ. Using it needs
  a comparison of every unnamed file with the peers before the replica serves it, which is not built (`shouldRewriteAnUnnamedFileThatWasCopiedBeforeTheUpgrade`, expected to fail).

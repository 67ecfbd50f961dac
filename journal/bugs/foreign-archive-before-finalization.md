# Another cluster's archive file of 0.3.0 was accepted before the finalization

- **Found by:** a review of the cluster identity, which recorded it as a limit (J18).
- **Symptom:** Below feature level 2, a replica served such a file if it had been copied over one of its own. The finalization then listed it as the replica's own.
- **Cause:** The list of the replica's own files was written only at the finalization, because release 0.3.0 may write further unnamed files until then.
- **Fix:** A second list grows with the archive from the first start on, and permits only files beyond its end. The final list continues it. A replaced file counts as damaged,
  and is rewritten from the peers.
- **Test:** `ForeignArchiveTest.shouldKeepItsOwnUnnamedFilesAndRewriteAnotherUnnamedFile`.
- **Cost:** Below level 2, one small synced write for each archive file. A file that release 0.3.0 rewrites during a downgrade is copied from the peers once more.
- **A file that was copied before the upgrade** is in the list. So `UnnamedFileCheck` compares each unnamed file once with the peers, by the timestamps of up to eight logs' last entries. If both peers
  have another one, it renames the file, which is then rewritten. One peer does not suffice, because its own file may be the foreign one. The tests are
  `shouldRewriteAnUnnamedFileThatWasCopiedBeforeTheUpgrade` and `shouldKeepAnUnnamedFileThatOnlyOnePeerContradicts`.
- **Still open:** The file is served until its comparison (`shouldNotServeAnUnnamedFileBeforeItsComparison`, expected to fail). Refusing it until then would make all history of 0.3.0
  unreadable from a replica without peers, and the comparison itself reads the peers' uncompared files. Two replicas with the same foreign entries outvote the third, whose file is kept under its new name.

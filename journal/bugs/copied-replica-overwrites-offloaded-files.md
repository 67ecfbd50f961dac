# A copy of a replica's directory overwrote the original's offloaded files

- **Found by:** a lead of an independent model-run check.
- **Symptom:** In the simulator, an intact offloaded file was replaced by one with other entries.
- **Cause:** `cp -a` copies the link and the cluster's identifier, and a move truncated whatever had its target's name.
- **Fix:** A move fails, keeps its source and appears in `status` if its target is intact and has other content.
- **Test:** `ArchiveMaintenanceTest.shouldNotOverwriteFileThatACopyOfTheReplicaHasOffloaded`.
- **Cost and limits:** The later of the two stops offloading, even if it is the original. Nothing excludes two moves of one file at the same
  instant.

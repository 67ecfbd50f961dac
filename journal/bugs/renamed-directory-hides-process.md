# `cluster stop` missed the nodes of a renamed data directory

- **Found by:** a suspicion from reading `PidFile.describeProcess`, confirmed by a unit test.
- **Symptom:** after the directory was renamed under running nodes, no process was found, so the command stopped nothing.
- **Cause:** `.pid` held the directory's path, to tell a copy from the original.
- **Fix:** it holds the device and inode. A path is still accepted, so that this release can stop the nodes of the previous one.
- **Test:** `PidFileTest`.

# A restore as root left files that the members could not open

- **Found by:** independent model-run check.
- **Symptom:** `data/journal-0` was a symbolic link to a volume. The restore exited with 0, and the replica failed with `AccessDeniedException`.
- **Cause:** `DataOwner` followed no link, although the restore writes through each one. It also omitted the new parents of an offload directory, and everything after a failure.
- **Fix:** It follows a link whose target the members' user already owns, which gives that user nothing that a rename would not. Before it writes a journal, the restore
  creates its directories for that user, and refuses a link to another user's directory or a parent that the user cannot enter. The transfer also runs after a failure.
- **Rejected:** running the restore as that user, who often cannot read root's backup.
- **Test:** The four new tests of `DataOwnerTest` failed without the fix.

# New keys got another account's sessions after a restore from two backups

- **Found by:** independent model-run check of revocations.
- **Symptom:** Group 0 was restored from a backup, and group 1 from one that was taken after an earlier restore of that backup. New keys got
  session identifiers that group 1's logs already used. The leader revoked those that a pair had revoked. Each other one acted as the earlier
  key's account on that pair: on real processes, a key of account 2 cancelled all five orders of account 1 and received their reports.
  The pair also discarded commands of its first login as duplicates, without a result.
- **Cause:** Both restores continue 1,000,000 identifiers above the clock's bound, which advances by one in 2 s, so they overlap if the first has issued
  keys faster. Only a copy of the catalog reveals the first restore, and restored replicas had none. A pair takes a session's account from its first entry.
- **Fix, partial:** If a backup's catalog has recorded a restore, `journal restore` stores it as the `.catalog` of the replicas outside group 0
  (`RestoredCatalogCopy`). The leader already waits for those copies and imports them before it creates a key.
- **Test:** `RestoredCatalogCopyTest` checks when the copy is stored. The simulator has no `.catalog` files, so the import after such a restore was
  checked only by script, on real processes: the new keys continued 1,000,000 identifiers above the earlier ones, and none was revoked.
- **Still open:** A machine that has only its own group's part of the backup has no catalog to store. A separate copy or a cluster with other
  addresses gets none either, because the replica would link with the backup's members.
  `MixedBackupsTest.shouldNotLetANewKeyCancelTheOrderOfAnotherAccount` is expected to fail.
- **Considered, not built:** A random offset of the lost range only makes the overlap less likely. A complete fix needs each owner to report its pair's
  highest session identifier before a key is created, which is a new message, or a matching rule that rejects an entry whose account is not its session's.

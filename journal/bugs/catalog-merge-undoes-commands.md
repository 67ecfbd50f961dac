# The catalog merge undid confirmed commands that had changed no state

- **Found by:** independent model-run check, restore4-2. A review of the other commands found `account enable`, `pair resume` and `member remove`.
- **Symptom:** After a restore, `key revoke-after`, `key revoke-unregistered` and `account disable` succeeded. When a gateway returned with its old
  `.catalog`, the key and the account traded again.
- **Cause:** The merge compared states with the common ancestor. The key was denied only by the restore, and the account was already disabled in
  the backup, so those commands left no difference.
- **Fix:** The three revocations cover the ranges that a restore has skipped. The catalog records the version of the last command for each
  account, pair and member (`CommandVersions`), and the later one decides. It also keeps the revision of a resume.
- **Test:** `LateCatalogCopyTest` and `CommandVersionsTest`.
- **Cost and limits:** The catalog keeps 1,024 command versions, about 40 kB. The merge reads the log's older ones from the log
  (`shouldKeepAnAccountDisabledAfterItsCommandVersionIsEvicted`).
- **Later keys:** A revoked skipped range also covered a key that the newer disks issued between their return and the merge. The registry now has each key's
  creation time, for 8 bytes, and the merge exempts the keys that are newer than the copy (`shouldNotRevokeAKeyIssuedAfterTheRevocationOfALostRange`).
- **Evicted commands:** Fixed in 1d11ef50, which replaced the merge with a [one-way import](../catalog-import.md) that evicts no command. Before that, a copy had no log. One that has evicted a repeated `account disable` is identical to one that never had it, so the merge must lose either that command or
  the log's `account enable`. It kept the account disabled.
  Without eviction, every node's catalog would grow with each account that a command ever named.

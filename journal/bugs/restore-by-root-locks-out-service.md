# Replicas could not start after a restore by root

- **Found by:** independent model-run check, libraries 9.
- **Symptom:** `journal restore` exited with 0, and each replica then failed with `AccessDeniedException`. `tls create --replace` had the same effect on `key.pem`.
- **Cause:** The new files belonged to the caller, with mode 600 or 700.
- **Fix:** After `journal restore` and `upgrade adopt`, root's files of the members go to the owner of the data directory (`DataOwner`). A replaced certificate or key keeps its owner, group and mode.
- **Test:** `DataOwnerTest`, which runs only as root, and `TlsCommandTest.shouldKeepTheModeOfAReplacedKey`.

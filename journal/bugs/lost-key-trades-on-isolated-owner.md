# The order of a lost key trades on an owner that is cut off through a restore

This bug is open.

- **Found by:** independent model-run check of the fix for [a lost key that traded at a resume](lost-key-trades-at-resume.md), in the simulator only.
- **Symptom:** Only group 0 is restored. An owner and its group 1 keep running, and reach only the gateways. `access confirm` succeeds, and a new order then fills the order of a key from after the backup.
- **Cause:** `RestoreConfirmation` waits for no owner, and a command does not tell the owner which access revision its gateway has. The result is the same without provisional revocations.
- **Possible fix:** None was attempted. A confirmation that waits for every pair would report a timeout, but the gateways would already accept logins. A subscription must carry the gateway's access revision, so that an owner with a lower one refuses it. That changes the link protocol.
- **Test:** `StateAfterRestoreTest.shouldNotFillTheOrderOfALostKeyOnAnOwnerThatIsCutOffThroughTheRestore` is expected to fail.

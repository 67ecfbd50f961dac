# A double click in the console confirmed a migration

- **Found by:** independent model-run check of the console, fault 1.
- **Symptom:** The dialog opened under the pointer, so the second click moved the pair to the default target. A double click on "Sign out" opened the sign-in dialog.
- **Cause:** Only the abort button ignored a repeated click.
- **Fix:** So do the dialogs' buttons and the sign-in button.
- **Test:** `ConsoleAccuracyIT.shouldNotConfirmAMigrationWithTheSecondClickOfADoubleClick`, and the test after it.

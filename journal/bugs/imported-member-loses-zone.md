# An imported member lost its zone

- **Found by:** independent model-run check, operator 8.
- **Symptom:** After a restore, a surviving copy brought back a gateway that was added with `--zone`. It was in no zone, so `cluster start` failed.
- **Cause:** `CatalogImport` names the catalog's components by hand, and omitted the zones. It also omitted the ranges of session identifiers that two restores had issued.
- **Fix:** Each imported member, replica and replacement keeps its zone, also if it gets another index. Those ranges are imported for a restore that the log does not know.
- **Test:** `StateAfterRestoreTest.shouldImportAMemberWithItsZone`. `ImportRulesTest` fails for any component of the catalog that has no rule, or whose import differs from its rule.

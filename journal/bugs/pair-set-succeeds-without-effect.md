# `pair set --funds-check` succeeded, and the pair accepted unfunded orders

- **Found by:** the model-run audit of 0.4.0 (suspected bug 2), and independent model-run check, suspicions 3.
- **Symptom:** The catalog was restored from an older backup than the pair's group. A `pair set` before the pair had an owner exited with 0, and the pair never applied it.
- **Cause:** The leader counted a missing owner's revision as 0, and so reused a revision of the pair's log. It then took any equal or higher one as the confirmation. The access lists had
  the second mistake too, and a trading status that was issued below the pair's revision timed out.
- **Fix:** `PairRevision` compares the three kinds of revision. Only a revision that this leader has issued for the change confirms it, and a new one exceeds every reported one. Settings are
  stored only while the pair has an owner. An owner also journals the catalog's funds check if its pair lacks it, whatever the revisions say, which repairs a pair that this bug has left unfunded.
- **Tests:** `HistoryIdentityTest.shouldApplyASettingOfAPairThatIsAheadOfTheCatalogAndHasNoOwner` and `shouldEnableTheCatalogsCheckOnAPairWithAnotherHistoryOfSettings`.
- **Cost:** A `pair set` that times out without an owner has no effect, and must be repeated.
- **Rejected:** A hash of the settings in the owner's report. An owner of 0.4.0 sends none, so the wait for an owner would be needed as well.

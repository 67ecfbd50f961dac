# A feed's stalled entry check blocked those of other pairs

- **Status:** Fixed. It was a regression of the [entry check](feed-stops-inside-an-entry.md).
- **Found by:** independent model-run check, as a lead. Only a test in the simulator has shown it.
- **Symptom:** A restarted feed heard no owner, and one pair's replay could not reach its last stored entry. No later stream of that journal group became current.
- **Cause:** A check held the group's only permit until its end.
- **Fix:** A replay without progress for 1 s releases the permit, and continues. The replays' memory budget still applies.
- **Test:** `JournalFollowerTest.shouldCheckAnEntryWhileAnotherPairsCheckIsStalled`.

# An outdated cluster file removed a stopped member

- **Found by:** independent model-run check, suspicions 12.
- **Symptom:** after a change of leader, a stopped partition could not start: `not in the catalog`.
- **Cause:** each term removed the members that its file lacked, unless they were connected.
- **Fix:** only `member remove` removes a gateway, feed, partition or journal group (invariant 20). `cluster start` starts the members that the file omits.
- **Tests:** `ClusterFileTimingTest.shouldKeepAStoppedMemberThatTheNextLeadersFileLacks`, `CatalogRecoveryTest.shouldKeepTheFeedsOfAPairUntilTheyAreRemoved`.
- **Remaining:** see [the move that an outdated file undid](outdated-file-undoes-move.md). An outdated file equals one that an operator has reverted.

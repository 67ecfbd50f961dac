# An accepted loss restarted a grace period that had expired

- **Found by:** independent model-run check of [the fix](lost-cursor-delays-cancel-on-disconnect.md).
- **Symptom:** A login with a grace period of 5 s was open at a backup, closed, and lost its orders. After `journal restore` and `accept-loss`, they had 3,600 fills, 14 to 19 s after the close.
- **Cause:** The new history's `GATEWAY_LOST` started a whole period, although the lost entries may have included the login's end and the expiry.
- **Fix:** That entry has `quantity` 1, with which matching rules 5 cancel the orders at once. It needs `upgrade finalize`.
- **Cost:** A restore or an accepted loss also cancels the orders of a login with a grace period that was still open, on each pair of the group.
- **Alternatives without a rule change:** A `SESSION_TIMEOUT` that is 60 s ahead would also expire `cancel_all_after` deadlines, and so stop them without a report to an account that has no order.
  A backdated `GATEWAY_LOST` would give its reports false timestamps, from before the history's start.
- **Test:** `TradesAfterAcceptedLossTest.shouldNotRestartAGracePeriodWhoseExpiryIsLost` failed without the fix. `GracePeriodsTest` and `ReferenceComparisonTest` cover the rule.
- **Still open:** Before `upgrade finalize` the period restarts, because release 0.4.0 must replay the entry to the same trades. `shouldNotRestartAGracePeriodWhoseExpiryIsLostBeforeTheFinalization` is expected to fail.

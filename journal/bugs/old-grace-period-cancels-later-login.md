# An old grace period cancelled a later login's order

- **Found by:** an independent model-run check, sessions 10 and record 4.
- **How it showed:** A login's only order on a pair was refused. The next login had no cancel-on-disconnect, and lost its order there when the old period ended.
- **Cause:** The gateway fenced the pair before it admitted the order. The login's end started a deadline on an empty chain, for which the client had no cursor, so the resume did not stop it.
- **Fix:** The fence leaves together with the pair's first forwarded command. From rules 5, an empty chain also starts no deadline.
- **Test:** `GracePeriodFenceTest.shouldKeepALaterLoginsOrderOnThePairOfARefusedOrder`, `GracePeriodsTest.shouldStartNoDeadlineWithoutAChain`.

# An abandoned login cancelled orders within their grace period

- **Found by:** an independent model-run check, sessions 5 and record 1.
- **How it showed:** A resume closed while its pair's owner hung. The next owner cancelled the orders 5 s into a period of 60 s.
- **Cause:** The gateway resent the closed login's `SESSION_END`, but dropped its fence, and only the fence had the period.
- **Fix:** The gateway keeps the fence of a login with cancel-on-disconnect. From rules 5, `SESSION_END` also carries the period.
- **Test:** `GracePeriodFenceTest.shouldKeepOrdersAfterALoginIsAbandonedBeforeATakeover`, `GracePeriodsTest`.

# With a grace period, a refused order blocked the next login

- **Found by:** an independent model-run check, sessions 11 and record 5.
- **How it showed:** A first order on a pair without a quorum was refused. Each later login without state waited for that pair.
- **Cause:** The grace period's fence used a cancel's credit, which needs no evidence that the pair commits. The registry therefore recorded the pair.
- **Fix:** The fence leaves together with the pair's first forwarded command.
- **Test:** `GracePeriodOutageTest.shouldAcceptALoginAfterARefusedOrderWithAGracePeriod`.

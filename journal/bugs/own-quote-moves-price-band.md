# An account's own quote moved its price band

**Found by:** independent model-run check, C21.

**How it showed:** After a last price of 1,000, an account asked one lot at 11 and then sold at 10 within a 10% band.

**Cause:** The reference price followed the quotes of every account.

**Fix:** In rules version 3 it ignores those of the command's account. Other accounts' quotes still move it, so that a pair can
trade after a gap.

**Tests:** `ScanIndependenceTest.shouldMoveBandOnlyForQuotesOfOtherAccounts`.

**Cost:** With a band, a taker visits its account's bids above the last price, or asks below it, that precede the first order of
another account. The visit is resumable.

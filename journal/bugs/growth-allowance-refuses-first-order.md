# The allowance for full books refused an empty book's first order

- **Found by:** restoring a check that release 0.3.0 had passed.
- **Symptom:** After 15 books had reached their limits, the sixteenth refused its first order.
- **Cause:** The order credits excluded the next growth step of every book, also of those that refuse orders.
- **Fix:** The credits exclude only the steps of books that take orders. The books' own limits still exclude all steps, or a refusal would raise the limit that caused it.
- **Test:** `OrderCreditTest.shouldAcceptTheFirstOrderOfABookAfterTheOthersHaveReachedTheirLimits`.

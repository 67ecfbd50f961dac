# A FIX cancel cancelled another session's order

- **Found by:** independent model-run check, fix-6
- **Symptom:** Another session renamed the FIX order and reused that identifier while the cancel was in flight. Its order was
  cancelled, and the ack reset the filled FIX order.
- **Cause:** A command names an order by the account's client order identifier, and the ack was applied without comparing
  `orderId`.
- **Fix:** In rules version 3, a cancel or replace with a side reaches only its own session's order on that side, and FIX sends
  the side. An ack with another `orderId` changes that order's state only. A request that lost to a rename gets the retryable
  `ORDER_CHANGED`. The history checker ignores that side in a rejected ack, as it did in an accepted one.
- **Test:** `OtherProtocolTest.shouldNotChangeAnotherSessionsOrderThatTookTheIdentifier`
- **Cost and limits:** A replace entry has no free field for an `orderId`. So if another session gives one identifier to two
  orders of the FIX session in turn, on the same side and within one request's flight, the request reaches the second; both are
  then reported correctly.
  `shouldNotCancelAnotherOrderOfTheSessionThatGotTheIdentifier` shows that, and is expected to fail.
- **A mistake on the way:** both history checkers recover an entry from its ack, which has the order's side. They therefore
  reported every accepted cancel of another session's order, in 13 of 37 simulator seeds. They now clear that side.

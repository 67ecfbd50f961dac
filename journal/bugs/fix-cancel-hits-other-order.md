# A FIX cancel cancelled another session's order

- **Found by:** independent model-run check, fix-6
- **Symptom:** Another session renamed the FIX order and reused that identifier while the cancel was in flight. Its order was
  cancelled, and the ack reset the filled FIX order.
- **Cause:** A command names an order by the account's client order identifier, and the ack was applied without comparing
  `orderId`.
- **Fix:** In rules version 3, a cancel or replace with a side reaches only its own session's order on that side, and its `relatedId`
  is the expected `orderId`; FIX never renames an order, so that field was free. A request that is pipelined behind its order has no
  `orderId` yet, so no replace may move another order of the session into the session's FIX range. A request that lost to a rename
  gets the retryable `ORDER_CHANGED`.
- **Test:** `OtherProtocolTest.shouldNotChangeAnotherSessionsOrderThatTookTheIdentifier` and
  `shouldNotCancelAnotherOrderOfTheSessionThatGotTheIdentifier`, and `MatchingRulesTest`
- **Cost:** A FIX order that another session has renamed cannot get its original identifier back.
- **An incomplete first fix** checked only the session and the side, so the request could still reach another order of the FIX session.
- **A mistake on the way:** both history checkers recover an entry from its ack, which has the order's side. They therefore
  reported every accepted cancel of another session's order, in 13 of 37 simulator seeds. Their replays now clear that side, so they
  cannot see a scope. The comparison of a request with its ack checks it instead: `StreamViolationTest.shouldDetectScopedCancelOfAnotherOrder`,
  and `test_cancel_ends_another_order` in the independent checker.

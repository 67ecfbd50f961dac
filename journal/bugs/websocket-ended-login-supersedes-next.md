# A client's abandoned login ended its next one

- **Found by:** independent model-run check, protocols3-3.
- **Symptom:** A login on a gateway that was cut off ended as retryable. After the cut it superseded the client's next login, with a final error,
  and cancel-on-disconnect cancelled that login's orders.
- **Cause:** The entry was still in the link's socket, and the registry ordered logins by their arrival.
- **Fix:** A binary or WebSocket login can have an instance identifier and an attempt number, which form the registry's nonce. The registry refuses
  an attempt that is not above its instance's last one. The Java client sends both. A gateway accepts only a registry outcome with its own
  `gatewayId`, because a faulty client can now send one nonce to two gateways.
- **Earlier attempt:** A conditional login let the client recognize its own late login and continue, but its orders were already cancelled.
  It was never released, and is removed.
- **Test:** `LateLoginTest` and `SupersededClientTest.shouldKeepItsLoginWhenItsAbandonedLoginArrivesLater`.
- **Replaced tests:** Three tests described the conditional login, and so required the late login to take effect. That of `SupersededClientTest` now
  requires generation 1 instead of 3 in the same scenario. That of `ClientSessionTest` checks the numbers, and `LateLoginTest` replaces that of `TraderFeaturesTest`.
- **Cost:** Two optional fields in a login, and one rule for `SESSION_LOGIN`, whose `relatedId` is 0 in all released journals.
- **Why no fix exists for logins without numbers, or without state from two processes:** Nothing in such logins gives their order. A late login and a new login
  of a replacement process are the same message, and the protocol promises that the new one ends the working one. The gateway cannot wait for the
  close of the abandoned connection, which a cut delays just as it does the login. Its timestamps would not help either: a paused gateway reads the
  login late. A confirmation by the client would separate the cases, but released clients send none.
  `LateLoginTest.shouldNotLetAnAbandonedLoginWithoutANumberEndTheNextOne` is expected to fail.

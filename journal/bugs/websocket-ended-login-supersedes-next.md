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
- **Logins without numbers:** This note once concluded that no fix exists for them. [Login order](../login-order.md) has one.

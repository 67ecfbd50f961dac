# A WebSocket client stopped because of its own earlier login

- **Found by:** independent model-run check, protocols3-3.
- **Symptom:** A login on a gateway that was cut off ended as retryable. After the cut it superseded the client's next login, with a final error.
- **Cause:** The entry was still in the link's socket. Only the binary protocol could tell such a login from another client's.
- **Fix:** The WebSocket `login` has `instance_id` and `conditional` too.
- **Test:** `TraderFeaturesTest.shouldAcceptAConditionalLoginOnlyAfterALoginOfTheSameInstance`.
- **Limit:** The late login still ends the working one, so cancel-on-disconnect applies once, and a client without these fields still stops. Preventing
  that needs an attempt number in each login, and a rule in the registry that orders them. It was not attempted.
  `LateLoginTest.shouldNotLetAnAbandonedLoginEndTheNextOne` is expected to fail.

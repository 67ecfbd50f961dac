# A cut from one owner made all pairs unavailable to an idle session

- **Found by:** independent model-run check, login6-1. It is a regression of [the disconnect of idle sessions](idle-session-misses-fills-during-cut.md).
- **Symptom:** A client had listed its orders on all pairs once. When its gateway was cut off from an unrelated owner, it was disconnected, and no resume completed.
- **Cause:** The gateway ended every session with a chain on the pair if some gateway reached that one pair. A resume needs all of the session's pairs on one gateway.
- **Fix:** It ends an idle session only if that may have an order or an unfinished list on the pair, and one gateway reaches the registry and all of
  its pairs, or this one is in a minority. It repeats the check every second. In rules 3, a fence's outcome tells whether the account has an order, so this also holds after a resume.
- **Test:** `CutOffGatewayTest.shouldKeepASessionWhoseListOfTheUnreachablePairWasEmpty`, `shouldKeepASessionThatHasListedTheOrdersOfAnotherKey` and
  `shouldKeepAnIdleMakerUntilAnotherGatewayCanResumeIt`.
- **Changed tests:** `MatchingRulesTest.shouldIgnoreResendAndSupersedeOldLogin` expects the fence's new `quantity`. In one seed of `RandomFaultTest`, a resume asks the owner
  for its reports. The scripted partition threw for that valid message; it now answers it, and `ReadGatewayOutcomes`, as an owner does.
- **Limits:** The gateway does not count orders: after an accepted one, only an empty list or the next fence shows that none is left. It [does not know](only-known-gateway-is-cut-off.md) which gateways a client
  can use. A session with cancel-on-disconnect is always ended, because the owner has ended its login.

# The upgrade from 0.2.0 ended an already updated Java client with `SUPERSEDED`

- **Found by:** independent model-run check, login6-2. It is a regression of [the refusal of a superseded client's resume](resume-ends-replacement.md).
- **Symptom:** A resume was interrupted while the 0.2.0 cluster stopped. After the upgrade, the next one was refused as final, although no other process used the key.
- **Cause:** 0.2.0 ignored the client's `instanceId`, and stored a random nonce with the new generation. The registry took it for another instance.
- **Fix:** Every `SESSION_LOGIN` now has a `relatedId`, which is -1 without an `instanceId`. The registry stores a flag for that, and refuses a resume only after such a login.
  Released journals and snapshots lack both, so their state hashes are unchanged.
- **Test:** `MatchingRulesTest.shouldRefuseAResumeOnlyIfTheLaterLoginIsKnownToBeAnotherClients`.
- **Limit:** A client must start to number its logins with a login without state, as documented. Its own unanswered login without a number equals that of a replacement.

# An earlier FIX logon ended a later one

- **Found by:** independent model-run check, fix-7
- **Symptom:** The last logon got `SUPERSEDED`, and its orders were cancelled.
- **Cause:** The takeover of the session's log and the registry's generation were not ordered with each other.
- **Fix:** The login's nonce is negative and has the log's epoch. The registry refuses a lower one. The refused
  gateway commits to its log: that fails if a later logon exists, and otherwise it logs in with an unordered nonce, so a restore
  cannot lock a key out.
- **Test:** `LostLoginTest.shouldKeepALogonWhenTheLoginOfAnEarlierOneArrivesAfterIt`,
  `OtherProtocolTest.shouldLogOnIfTheRegistryHasAnEpochThatTheSessionLogLacks`

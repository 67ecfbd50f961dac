# A closed FIX logon ended the login that followed it

- **Found by:** independent model-run check of FIX logons.
- **Symptom:** A client closed a FIX connection after the answer to its `Logon`, and logged in over another protocol on another gateway. With 10 or 20 ms of delay on the first gateway's links, that login ended as superseded
  in 31 of 48 trials before [`DetachedLogin`](short-fix-logon-leaves-grace-period.md) existed. Release 0.4.0 has the bug too.
- **Cause:** The answer precedes the login's commit, and a `Logon` under 250 ms old had no position. Its entry was already in transit, so the close could not withdraw it.
- **Fix:** `LogonPosition` reads the registry's end after the `Logon` arrives, and both the answer and the login wait for it. That position follows each login that was complete before the `Logon`, and precedes each that starts after the answer.
  If the registry's owner is not connected or has been silent for 500 ms, the position is the gateway's cursor. An older `Logon` is still limited by its `SendingTime`.
- **Cost:** The read shares the round trip that confirms the key. A silent registry delays the answer by up to 500 ms. After a response that takes over 250 ms, or none, a login over another protocol that the gateway's cursor lacks causes a retryable refusal,
  which [leaves its grace period running](short-fix-logon-leaves-grace-period.md).
  Such a refusal is [a known issue of its own](fix-logon-refused-after-earlier-login.md), with the measurements.
- **Still open:** Gateways write no position with a FIX nonce below feature level 3, because a registry of 0.4.0 would also compare it with the previous `Logon`. The expected-to-fail test for that is
  `ShortLogonTest.shouldNotEndALaterLoginIfItsRegistryEntryIsDelayedBeforeTheFinalization`. The repeated login after a loss of the log's epoch has no position either, because the registry would compare it with the session's own previous login.
- **Test:** `ShortLogonTest.shouldNotEndALaterLoginIfItsRegistryEntryIsDelayed`.

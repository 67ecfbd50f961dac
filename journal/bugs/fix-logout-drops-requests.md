# FIX cancels before a Logout were dropped

- **Found by:** independent model-run checks, protocols2-1 and protocols3-2
- **Symptom:** The `Logout` was confirmed, and the orders stayed in the book: 8,500 of 25,000 when 100 sessions ended at once, and
  single ones during a takeover or a journal pause of 0.4 s.
- **Cause:** The login ended as soon as the `Logout` was durable, which drops the commands that wait for a credit or an owner. The fix
  of [the delayed cancellation](fix-logout-delays-cancellation.md) added those that wait for the journal.
- **Fix:** `LogoutDelay` holds the `Logout` until every earlier request is answered. If the answers stop, the gateway's `Logout` says so.
  A first fix covered only the journal's delay, and only without cancel-on-disconnect.
- **Test:** `LostLoginTest.shouldNotConfirmALogoutBeforeACancelThatWaitsForAnOwner`,
  `shouldExecuteAMassCancelBeforeASlowLogoutWithCancelOnDisconnect` and `shouldExecuteACancelBeforeALogoutThatWaitsForTheJournal`. The last
  now also expects the cancel's report before the `Logout`.
- **Cost:** With a request that gets no answer, cancel-on-disconnect follows a `Logout` after 1.2 s instead of 0.2 s.

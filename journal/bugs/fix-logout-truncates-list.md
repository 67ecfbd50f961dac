# A FIX Logout was confirmed in the middle of a mass status or security list

- **Found by:** independent model-run check, protocols4-2
- **Symptom:** After a mass status request and a `Logout` in one write, 84 of 200 reports arrived, and then a `Logout` without `Text`.
- **Cause:** `LogoutDelay` waited only for unanswered requests. A list request counts as answered when its response starts.
- **Fix:** The `Logout` also waits for the end of the response, and each of its messages restarts the timeout. After a timeout, the gateway's
  `Logout` says that the list is incomplete. A client whose socket buffer is full sees only the close.
- **Test:** `FlowControlTest.shouldConfirmALogoutAfterTheLastReportOfAMassStatus` and
  `shouldCancelOnDisconnectIfAClientDoesNotReadTheMassStatusBeforeItsLogout`
- **Cost:** Cancel-on-disconnect follows such a `Logout` only after the list, or 1.2 s after the list stops advancing.

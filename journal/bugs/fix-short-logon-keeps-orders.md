# An answered logon with CancelOnDisconnect cancelled nothing

- **Found by:** independent model-run check, fix-4
- **Symptom:** If the connection closed soon after the answer, or the flag came in a reset on the open connection, the orders
  stayed.
- **Cause:** The answer preceded the fences that carry the flag, and a further Logon's flag was ignored.
- **Fix:** The answer waits for the fences. A further Logon with another value is refused.
- **Test:** `FailoverTest.shouldCancelOrdersAfterALogonThatEndsAtItsAnswer`,
  `SequenceGapTest.shouldRefuseAResetThatChangesTheLogin`
- **Cost and limits:** Such a Logon waits for the session's load, the registry and its pairs' owners. Finishing the login after
  the disconnect instead would not survive the gateway's failure.

# Two resends blocked each other

- **Found by:** the project's own notes, K22
- **Symptom:** A client that wrote its resend before it read again blocked on every connection.
- **Cause:** The gateway read nothing during its own resend, or with 4 MiB of unsent answers.
- **Fix:** Input is processed during a resend. While either side resends, `MessageOutput` keeps only the numbers of the answers
  that do not fit, and reads them from the log when they are due.
- **Test:** `FlowControlTest.shouldReadTheResendOfAClientThatDoesNotRead`
- **Cost and limits:** K22's slow logons under link resets were not measured again on real processes; `SlowLogonTest` bounds them
  in simulated time.

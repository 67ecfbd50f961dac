# A refused Logon consumed the number of a request in flight

- **Found by:** independent model-run check, fix-8 and small-1
- **Symptom:** After a Logon with `789=x`, a cancel was neither answered nor requested. A Logon with `141=Y` and `34=4` reset the
  session.
- **Cause:** QuickFIX/J validated the Logon after the takeover, and incremented the expected number whatever the message had.
- **Fix:** `LogonChecks` validates before the takeover. `LogMessageStore` increments only for the expected message, which also
  covers a wrong `BeginString`.
- **Test:** `SequenceGapTest.shouldLeaveTheSessionUnchangedByAnInvalidLogon` and
  `shouldNotCountAMissingMessageForAWrongBeginString`

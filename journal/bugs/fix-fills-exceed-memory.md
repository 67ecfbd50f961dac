# Another account's order logged a session out of a full thread

- **Found by:** the project's own notes, K30, and a model-run reading of `FixSession.canAcceptMessage`
- **Symptom:** A sell into 6,000 bids ended their session with `SESSION_MEMORY_LIMIT`.
- **Cause:** Each outcome became a logged message at once, of about 1 KiB. A limited session's input also waited until nothing was
  uncommitted, so fills could starve a cancel.
- **Fix:** A limited session converts outcomes 4 KiB at a time; the waiting ones are charged to the gateway's buffer budget, as
  for other protocols. Input waits only for the commit of earlier answers.
- **Test:** `SessionMemoryTest.shouldServeTheCancelOfALimitedSessionDuringContinuousFills` and
  `TenfoldLoadTest.shouldReportAFillOfEveryOrderAndServeACancelOnAFullThread`. Its earlier case with five sessions had
  already been restored, and passes.

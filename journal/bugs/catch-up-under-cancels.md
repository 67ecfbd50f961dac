# Catch-up did not converge under a flood of cancels

- **Found by:** the project's own notes, K18.
- **Symptom:** Cancels alone arrived faster than a migration's target replayed. The migration was aborted with `NO_PROGRESS`, so one
  session's cancels could keep a pair on its partition.
- **Cause:** The throttle limited only the credits of orders, and the source sequenced every entry beyond those credits at once.
- **Fix:** If the source has exceeded its limit for 500 ms and the lag would not close in 12 s, the limit also applies to the credits of cancels, and
  every entry is paced (`CatchUpRate.needsCancelLimit`). This starts only if the lag then closes in about 9 s, and ends after 12 s.
  Limiting cancels from the start had [failed before](../catch-up-throttle.md): they are 42% of an ordinary flow, and queued for seconds.
- **Cost:** The excess cancels wait, and with them their sessions' later commands on the pair and later results. No design avoids that. The source may
  sequence only what the target replays before the cutover, so at least the initial lag must be withheld, and a cancel cannot be refused.
  Sessions get credits in turn, so a session with few cancels does not wait.
- **What remains:** A target that replays under a fifth of the demand, or could not close the lag in that time, is still abandoned. That is deliberate:
  it could not serve the pair, and the policy tries another target.
- **Tests:** `ThrottleTest.shouldConvergeWhileCancelsExceedTheReplayRate`, `ThrottleTest.shouldNotDelayAnotherSessionsCancelsWhileLimitingAFlood`,
  `CatchUpRateTest.shouldLimitCancelsOnlyIfThatIsNecessaryAndSufficient`, `CatchUpRateTest.shouldStopLimitingCancelsAfterTheMaxDuration`.

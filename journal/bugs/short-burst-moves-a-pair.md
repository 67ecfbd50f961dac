# A burst of 50 ms moved a pair

- **Found by:** a model's review of the tests that were loosened before 0.2.0 (restored-tests.md).
- **Symptom:** 50 ms at 400,000 commands/s on a busy partition made the pair hot, although no command waited.
- **Cause:** the limit on how fast evidence accumulates did not apply above three times `hot_commands_per_second`.
- **Fix:** the limit applies at every rate, unless commands wait.
- **Test:** `SurgeDetectorTest.shouldIgnoreABurstOf50MillisecondsOnABusyPartition` failed without the fix.
- **Cost:** a surge of over 300,000 commands/s that delays no command is confirmed up to one report later.

## Open: a burst that delays commands

`SurgeDetectorTest.shouldIgnoreABurstOf50MillisecondsThatDelaysCommands` is expected to fail. For its first 50 ms, its reports equal
those of the surge in `shouldConfirmASurgeAfterTwoReportsWithADelay`, which must be hot by then. No detector passes both. Waiting longer
would let the backlog of a real surge use up the cutover's 50 ms; a needless migration loses nothing.

# A burst of 50 ms moved a pair

- **Found by:** a model's review of the tests that were loosened before 0.2.0 (restored-tests.md).
- **Symptom:** 50 ms at 400,000 commands/s on a busy partition made the pair hot, although no command waited.
- **Cause:** the limit on how fast evidence accumulates did not apply above three times `hot_commands_per_second`.
- **Fix:** the limit applies at every rate, unless commands wait.
- **Test:** `SurgeDetectorTest.shouldIgnoreABurstOf50MillisecondsOnABusyPartition` failed without the fix.
- **Cost:** a surge of over 300,000 commands/s that delays no command is confirmed up to one report later.

## A burst that delays commands

`SurgeDetectorTest.shouldIgnoreABurstOf50MillisecondsThatDelaysCommands` failed until 50eed2cd, because any delay confirmed a surge after two reports. That now
needs a long delay. A burst with such a delay has the reports of a surge, so it [still moves its pair](../../docs/migration-policy.md#limits). Waiting longer
would let the backlog of a real surge use up the cutover's 50 ms; a needless migration loses nothing.

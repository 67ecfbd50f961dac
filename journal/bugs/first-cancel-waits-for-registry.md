# A key's first cancel on a pair waited for the registry without a bound

- **Status:** The wait is bounded. The cancel still cannot execute without the registry.
- **Found by:** the project's own notes, J30.
- **Symptom:** While journal group 0 could not commit, a first cancel on a pair of another group had no result. The session's later results on all pairs waited behind it.
- **Cause:** The registry [records a pair](../session-pairs.md) before the first command leaves the gateway, and only orders expired during that wait.
- **Fix:** Once the registry has been unavailable for 3 s of the wait, `PairRecorder` refuses those cancels with the retryable `PAIR_UNAVAILABLE`. They have not left the gateway, so the refusal
  is definite. The time is counted in timer runs, so a pause of the gateway does not count.
- **Why it is not forwarded without the record:** The next login fences only the recorded pairs and those that the client names. A resume that omits the pair would get `NOT_SEQUENCED` for a
  mass cancel that has executed, or still will. A login without state would get no cursor for the chain that the cancel has started.
- **Tests:** `UsedPairsTest.shouldRefuseACancelOnAnUnrecordedPairAfterALongOutageOfTheRegistry` and `GroupOutageControlTest.shouldAnswerASessionsFirstCancelOnAPairOfAnotherGroup`.
- **Cost:** Such a cancel no longer executes by itself when the registry returns. The client has to repeat it.

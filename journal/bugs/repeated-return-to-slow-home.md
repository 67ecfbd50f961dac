# Returns to a slow home partition repeated

- **Found by:** the project's own notes, K11.
- **Symptom:** a pair was away from its home partition, which was ready but too slow to confirm a handoff in `handoff_timeout_millis`.
  The policy kept trying to return the pair, and each attempt stalled it for that timeout: 4 times in 45 s, with a timeout of 50 ms.
- **Cause:** the policy judged an idle partition by the times at which it created its reports, which show no delay in their delivery. The
  delay between attempts stopped growing at 16 s.
- **Fix:** a pair does not return to a partition that answers the coordinator's pings in 20 ms or more, and four times as slowly as its owner.
  Pings do not show every cause, so each unconfirmed return also doubles the delay of the next, from 10 to 640 s. Other moves are not delayed.
- **Tests:** `OwnershipStabilityTest.shouldNotRepeatAReturnToAHomePartitionThatStaysSlow`,
  `MigrationPolicyTest.shouldDoubleTheDelayAfterEachUnconfirmedReturn`.

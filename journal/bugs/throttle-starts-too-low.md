# The catch-up throttle starts lower than its deadline needs (open)

- **Found by:** a model's review of the replacement of `CatchUpThrottleTest`.
- **Symptom:** at a demand of 200,000/s, the first limit is 120,000/s for a target that replays 200,000/s, and 90,000/s for one that replays
  150,000/s. In 0.1.0 it was at least 140,000 and 99,000. The peak share of refusals rose from 30 to 40%, and from 50 to 55%; the totals are within the earlier bounds.
- **Cause:** the limit starts at 60% of the replay rate and then rises, so that few retries are pending at the cutover ([admission](../admission.md)).
- **Why it is open:** no fix was attempted. No constant share meets both earlier cases: 70% misses the second one's 12.5 s.
- **Test:** `CatchUpRateTest.shouldLimitOnlyAsMuchAsTheDeadlineNeeds`, expected to fail.

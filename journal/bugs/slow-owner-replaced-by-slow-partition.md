# A slow owner was replaced by an equally slow partition

- **Status:** Fixed.
- **Found by:** `LivenessCheck` without its second timeout, forced in seed 53116504.
- **Symptom:** One second after a takeover of 4 s, the new owner counted as slow. An equally slow partition took the pair over and replayed it again,
  so an order had no ack within the check's 9 s.
- **Cause:** The verdict `SLOW` comes from late results, so an idle partition is always `HEALTHY`.
- **Fix:** A partition does not succeed a slow owner if it answers pings in 20 ms or more and four times as slowly as a third partition, unless the
  owner is four times slower still. Without a faster partition, the delay may be the coordinator's own, so the takeover proceeds.
- **Test:** `OwnershipStabilityTest.shouldNotReplaceASlowOwnerWithAnEquallySlowIdlePartition`.
- **Cost:** A slow owner stays if all possible successors are that much further from the leader than another partition.

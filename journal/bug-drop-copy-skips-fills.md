# A drop copy from "now" skips fills if its first feed fails

- **Found by:** independent model-run check, leads-5.
- **Symptom:** With feed-0 paused, `subscribeToDropCopy(pair, 0, ...)` delivered 53 of 60 fills and no error.
- **Cause:** The client sent 0 again to the next feed, where it meant a later time.
- **Fix:** After a failover the client also sends the age of its request. Each stream keeps 15 s of its ends by the feed's
  monotonic clock, so no two clocks are compared. If no feed was current at that time, the subscription fails after 15 s.
- **Test:** `DropCopyStartTest.shouldStartWhereTheStreamEndedAtTheFirstRequest` and `shouldEndADropCopyWhoseStartNoFeedCanKnow`.
- **Cost:** `SubscribeDropCopy` has an optional field. A drop copy from 0 that is requested while every feed is down now fails.

# A drop copy from "now" skips fills if its start is delayed

- **Found by:** independent model-run check, leads-5 and protocols2-2.
- **Symptom:** With feed-0 paused, `subscribeToDropCopy(pair, 0, ...)` delivered 53 of 60 fills and no error. A feed that was
  catching up skipped the reports of that time.
- **Cause:** The start was the end of the stream at the time when some feed could first serve the request.
- **Fix:** After a failover the client also sends the age of its request. A feed that cannot start at once searches backward for
  the last outcome before the request. The first attempt kept 15 s of each stream's ends by the feed's monotonic clock. It was up
  to 100 ms early, and had no answer for a new pair or a restarted feed. Open: the search compares the feed's clock with the
  owner's, and the feed cannot see its own lag or the time that a request spent in its socket.
- **Test:** `DropCopyStartTest.shouldStartWhereTheStreamEndedAtTheFirstRequest` and `shouldNotSkipTheOutcomesOfAWaitForTheOwner`;
  `shouldNotSkipOutcomesIfTheFeedsClockIsAhead` is expected to fail.
- **Cost:** `SubscribeDropCopy` has an optional field.

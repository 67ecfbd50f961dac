# A drop copy from "now" skips fills if its start is delayed

- **Found by:** independent model-run check, leads-5 and protocols2-2.
- **Symptom:** With feed-0 paused, `subscribeToDropCopy(pair, 0, ...)` delivered 53 of 60 fills and no error. A feed that was
  catching up skipped the reports of that time.
- **Cause:** The start was the end of the stream at the time when some feed could first serve the request.
- **Fix:** The Java client sends the age of its request, once the feed has answered a heartbeat. The feed asks the pair's confirmed owner for
  its last outcome and its clock, and searches backward by that age (`DropCopyStart`). It subtracts only timestamps of one epoch, and never
  goes before an outcome that it already had at the request.
- **Failed attempts:** The first kept 15 s of each stream's ends by the feed's monotonic clock. It was up to 100 ms early, and had no answer
  for a new pair or a restarted feed. The second compared the feed's clock with the owner's, and could not see the feed's lag.
- **Test:** `DropCopyStartTest` and `OutcomeSubscriberTest.shouldIncludeAFeedsPauseInTheAgeOfADropCopyRequest`.
- **Cost and limits:** `SubscribeDropCopy` has an optional field. Without a common clock, nobody can measure the delay of one message. The start is
  therefore late by that of the request, and early by that of the owner's response. For a client that sends no heartbeat first, such as
  that of 0.2.0, the former includes a pause of the feed. A forward step of the owner's clock during the wait makes the start late by up to the wait.

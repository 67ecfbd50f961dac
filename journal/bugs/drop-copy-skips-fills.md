# A drop copy from "now" skips fills if its start is delayed

- **Found by:** independent model-run check, leads-5, protocols2-2 and protocols3-4.
- **Symptom:** With feed-0 paused, `subscribeToDropCopy(pair, 0, ...)` delivered 53 of 60 fills and no error. A feed that was
  catching up skipped the reports of that time.
- **Cause:** The start was the end of the stream at the time when some feed could first serve the request.
- **Fix:** The Java client sends the age of the application's call once the feed has answered a heartbeat, and the feed counts it from that answer.
  The feed asks the pair's confirmed owner for
  its last outcome and its clock, and searches backward by that age (`DropCopyStart`). It subtracts only timestamps of one epoch, and never
  goes before an outcome that it already had at the request.
- **Failed attempts:** The first kept 15 s of each stream's ends by the feed's monotonic clock. It was up to 100 ms early, and had no answer
  for a new pair or a restarted feed. The second compared the feed's clock with the owner's, and could not see the feed's lag.
- **Test:** `DropCopyStartTest` and `OutcomeSubscriberTest.shouldIncludeAFeedsPauseInTheAgeOfADropCopyRequest`.
- **Cost and limits:** `SubscribeDropCopy` has an optional field. Without a common clock, nobody can measure the delay of one message. The start is
  therefore early by those of the heartbeat's answer and the owner's response. For a client that sends no age, such as that of 0.2.0, it is
  late by the delay of the request, but not by a pause of the feed. A forward step of the owner's clock [made the start late](drop-copy-skips-reports-after-clock-step.md).
- **Without an age:** A request that is sent at the start of a feed's pause and one that is sent at its end leave the same bytes in the socket, and
  Java exposes no receive timestamp. The feed dates both to the pause's start (`StallDetector`). The second then gets reports that it did not ask for, which
  it can recognize; before, the first missed reports, which it could not. `DropCopyStartTest.shouldNotSkipAFeedsPauseForARequestWithoutAnAge` failed before this.
- **What no feed can fix:** A client that waits before it sends, because it first tries another feed or queues hundreds of connections, sends the same 12 bytes at the same
  time as a client that has just decided to subscribe. Only `ageMillis` can carry that wait.
- **Later fix without an age:** Such a request now counts as old as its connection, up to 10 s, which covers its delay in the network. `DropCopyStartTest.shouldNotSkipOutcomesIfARequestWithoutAnAgeIsDelayed` failed before this.
  A client that subscribes later on an open connection gets up to 10 s of earlier reports. The time before the connection reaches the feed's machine still needs `ageMillis`.

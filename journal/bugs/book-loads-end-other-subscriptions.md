# Subscribing to 400 books ended another client's market data subscription

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of protocols5.
- **Symptom:** On a loaded machine, the other subscription ended with `unavailable`. It repeats with a feed that signals stop for 40 of every 46 ms.
- **Cause:** Each load opens three connections to checkpoint servers, which queued thousands of tasks on the market data thread. The event loop runs
  tasks for 1 ms per round, and due timers join the end of that queue. The readers' 50 ms timer did not run for about 8 s, so nothing
  confirmed the loaded books.
- **Fix:** `MarketDataServer.startLoads` starts four loads, and then queues itself behind their tasks. In the same run the timer ran at least three
  times per second, and the other subscription continued. Books that were not loaded within `timeout_seconds`, 177 of 400, got the retryable
  `unavailable`; before, all 400 did.
- **Second cause:** The thread, at 7% of a core, handled all 400 requests in one round, which took 1.3 to 3 s. Above `max_staleness_millis`, other subscriptions ended.
- **Second fix:** After 16 opened books in a round, `DeferredRequests` queues the requests of all connections, up to 2 MiB. The other subscription then
  continued in 4 of 4 runs, and in 1 of 2 before.
- **Failed attempt:** Eight loads per round still added tasks faster than the loop ran them.
- **Ruled out:** flow control for the polls of `CommittedLogReader`. In the failing run, every poll was answered within 233 ms.
- **Test:** `SubscriptionLimitTest.shouldSpreadTheLoadsOfManyBooksOverTime`. The simulator has no cost per task, so it checks only the pacing.
  In `shouldKeepASubscriptionWhileASlowFeedReceivesManyAtOnce`, the feed is paused for 5 ms per book that one event opens.

# A short backlog sometimes refuses orders

Open. `OrderBurstTest.shouldRefuseNoOrderThatArrivesDuringAShortBacklog` ran seeds 1 to 4, and seed 2 began to fail after unrelated messages changed
what each seed does. Over seeds 1 to 200, release 0.3.0 refuses orders in two (89 and 153), and so does e27a6264 (2 and 63). The defect is therefore
older than the failure. Its cause has not been traced.

The test now runs all 200 seeds and is expected to fail. A second test fails if more than 6 of them refuse an order.

The tests do not reset `QueueObserver.offeredCount` between seeds, so their assertion that orders were queued checks only the first seed.

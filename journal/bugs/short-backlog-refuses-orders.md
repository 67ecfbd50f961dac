# A short backlog sometimes refuses orders

Fixed: since 8c239a4a, the test passes on all of its 1,000 seeds. The rest of this note describes the state before that commit.

`OrderBurstTest.shouldRefuseNoOrderThatArrivesDuringAShortBacklog` ran seeds 1 to 4, and seed 2 began to fail after unrelated messages changed
what each seed does. Over seeds 1 to 200, release 0.3.0 refuses orders in two (89 and 153), and so does e27a6264 (2 and 63). The defect is therefore
older than the failure. Its cause has not been traced.

The test then searched 1,000 seeds, and was expected to fail. A second test failed if more than 6 of 200 refuse an order.

One cause is fixed. The drain rate counted only the matcher's work, so it fell toward 0 while the publisher drained a backlog: from 640,000 to 190,000
work units per second in one trace. With that fix alone, none of 200 seeds refuses an order. With the [credit pool](../credit-pool.md), which keeps more of
a burst in the gateway, one does.

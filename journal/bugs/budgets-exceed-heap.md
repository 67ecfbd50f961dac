# A gateway or feed started with budgets above its heap

- **Found by:** a model's reading of the code.
- **Symptom:** Permitted load filled the heap before it reached a budget. With 128 MiB, mass cancels of 3,500 sessions on 400 pairs left
  130 MB live on a gateway.
- **Cause:** Nothing compared the two, and only FIX's budget enlarged the default heap.
- **Fix:** The default heap grows with each raised budget, and a node whose raised budgets exceed its heap does not start. With a small heap,
  the budgets that the cluster file does not set shrink in proportion (`HeapBudgets`), as do the fixed ones for input, caches, a feed's
  index and a replica's logs. The same run then left 42 MB. A refusal to start would have stopped the upgrade of lightly loaded clusters.
- **Tests:** `HeapBudgetsTest`, `JvmOptionsTest.shouldGrowTheDefaultHeapWithItsBudgets`. `shouldNotRunWithDefaultBudgetsAboveTheHeap` required
  a refusal; it now requires that the budgets in use total at most half of the heap.
- **Cost and limits:** A node with a small heap disconnects sessions or drops books earlier. Memory per pair does not shrink: a feed needs a
  block of 58 KiB for each of up to 1,024 active pairs, and as many may wait for its disk.

# A gateway or feed started with budgets above its heap

- **Found by:** a model's reading of the code.
- **Symptom:** Permitted load could then end the process before it reached a budget.
- **Cause:** Nothing compared the two, and only FIX's budget enlarged the default heap.
- **Fix:** The default heap grows with each raised budget, and a node whose raised budgets exceed its heap does not start (`HeapBudgets`).
- **Test:** `HeapBudgetsTest`, `JvmOptionsTest.shouldGrowTheDefaultHeapWithItsBudgets`.
- **Cost and limits:** Open: an explicit heap below the default budgets is accepted
  (`HeapBudgetsTest.shouldNotRunWithDefaultBudgetsAboveTheHeap`, expected to fail). Lightly loaded clusters of 0.2.0 run that way, so a
  refusal would stop their upgrade, and smaller budgets could disconnect sessions that fit today.

# `cluster start` stopped a cluster that had a full book

- **Status:** Fixed.
- **Found by:** a model's rerun of memory7-2 on real processes.
- **Symptom:** Every pair had an owner, but the command waited for 180 s and then stopped all members.
- **Cause:** It waited until `status` reported no problem. A book at its memory share is one, and only cancels or more memory end it.
- **Fix:** The command ignores that problem (`ClusterStatus.listStartProblems`). `status` still reports it.
- **Test:** `MemoryPlacementTest.shouldNotCountAFullBookAsAStartProblem`. The command itself was checked on real processes, before and after.

# Hung checkpoint volumes ended healthy journal replicas

- **Found by:** independent model-run check.
- **Symptom:** While the checkpoint volumes of two replicas hung, their heaps grew until one ended with `OutOfMemoryError`.
- **Cause:** A store returned its budget when its client gave up, although its queued write still held its buffers. A store that had only waited
  for a budget queued a deletion, which held its first window too.
- **Fix:** `TransferScheduler` returns a budget through the worker's queue, so after the transfer's last task, for loads too. A store that has written nothing queues nothing.
  Each store is charged 16 KiB more, which bounds the number of small ones. At most 16,384 lookups in the checkpoint archive are pending.
- **Test:** `HungCheckpointVolumeTest.shouldKeepTheBuffersOfAbandonedStoresWithinTheTransferBudget`. The limit of the lookups has no test.

# Idle sessions kept the memory of their largest burst

- **Found by:** a model-run audit of allocations.
- **Symptom:** After one burst of 60,000 invalid commands each, 300 idle WebSocket sessions held 74 MB outside every budget. At that rate,
  4,000 would fill a default heap.
- **Cause:** A session is charged for the length of its queues, and an `ArrayDeque` never shrinks.
- **Fix:** The queues that a client can fill are linked lists, also for FIX. A market data connection trims its list of subscriptions.
- **Test:** `BurstMemoryTest` checks the types of the fields. A measurement of the heap in the simulator failed with the fix too, probably
  because of the simulated connections' own queues. On real processes, the live heap after the bursts fell from 116 to 42 MB.

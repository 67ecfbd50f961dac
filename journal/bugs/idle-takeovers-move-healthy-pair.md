# With slow journal disks, the takeover of idle pairs moved a busy pair from its healthy owner

- **Found by:** independent model-run check of [takeovers on slow disks](../../docs/takeovers.md). Whether release 0.4.0 has it is not known.
- **Symptom:** Every sync took 700 ms, and a partition with only idle pairs was killed. In 3 of 8 rounds the leader then replaced the owner of the busy pair, which refused orders for 2.5 s.
- **Cause:** The leader shortens its timeout for a stalled owner while most other owners commit promptly. It counted each pair that had just been taken over as one of them.
- **Fix:** Progress counts only from half of `commit_stall_timeout_millis` after a copy has become the owner.
- **Test:** `SlowJournalDisksTest.shouldKeepAHealthyOwnerWhileIdlePairsAreTakenOver`.
- **Cost:** If only such new owners use the group, a real stall can be detected that much later.

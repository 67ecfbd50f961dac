# FIX session logs are never deleted

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K20.
- **Symptom:** 700,000 different keys have logged on over FIX in the cluster's lifetime. No further key can log on over FIX. Unused
  sessions keep their disk space and memory on the replicas.
- **Cause:** The journal has no operation that deletes a log or evicts it from memory.
- **Test:** `ManyLogsTest.shouldAdmitSessionLogWhenTheOtherLogsAreUnused`, expected to fail. 700,000 empty logs without a writer block
  a new session log.
- **Not reproduced:** Two replicas once stopped with 600,000 logs and 512 MiB of direct memory. In one run of `JournalScaleBenchmark` with
  those values and 3M entries, all three kept running. The emptied replica needed 28 s to vote on a contended host, and still
  reported `missingEntryCount=39081808` when the run ended 12 s later. That count was not examined.

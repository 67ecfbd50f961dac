# FIX session logs are never deleted

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K20.
- **Symptom:** 700,000 different keys have logged on over FIX in the cluster's lifetime. No further key can log on over FIX. Unused
  sessions keep their disk space and memory on the replicas.
- **Cause:** The journal has no operation that deletes a log or evicts it from memory.
- **Test:** `ManyLogsTest.shouldAdmitSessionLogWhenTheOtherLogsAreUnused`, expected to fail. 700,000 empty logs without a writer block
  a new session log.

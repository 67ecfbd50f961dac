# FIX session logs are never deleted

- **Status:** The limit is now above the number of keys. Logs are still never deleted.
- **Found by:** the project's own notes, K20.
- **Symptom:** 700,000 different keys have logged on over FIX in the cluster's lifetime. No further key can log on over FIX. Unused
  sessions keep their disk space and memory on the replicas.
- **Cause:** The journal has no operation that deletes a log or evicts it from memory.
- **Fix:** A cluster can create 1,000,000 keys, so a limit above that is never reached. The limit is one log per 768 bytes of heap, and group 0 has 768 MiB instead of 512.
- **Test:** `ManyLogsTest.shouldAdmitASessionLogForEveryKeyThatTheCatalogPermits`.

None of these options was built:

| Option | Obstacle |
|---|---|
| Do not count empty logs | It passes the test and helps nobody: every logon writes entries. |
| Delete unused logs | A valid key would lose its sequence numbers, orders and messages. |
| Delete the logs of revoked keys | A replica that forgets a promise can admit a fenced writer, and a peer or an archive repair restores the log. It needs a replicated tombstone in the archive, recovery and backup formats. |
| Evict idle logs, and read them from the archive's index on demand | A start, `Recovery` and each new `ChangedLogs` still hold all logs at once, so the heap's peak stays. All three would have to be paged, and they decide whether a replica may vote. |

A valid key may log on at any time, and must then find its sequence numbers. So its log must stay, and storage that grows with the keys has a
limit on any machine. Eviction would raise that limit but not remove it. At the limit no node ends, and every existing session still works.

## 1,010,000 logs

`JournalScaleBenchmark` on an overloaded machine, with the wait after the replacement raised to 240 s. I first expected 512 MiB to suffice, from 250 bytes per log.

| Heap | Result |
|---|---|
| 512 MiB | About 360 MB were live. No replica ended, but the emptied one did not vote within 240 s. |
| 768 MiB | It voted within 66 s. The collector still stalled allocations. |

## 600,000 logs in 512 MiB

Two replicas once stopped with those values. In two runs of `JournalScaleBenchmark` with 512 MiB of direct memory, and 3M and 20M
entries, all three kept running. A possible cause is [fixed](short-logs-exceed-replica-memory.md). On a contended host, the emptied
replica voted after 28 s in the first run, and had not voted when the second ended after 40 s.

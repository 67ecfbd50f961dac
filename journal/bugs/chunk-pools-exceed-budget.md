# A replica's two chunk pools could each reach the whole budget

- **Cause:** the pools of small and of full chunks allocated separately and never shrank, and `max_unarchived_bytes` counted only the chunks in use. A
  backlog of many short logs and a later one of a hot pair each left a whole budget allocated.
- **Fix:** the small pool divides chunks of the full pool, and its free chunks count toward the budget. Once they exceed an eighth of it, the chunks that
  are entirely free go back. The reserve stops at the budget plus one segment.
- **Test:** `ReplicaStateTest`.

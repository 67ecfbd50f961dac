# A burst of cancels closed FIX sessions on a full thread

- **Found by:** the project's own notes, J40.
- **Symptom:** With a quarter of the default memory per connection, 10 of 64 sessions that cancelled at once were closed with `SESSION_MEMORY_LIMIT`. The
  notes took it for an effect of that setting, but it also shows with the default memory once open orders have filled the budget.
- **Cause:** Orders may use nearly all of the budget; they had 96% in the test. Flow control then limits a session to one message, which still takes 6 KiB: the
  held next message, the request and its log entry. The sum of those exceeded the rest, and the thread closed the largest sessions.
- **Fix:** A thread closes a session only above its budget plus 16 KiB for each session. New orders and logons are refused at the same points as before.
- **Not chosen:** Reserving that amount inside the budget. A thread would refuse orders that it accepts today, and the configuration of the first test would have no room for them.
- **Tests:** `SmallMemoryBurstTest` and `FullBudgetBurstTest`.
- **Cost:** Up to 16 MiB more of a full thread's heap, with 1,024 connections.

# A burst of FIX cancels closed the sessions whose input the gateway held

- **Found by:** independent model-run check, protocols3-1
- **Symptom:** 1,600 sessions sent 250 cancels each. 260 were closed without a `Logout`, and 65,000 orders stayed.
- **Cause:** Behind a held message, a connection kept the rest of a read in an array of twice its size. That was charged to the thread's
  32 MiB for incomplete messages, which 350 to 512 of its 1,024 sessions filled.
- **Fix:** The array shrinks to its content when reading pauses, and what flow control can hold for an authenticated session is not
  charged to that budget.
- **A second cause** then closed 10 sessions with `SESSION_MEMORY_LIMIT`: sessions below their share filled the last eighth of the thread's
  budget with requests, which left nothing for the responses. On a nearly full thread, a session's buffers now have a share of their own.
- **Test:** `HeldInputTest` and `CancelBurstTest`
- **Cost:** Up to 66 MiB of a full thread's heap, instead of 32 MiB.
- A [third cause](fix-burst-exceeds-full-budget.md) remained on a thread that open orders have filled.

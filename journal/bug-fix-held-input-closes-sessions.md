# A burst of FIX cancels closed the sessions whose input the gateway held

- **Found by:** independent model-run check, protocols3-1
- **Symptom:** 1,600 sessions sent 250 cancels each. 260 were closed without a `Logout`, and 65,000 orders stayed.
- **Cause:** Behind a held message, a connection kept the rest of a read in an array of twice its size. That was charged to the thread's
  32 MiB for incomplete messages, which 350 to 512 of its 1,024 sessions filled.
- **Fix:** The array shrinks to its content when reading pauses, and what flow control can hold for an authenticated session is not
  charged to that budget.
- **Test:** `HeldInputTest`
- **Cost:** Up to 66 MiB of a full thread's heap, instead of 32 MiB.

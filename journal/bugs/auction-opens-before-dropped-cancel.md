# A timed auction opened before a cancel that the owner had dropped

- **Found by:** independent model-run check of the fix.
- **Symptom:** With `max_queued_entry_count: 1024` and a burst of 3,000 cancels, another session's cancel reached the owner 20 to 55 ms before the end time. Its order filled in the uncross, in 8 of 8 runs without a fault.
- **Cause:** A full queue drops a batch, which the gateway resends after `COMMAND_GAP`. The probes and the opening entry ignore the queue's capacity, and `AuctionTimer` did not know of the drop.
- **Fix:** The probe that opens the pair must be at least 1 s later than the last moment at which a subscription had a dropped batch. A takeover gives the gateways the same time.
- **Cost:** A drop in the last second delays the opening by up to 1 s. If drops continue for 1 s beyond the end time, the auction lasts until `pair resume`.
  A gateway that needs over 1 s to resend counts as failed, and the pair opens without its cancels.
- **Alternative:** Waiting for each dropped command. A gateway never resends some of them, and its later cancels wait behind the gap without reaching the owner.
- **Test:** Both cases of `AuctionOverloadTest` failed without the fix.

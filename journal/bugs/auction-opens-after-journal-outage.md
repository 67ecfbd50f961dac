# A timed auction opened after a journal outage that began just before its end

- **Found by:** independent model-run check, funds 6.
- **Symptom:** The journal failed 0.1 s before the end time. The pair opened 10 s later, ahead of every cancel from the outage.
- **Cause:** The owner queued the opening entry while the stall was still short, and that entry committed however late.
- **Fix:** The owner queues it only after a probe from the end time or later has committed. Every cancel that arrived in time has then committed too.
- **Cost:** The pair opens one commit later. If the journal fails during the opening entry's own commit, the pair still opens late: an owner cannot withdraw an entry that a replica may have.
- **Why that remains:** Outcomes depend only on the journal, so some entry opens the pair, and its content is fixed before its commit. A further entry that confirms a timely commit would have the same gap.
  `AuctionOutageTest.shouldNotOpenLateIfTheJournalFailsDuringTheOpeningCommit` is expected to fail.
- **Test:** `AuctionOutageTest.shouldNotOpenIfTheJournalFailsJustBeforeTheEndTime`.

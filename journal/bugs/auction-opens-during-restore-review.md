# A restored timed auction opened before the operator's confirmation

- **Found by:** independent model-run check of the operator's tools.
- **Symptom:** The end time passed between the start of a restored cluster and `access confirm`. The pair opened, and traded an order of a key whose revocation the operator had yet to repeat.
- **Cause:** The owner did not count suspended logins as an outage, although no trader can cancel then.
- **Fix:** The auction loses its end time if logins are suspended from 3 s before it on.
- **Test:** `StateAfterRestoreTest.shouldNotOpenATimedAuctionWhileLoginsAreSuspended`.

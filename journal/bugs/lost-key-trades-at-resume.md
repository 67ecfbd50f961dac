# The order of a lost key traded when its pair was resumed

- **Found by:** independent model-run check of the fix for [a valid key that stayed revoked](valid-key-stays-revoked-on-a-pair.md).
- **Symptom:** Only group 0 was restored, and an auction of group 1 had an order of a key from after the backup. `pair resume` filled it, either before `access confirm`, or just after it if the owner was paused for 300 ms.
- **Cause:** The owner queued its provisional revocations only before a command. `TRADING_STATUS` starts an uncross without one, and could overtake the asynchronous scan for the confirmation's revision.
- **Fix:** The status `OPEN`, whether a command, the catalog or an end time requests it, follows the provisional revocations. Like `UNCROSS`, it also waits until the owner has scanned its sessions for the catalog's access revision.
- **Test:** `StateAfterRestoreTest.shouldNotFillTheOrderOfALostKeyAtAResumeBeforeTheConfirmation` and `shouldNotFillTheOrderOfALostKeyAtAResumeThatArrivesWithTheConfirmation` failed without the fix.
  `shouldNotFillTheOrderOfALostKeyAtATimedEndAfterTheConfirmation` covers the timed end, which did not fail.
- **Cost:** A resume that arrives during a scan waits for the leader's repeat, 100 ms later. An uncross pauses during a scan. A resume before the confirmation makes the revocation permanent on that pair.

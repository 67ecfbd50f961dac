# A timed auction opened too early after a takeover

- **Found by:** independent model-run check of the core.
- **Symptom:** The owner failed 20 to 200 ms before the end time. Its successor opened the pair and filled an order whose cancel a gateway resent 5 ms later.
  In a second case, the owner was killed during a journal outage, and the pair opened after 3 s without a commit.
- **Cause:** The successor took the timestamp of its predecessor's last entry as a time at which the pair had served. That entry may have committed only with the takeover,
  and it does not show that the gateways have resent their commands.
- **Fix:** An epoch counts only its own probes, and all earlier time is an outage. So an epoch that opens the pair has started at least 1 s before the end time.
  A migration would have the same effect as a takeover, so its cutover waits during the last 3 s.
- **Cost:** A takeover that ends later than 1 s before the end time leaves the pair in the auction until `pair resume`. So does a migration from an owner of release 0.4.0 at that time.
  Any other migration can take 3 s longer, or 5 s during an outage. `AuctionEndTest` expected `OPEN` after a restart of all partitions around the end time, and now expects `AUCTION`.
- **Alternative:** The predecessor's last probe as evidence. The log does not tell a probe from the expiry of a deadline, and a paused owner journals its next probe without a recent commit.
- **Test:** `AuctionOutageTest.shouldNotOpenBeforeACancelThatIsResentAfterATakeover` and `shouldNotOpenAfterATakeoverDuringAJournalOutage` failed without the fix.
  `shouldOpenAndCompleteAMigrationThatStartsNearTheEndTime` covers the cutover.

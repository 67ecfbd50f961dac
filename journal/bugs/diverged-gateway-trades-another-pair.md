# A gateway with a diverged catalog placed an order on another pair

- **Found by:** independent model-run check, restore4-3.
- **Symptom:** SOL-USD was lost in a restore, and XRP-USD got its identifier. While no coordinator led, a gateway returned with its old `.catalog`.
  It acknowledged SOL-USD at 1.00, and the order rested on XRP-USD at 50.0.
- **Cause:** A node keeps a diverged copy until the leader has merged it. The gateway served from it meanwhile, because it compared only the number
  of pairs with the partitions' announcements.
- **Fix:** Logins wait, and the gateway is not ready, until it has the version that each partition first announced on its connection. Sessions end
  when an identifier changes its symbol. Using the newer catalog at once was rejected: it would revive the keys that only the copy has revoked.
- **Test:** `LoginTest.shouldDelayLoginUntilTheCatalogIsAsNewAsThatOfAPartition` and `shouldEndSessionsWhenAPairIdGetsAnotherSymbol`.
- **Cost:** Such a gateway is unavailable until a coordinator leads. One whose copy is only old first reads the catalog from a partition.

# A partition took a feed's pings for a gateway's

- **Found by:** the random simulation's liveness check, before any release had the bug.
- **Symptom:** An owner that no gateway reached kept its pairs for as long as the cut lasted, if no coordinator heard a gateway either.
- **Cause:** Feeds began to ping the partitions, to bound the age of their statistics. A partition counted every ping as one of a gateway, and a feed's as gateway 0's.
- **Fix:** `PeerHandler` counts only the pings on a gateway's connection. Release 0.4.0 would still miscount during a rolling upgrade, so a feed times a `CommitStatusRequest` instead.
- **Test:** `PartialCutTest.shouldReplaceAnOwnerThatHearsOnlyFeeds` and `shouldSendNoPingFromAFeedToAPartition`.

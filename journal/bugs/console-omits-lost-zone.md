# The console did not name a lost zone

- **Found by:** independent model-run check of the console, fault 3.
- **Symptom:** The page listed members, and the lost zone's row was a green "loss survivable". The summary omitted a takeover of 1,451 pairs. A zone stayed complete without its ZooKeeper member.
- **Cause:** The page had no notion of a zone that is down, and the summary showed only the newest failover, although each failed partition has its own. A zone's status omits ZooKeeper's members.
- **Fix:** A zone with no member that is heard is a headline, with whether pairs trade and which further loss would not be survivable. The summary counts all recent failovers. The overview has the zone of each ZooKeeper member.
- **Test:** `ConsoleAccuracyIT.shouldNameALostZone`, `shouldCountAZonesZooKeeperMember` and `shouldSummarizeTheTakeoversOfEveryFailedPartition`.

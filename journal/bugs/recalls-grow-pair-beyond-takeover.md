# Recalls and new sessions grew a pair beyond what a partition could take over

- **Found by:** independent model-run check of the fix for [recalls on a full partition](recalls-evict-largest-book.md).
- **Symptom:** 150 issuers' recalls took a pair with a limit of 23 MB to 45 MB. After its owner was killed, an idle partition with the same memory could not load it.
- **Cause:** Recalls and new sessions stopped only at 63/64 of the partition's share, but a takeover needs 1.25 times the pair's size.
- **Fix:** They also stop at 1.14 times the limit of a pair that is alone on its partition, which is as far as orders go. The new `RefusedGrowth.GRANTS_AND_SESSIONS` lets recalls
  pass until the transfers exceed one issuer's, so new sessions cannot use up that room.
- **Tests:** `FundsMemoryTest.shouldTakeOverAPairThatTheRecallsOfManyIssuersHaveFilled` and `shouldRefuseNewSessionsButNotOneIssuersRecallsOnAPairAboveItsLimit`.
- **Cost:** Such a pair refuses a new key's first command, also a cancel, while its partition has free memory. The room for one issuer goes to whichever issuers use it first.
- **Limit:** A gateway of release 0.4.0 refuses nothing. Commands in flight and one issuer's 304 KiB can take a very small pair beyond what a feed replays.

# A feed without a coordinator denied a new pair, and reported a halted pair as open

**Found by:** independent model-run check, clients-12.

**How it showed:** A drop copy of the new pair ended with a final `UNKNOWN_PAIR`, and a `status` subscription stayed at `open`.

**Cause:** The feed treated its own catalog as the cluster's, however old it was.

**Fix:** The feed reads a newer catalog from a partition (`CatalogFetcher`). If neither the leader nor the registry's owner has
confirmed its catalog for 2 s (`CatalogFreshness`), an unknown pair or a pair list gets a retryable error on both of its ports, and `status`
subscriptions end with `unavailable`.

**Tests:** `MissedPairTest.shouldNotDenyTheAddedPairOnAFeed` and
`TraderFeaturesTest.shouldGiveNoFinalAnswerFromACatalogThatTheFeedCannotConfirm`.

A former owner of the registry that was cut off together with the feed still confirmed its old catalog. A confirmation now
[needs a journal quorum](delayed-gateway-omits-added-pair.md): `MissedPairTest.shouldNotDenyTheAddedPairOnAFeedThatReachesOnlyAFormerRegistryOwner`.

# Orders traded after a confirmed revocation or disable

## Found by

Independent model-run checks, and the project's notes (K5).

| Report | Symptom | Cause |
|---|---|---|
| history-1, leads-1 | A revoked key's order filled after the response | The leader did not wait for a pair whose owner it did not hear, and a new owner admitted commands before its scan had ended |
| admin-4, K5 | A disabled account's delayed order rested and filled | Only gateways knew the state; two cancellations 250 ms apart were to cover the orders in flight |
| admin-5, restore-12 | A disabled account kept its orders after a leader change or an accepted loss | The cancellation was a separate record, and not derived from the catalog |
| A suspicion | `revoke-after` and `revoke-unregistered` responded before any cancellation | They waited only for the catalog's commit |

## Fix

The access lists have a revision. `AccessReconciler` journals it on each pair after the entries that it requires, and `AccessChanges`
responds once every pair has applied it. Rules version 3 rejects a disabled session's orders. The coordinator submits no such entry any more.

| Option | Result |
|---|---|
| Journal every revoked key and disabled account on every pair | Not built. At the catalog's limits that is over 100 MB per pair. |
| Use the catalog's version as the revision | Not built. Creating keys would write an entry on every pair each second. |
| Journal only the sessions that a pair has seen, and check each command against the lists | Chosen. An owner whose catalog is older than its log must then wait for a newer one. |

## Tests

`ConfirmedRestrictionTest`, `RevisionOrderTest` and `AdminServiceTest`. Every simulation seed checks the property (`TradingRestrictions`).
`shouldCancelOrdersOfSecondDisabledAccountAfterLeaderChange` has the steps of admin-5, and `shouldCancelOrdersOfDisabledAccountAgainAfterAcceptedLoss` those of restore-12.

`RevocationTest.shouldCancelOrdersOfKeyRevokedWhileNoPartitionRuns` required success without any owner, and now forbids it. The
coordinator's test of the repeated cancellation is replaced by `shouldRejectForwardedOrderOfDisabledAccountUntilItIsEnabled`, and its
scripted partitions apply revisions instead of counting entries.

## Cost

- A revocation and `account enable` time out while any pair has no owner. They are stored, and take effect on the other pairs.
- A cutover during such a change opens after the scan, and one to a partition with an old catalog after that has the new one.
- The owner does two hash lookups for each command. That was not measured.

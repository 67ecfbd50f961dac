# An open order's earlier ClOrdID stopped identifying it

- **Found by:** independent model-run check, fix-11 D
- **Symptom:** A cancel got `UNKNOWN_ORDER` while the order rested.
- **Cause:** Discarding details also dropped the references to open orders, and the first identifier was forgotten like any other.
- **Fix:** A compacted chunk keeps those references, and the fingerprint of the first identifier stays with the order.
- **Test:** `SessionMemoryTest.shouldKeepTheEarlierIdentifiersOfAnOpenOrderWhenStatusesAreDiscarded`,
  `FailoverTest.shouldRememberTheFirstIdentifierOfAnOpenOrder`
- **Cost and limits:** The identifiers between the first and the current one are still forgotten after `retained_id_count` later
  ones, because an order can be replaced without limit. The document now says so.

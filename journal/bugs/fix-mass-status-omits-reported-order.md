# A FIX mass status omitted an order that the session had just reported

- **Found by:** an independent model-run check, protocols 8.
- **How it showed:** A key placed an order over WebSocket before its first FIX logon, and replaced it later. The session reported the replace, and its mass status omitted the order.
- **Cause:** The ack of a replace does not say whose order it is, so the session does not store that order. The digest of unstored orders counted only those whose placement it had seen.
- **Fix:** The session records up to which outcome it has skipped each pair. It lists up to 256 unstored orders from that range, and rejects a mass status while one may be open. This state and the digest are at
  the end of the checkpoint, which earlier releases skip, so both are stored at every feature level.
- **Failed attempt:** Listing every unstored order also rejected the mass status of a key that had only replaced another session's order, whose end it never sees.
- **Cost:** That still happens if the other session's order is from the skipped range. A mass cancel of both sides ends it.
- **Test:** `OtherProtocolTest.shouldRejectAMassStatusThatWouldOmitAReportedOrderFromBeforeTheFirstLogon` and `TradingCheckpointTest.shouldKeepTheDigestOfUnstoredOrdersWithoutItsOwnRecord`.

# A second gateway's loss waited for the first one's commit

- **Found by:** an independent model-run check, funds 3, from the code.
- **How it showed:** In a journal stall, the owner appended no `GATEWAY_LOST` for a second gateway. Commands that it sequenced meanwhile could trade with that gateway's orders.
- **Cause:** One guard against a repeated entry served all gateways. The entry also waited for room in the queue.
- **Fix:** Each gateway has its own guard, which also bounds the entries.
- **Test:** `GatewayLossTest.shouldDeclareASecondGatewayLostWhileTheFirstLossIsUncommitted`.

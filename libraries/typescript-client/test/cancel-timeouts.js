// For TypeScriptClientIT: an order outlives a login within its grace period, and ends at the timeout of cancelAllAfter.
// Usage: BEACON_API_KEY=... node cancel-timeouts.js GATEWAY_URL,...
import assert from "node:assert/strict";
import { once } from "node:events";
import { TradingClient } from "beacon-client";

const options = { urls: process.argv[2].split(","), apiKey: process.env.BEACON_API_KEY, cancelOnDisconnect: true, cancelGraceMillis: 60_000 };
const first = await TradingClient.connect(options);
assert.equal((await first.placeOrder({ symbol: "ETH-USD", side: "buy", client_order_id: 1, price: "1", quantity: "1" })).type, "accepted");
first.close();

const second = await TradingClient.connect(options);
const [[report], result] = await Promise.all([once(second, "report"), second.cancelAllAfter({ symbol: "ETH-USD", timeout_millis: 50 })]);
second.close();
assert.equal(result.timeout_millis, 50);
assert.equal(report.reason, "cancel_all_after");

// Joins the best bid and offer once a second. Usage: BEACON_API_KEY=... node quote.js GATEWAY_URL,... FEED_URL,...
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { OrderBook, TradingClient } from "beacon-client";

const symbol = "BTC-USD";
const [gatewayUrls, feedUrls] = process.argv.slice(2).map((list) => list.split(","));
const book = await OrderBook.connect({ urls: feedUrls, symbol });
const client = await TradingClient.connect({ urls: gatewayUrls, apiKey: process.env.BEACON_API_KEY, cancelOnDisconnect: true });
const placedOrderIds = new Set();
// The book trails the session's results. Until it has reached this sequence, its best level can be an order that has ended.
let lastRemovalSequence = 0;
client.on("report", ({ type, side, quantity, price, sequence }) => {
  if (type === "fill") console.log(`${side} ${quantity} at ${price}`);
  if (type === "fill" || type === "cancelled") lastRemovalSequence = Math.max(lastRemovalSequence, sequence);
});

for (let orderId = Date.now(); ; await setTimeout(1000)) {
  for (const client_order_id of placedOrderIds) {
    const result = await client.cancelOrder({ symbol, client_order_id });
    if (result.type === "accepted") lastRemovalSequence = Math.max(lastRemovalSequence, result.sequence);
    if (result.type === "accepted" || result.code === "unknown_order") placedOrderIds.delete(client_order_id);
  }
  if (placedOrderIds.size > 0) continue;
  while ((book.getSequence() ?? -1) < lastRemovalSequence) await once(book, "update");
  const quotes = Object.entries({ buy: book.getBids(1)[0], sell: book.getAsks(1)[0] });
  for (const [side, [price]] of quotes.filter(([, level]) => level)) {
    const order = { symbol, side, price, quantity: "0.01", client_order_id: ++orderId, order_type: "post_only" };
    const result = await client.placeOrder(order);
    if (result.type === "accepted") placedOrderIds.add(orderId);
    else console.error(`${result.code}: ${result.message}`);
  }
}

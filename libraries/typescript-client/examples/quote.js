// Joins the best bid and offer once a second. Usage: BEACON_API_KEY=... node quote.js GATEWAY_URL,... FEED_URL,...
import { setTimeout } from "node:timers/promises";
import { OrderBook, TradingClient } from "beacon-client";

const symbol = "BTC-USD";
const [gatewayUrls, feedUrls] = process.argv.slice(2).map((list) => list.split(","));
const book = await OrderBook.connect({ urls: feedUrls, symbol });
const client = await TradingClient.connect({ urls: gatewayUrls, apiKey: process.env.BEACON_API_KEY, cancelOnDisconnect: true });
client.on("report", ({ type, side, quantity, price }) => type === "fill" && console.log(`${side} ${quantity} at ${price}`));

for (let orderId = Date.now(); ; await setTimeout(1000)) {
  if ((await client.cancelAllOrders({ symbol })).type !== "accepted") continue;
  const quotes = Object.entries({ buy: book.getBids(1)[0], sell: book.getAsks(1)[0] });
  for (const [side, [price]] of quotes.filter(([, level]) => level)) {
    const order = { symbol, side, price, quantity: "0.01", client_order_id: ++orderId, order_type: "post_only" };
    const result = await client.placeOrder(order);
    if (result.type !== "accepted") console.error(`${result.code}: ${result.message}`);
  }
}

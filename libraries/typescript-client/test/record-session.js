// For TypeScriptClientIT: trades until standard input ends, prints the generation of every 200th ack, and writes the session's messages to a file.
// Usage: BEACON_API_KEY=... node record-session.js GATEWAY_URL,... FEED_URL TRANSCRIPT_FILE
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { OrderBook, TradingClient } from "beacon-client";

const [gatewayUrls, feedUrl, transcriptFile] = process.argv.slice(2);
const transcript = [];
const reports = [];
const book = await OrderBook.connect({ urls: [feedUrl], symbol: "BTC-USD" });
const client = await TradingClient.connect({
  urls: gatewayUrls.split(","),
  apiKey: process.env.BEACON_API_KEY,
  traceMessage: (direction, text) => transcript.push(text),
});
client.on("report", (report) => reports.push(report));
let running = true;
let lastOrderId = 0;
let acceptedCount = 0;
process.stdin.on("end", () => (running = false)).resume();

function sendCommand() {
  const symbol = ["BTC-USD", "ETH-USD"][randomInt(2)];
  const values = { symbol, price: String(randomInt(98, 103)), quantity: String(randomInt(1, 9)) };
  const earlierId = Math.max(1, lastOrderId - randomInt(50));
  switch (randomInt(5)) {
    case 0:
      return [earlierId, client.cancelOrder({ symbol, client_order_id: earlierId })];
    case 1:
      return [earlierId, client.replaceOrder({ ...values, client_order_id: earlierId })];
    default:
      return [++lastOrderId, client.placeOrder({ ...values, client_order_id: lastOrderId, side: ["buy", "sell"][randomInt(2)] })];
  }
}

async function sendCommands() {
  while (running) {
    const [orderId, pendingResult] = sendCommand();
    const result = await pendingResult;
    if (result.type !== "refused") {
      assert.equal(result.client_order_id, String(orderId));
      if (++acceptedCount % 200 === 0) console.log(result.generation);
    }
  }
}

await Promise.all(Array.from({ length: 16 }, sendCommands));
// Without orders the session gets no further report, so the lists end its chains.
for (const symbol of ["BTC-USD", "ETH-USD"]) {
  await client.cancelAllOrders({ symbol });
  while ((await client.listOrders({ symbol })).type !== "accepted");
}
while (book.getSequence() === undefined || book.getBids().length + book.getAsks().length > 0) {
  await once(book, "update");
}
client.close();
book.close();
const receivedReports = transcript.map((text) => JSON.parse(text)).filter((message) => message.sequence && !message.request_id);
assert.deepEqual(reports, receivedReports);
writeFileSync(transcriptFile, transcript.join("\n"));

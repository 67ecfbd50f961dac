import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { WebSocketServer } from "ws";

const LOGIN = { type: "login_accepted", generation: 1, max_unresolved_count: 100, cursors: {}, cursor_timestamps: {} };
const BOOK_DELAY_MILLIS = 300;

/** handleRequest receives each request, and a function that sends a message. */
async function startServer(context, handleRequest) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket) => socket.on("message", (text) => handleRequest(JSON.parse(text), (message) => socket.send(JSON.stringify(message)))));
  context.after(() => server.close());
  await once(server, "listening");
  return `ws://127.0.0.1:${server.address().port}`;
}

test("the quoting bot does not join its own cancelled bid", { timeout: 120_000 }, async (context) => {
  // The other account's bid falls from 100 to 93 once the bot has joined it.
  let book = { sequence: 1, bids: [["100", "1"]], asks: [] };
  let sendToSubscriber;
  const changeBook = (sequence, bids) => {
    book = { sequence, bids, asks: [] };
    sendToSubscriber({ type: "update", sequence, bids: [["100", "0"], ...bids], asks: [] });
  };
  const feedUrl = await startServer(context, (request, sendMessage) => {
    sendToSubscriber = sendMessage;
    sendMessage({ type: "subscribed" });
    sendMessage({ type: "snapshot", ...book, last: true });
  });

  const prices = [];
  let sequence = 1;
  let resolveRequote;
  const requote = new Promise((resolve) => (resolveRequote = resolve));
  const gatewayUrl = await startServer(context, ({ type, request_id, price }, sendMessage) => {
    if (type === "login" || type === "list_pairs") {
      return sendMessage(type === "login" ? LOGIN : { type: "pairs", pairs: [{ symbol: "BTC-USD" }] });
    }
    sendMessage({ type: "accepted", request_id, generation: 1, symbol: "BTC-USD", sequence: ++sequence });
    if (type === "new_order" && prices.push(price) === 1) {
      changeBook(sequence, [["100", "0.01"], ["93", "1"]]);
    } else if (type === "new_order") {
      resolveRequote();
    } else if (prices.length === 1) {
      setTimeout(changeBook, BOOK_DELAY_MILLIS, sequence, [["93", "1"]]);
    }
  });

  const script = fileURLToPath(new URL("../examples/quote.js", import.meta.url));
  const bot = spawn(process.execPath, [script, gatewayUrl, feedUrl], { env: { BEACON_API_KEY: "key" }, stdio: ["ignore", "ignore", "inherit"] });
  context.after(() => bot.kill());
  await Promise.race([requote, once(bot, "exit")]);

  assert.deepEqual(prices, ["100", "93"]);
});

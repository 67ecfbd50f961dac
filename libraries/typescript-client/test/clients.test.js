import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { OrderBook, TradingClient } from "beacon-client";

const LOGIN = { type: "login_accepted", generation: 1, max_unresolved_count: 1, cursors: {}, cursor_timestamps: {} };
const ORDER = { symbol: "A-B", side: "buy", client_order_id: 1, price: "1", quantity: "1" };

/** createResponses returns the messages that answer a request. */
async function startServer(context, createResponses) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket) =>
    socket.on("message", (text) => createResponses(JSON.parse(text)).forEach((message) => socket.send(JSON.stringify(message)))),
  );
  context.after(() => server.close());
  await once(server, "listening");
  return `ws://127.0.0.1:${server.address().port}`;
}

async function connectClient(context, responsesByType) {
  const responses = { login: () => [LOGIN], list_pairs: () => [{ type: "pairs", pairs: [{ symbol: "A-B" }] }], ...responsesByType };
  const url = await startServer(context, (request) => responses[request.type](request));
  const client = await TradingClient.connect({ urls: [url], apiKey: "key" });
  context.after(() => client.close());
  return client;
}

test("delivers a fill that arrives before connect resolves", async (context) => {
  const fill = { type: "fill", symbol: "A-B", sequence: 5, previous_sequence: 0 };
  const client = await connectClient(context, { login: () => [LOGIN, fill] });
  assert.deepEqual(await once(client, "report"), [fill]);
});

test("refuses an unknown symbol without sending it", async (context) => {
  const client = await connectClient(context, {});
  assert.equal((await client.placeOrder({ ...ORDER, symbol: "X-Y" })).code, "unknown_pair");
});

test("refuses an order that cannot be sent, and keeps a cancel", async (context) => {
  const client = await connectClient(context, { new_order: () => [] });
  const pending = Promise.allSettled([client.placeOrder(ORDER), client.cancelAllOrders({ symbol: "A-B" })]);
  assert.equal((await client.placeOrder(ORDER)).code, "not_sequenced");
  client.close();
  assert.deepEqual((await pending).map(({ reason }) => reason.code), ["closed", "closed"]);
});

test("ends at a disconnect that is not retryable", async (context) => {
  const client = await connectClient(context, { new_order: () => [{ type: "disconnect", code: "key_revoked", retryable: false }] });
  const termination = once(client, "error");
  await assert.rejects(client.placeOrder(ORDER), { code: "key_revoked" });
  await assert.rejects(client.placeOrder(ORDER), { code: "key_revoked" });
  assert.equal((await termination)[0].code, "key_revoked");
});

test("sorts a book exactly, from the feed that serves the pair", async (context) => {
  const urls = [
    await startServer(context, () => [{ type: "refused", code: "pair_on_other_feed", retryable: true }]),
    await startServer(context, () => [
      { type: "subscribed" },
      { type: "snapshot", sequence: 1, bids: [["9.5", "1"], ["9.0", "2"]], asks: [["9007199254740993.0", "3"]] },
      { type: "update", sequence: 2, bids: [["10.0", "4"], ["9.5", "0"], ["8.5", "0"]], asks: [["9007199254740992.5", "5"]] },
      { type: "snapshot", sequence: 2, bids: [["8.0", "6"]], asks: [], last: true },
    ]),
  ];
  const book = await OrderBook.connect({ urls, symbol: "A-B" });
  context.after(() => book.close());
  assert.deepEqual(book.getBids(), [["10.0", "4"], ["9.0", "2"], ["8.0", "6"]]);
  assert.deepEqual(book.getAsks(1), [["9007199254740992.5", "5"]]);
});

test("rejects type in place of order_type", async (context) => {
  const client = await connectClient(context, {});
  await assert.rejects(client.placeOrder({ ...ORDER, type: "post_only" }), /order_type/);
});

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocketServer } from "ws";
import { TradingClient } from "beacon-client";

const LOGIN = { type: "login_accepted", generation: 1, max_unresolved_count: 100, cursors: {}, cursor_timestamps: {} };
const ORDER = { symbol: "C-D", side: "buy", price: "1", quantity: "1" };
const TICK_MILLIS = 100;

class BrokenPromiseError extends Error {}

/** Only a test's final check calls this, so a failed set-up step still fails the build. */
function checkPromise(condition, message) {
  if (!condition) {
    throw new BrokenPromiseError(message);
  }
}

/** Fails unless runTest rejects with a BrokenPromiseError, and so also once the bug is fixed. */
function testExpectedFailure(name, runTest) {
  test(`expected to fail: ${name}`, (context) => assert.rejects(runTest(context), BrokenPromiseError));
}

/** Simulates the client's clock and ticks. Returns a function that advances both by one tick, and then yields to the sockets. */
function simulateClock(context) {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  context.mock.timers.enable({ apis: ["setInterval"] });
  return async () => {
    nowMillis += TICK_MILLIS;
    context.mock.timers.tick(TICK_MILLIS);
    await sleep(5);
  };
}

/** Answers logins, and passes every other request to handleRequest. Pings get no answer. */
async function startServer(context, handleRequest) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0, autoPong: false });
  server.on("connection", (socket) =>
    socket.on("message", (text) => {
      const request = JSON.parse(text);
      return request.type === "login" ? socket.send(JSON.stringify(LOGIN)) : handleRequest(socket, request);
    }),
  );
  context.after(() => server.close());
  await once(server, "listening");
  return { urls: [`ws://127.0.0.1:${server.address().port}`], apiKey: "key" };
}

/** Places two orders on C-D, awaits the first, and cancels the second. Returns the commands in the order of their arrival. */
async function cancelSecondOrder(context, initialSymbols) {
  const advanceTick = simulateClock(context);
  const commands = [];
  let symbols = initialSymbols;
  const options = await startServer(context, (socket, request) => {
    if (request.type === "list_pairs") {
      socket.send(JSON.stringify({ type: "pairs", pairs: symbols.map((symbol) => ({ symbol })) }));
    } else {
      commands.push(`${request.type} ${request.client_order_id}`);
      socket.send(JSON.stringify({ type: "accepted", request_id: request.request_id, generation: 1 }));
    }
  });
  const client = await TradingClient.connect(options);
  context.after(() => client.close());
  symbols = ["A-B", "C-D"];
  await advanceTick();
  await advanceTick();

  const [first, second] = [1, 2].map((client_order_id) => client.placeOrder({ ...ORDER, client_order_id }));
  await first;
  const cancel = client.cancelOrder({ symbol: "C-D", client_order_id: 2 });
  await advanceTick();
  await advanceTick();
  await Promise.all([second, cancel]);

  assert.equal(commands.length, 3);
  return commands;
}

/** The pair list arrives in fragmentCount parts, one per tick. Returns how many connections the client has used until it has the list. */
async function countConnectionsForPairList(context, fragmentCount) {
  const advanceTick = simulateClock(context);
  let connectionCount = 0;
  const options = await startServer(context, async (socket) => {
    if (++connectionCount === 1) {
      for (let index = 1; index < fragmentCount && connectionCount === 1; index++) {
        socket.send(" ", { fin: false });
        await advanceTick();
      }
    }
    socket.send(JSON.stringify({ type: "pairs", pairs: [{ symbol: "A-B" }] }));
  });
  const client = await TradingClient.connect(options);
  client.close();
  return connectionCount;
}

testExpectedFailure("keeps the order of commands on a pair that was added after connect", async (context) => {
  const commands = await cancelSecondOrder(context, ["A-B"]);
  checkPromise(commands.join() === "new_order 1,new_order 2,cancel 2", `commands=${commands}`);
});

test("keeps the order of commands on a listed pair", async (context) => {
  assert.deepEqual(await cancelSecondOrder(context, ["A-B", "C-D"]), ["new_order 1", "new_order 2", "cancel 2"]);
});

testExpectedFailure("keeps a connection on which a message takes 3 s to arrive", async (context) => {
  const connectionCount = await countConnectionsForPairList(context, 30);
  checkPromise(connectionCount === 1, `connectionCount=${connectionCount}`);
});

test("keeps a connection on which a message takes 1 s to arrive", async (context) => {
  assert.equal(await countConnectionsForPairList(context, 10), 1);
});

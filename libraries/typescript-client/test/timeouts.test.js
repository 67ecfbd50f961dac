import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocketServer } from "ws";
import { TradingClient } from "beacon-client";

const LOGIN = { type: "login_accepted", generation: 1, max_unresolved_count: 100, cursors: {}, cursor_timestamps: {} };
const ORDER = { symbol: "C-D", side: "buy", price: "1", quantity: "1" };
const TICK_MILLIS = 100;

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

/** Answers logins, and passes every other request to handleRequest. Pings get an answer only with autoPong. */
async function startServer(context, handleRequest, autoPong = false) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0, autoPong });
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

/** A cancel gets no result for 15 s, and the server answers readiness_check with readinessAnswer. Returns the causes of lost connections. */
async function listLossesWhileCancelWaits(context, readinessAnswer, clientOptions = {}, recordCheck = () => undefined, filledSymbol = undefined) {
  const advanceTick = simulateClock(context);
  const answersByType = { list_pairs: { type: "pairs", pairs: [{ symbol: "A-B" }] }, readiness_check: readinessAnswer };
  let sessionSocket;
  const answerRequest = (socket, request) => {
    sessionSocket ??= socket;
    if (request.type === "readiness_check") {
      recordCheck(request);
    }
    if (request.type in answersByType) {
      socket.send(JSON.stringify(answersByType[request.type]));
    }
  };
  const client = await TradingClient.connect({ ...(await startServer(context, answerRequest, true)), ...clientOptions });
  const causes = [];
  client.on("connectionLost", (cause) => causes.push(cause));
  const cancel = assert.rejects(client.cancelAllOrders({ symbol: "A-B" }), { code: "closed" });
  for (let count = 0; count < 150; count++) {
    await advanceTick();
    if (filledSymbol !== undefined && count % 30 === 29) {
      const sequence = (count + 1) / 30;
      sessionSocket.send(JSON.stringify({ type: "fill", symbol: filledSymbol, sequence, previous_sequence: sequence - 1, timestamp_nanos: "1" }));
    }
  }
  client.close();
  await cancel;
  return causes;
}

test("keeps its login while a result waits and no gateway is ready", async (context) => {
  assert.deepEqual(await listLossesWhileCancelWaits(context, { type: "disconnect", code: "unavailable", retryable: true }), []);
});

test("leaves a gateway without results once a gateway is ready", async (context) => {
  assert.match((await listLossesWhileCancelWaits(context, { type: "readiness_check" })).join(), /^[^,]*no result for \d+ ms$/);
});

test("counts only reports of the awaited pair as progress", async (context) => {
  assert.match((await listLossesWhileCancelWaits(context, { type: "readiness_check" }, {}, undefined, "C-D")).join(), /no result for \d+ ms/);
});

test("keeps a gateway that delivers reports of the awaited pair", async (context) => {
  assert.deepEqual(await listLossesWhileCancelWaits(context, { type: "readiness_check" }, {}, undefined, "A-B"), []);
});

test("leaves a gateway without results for one that does not know readiness_check", async (context) => {
  const causes = await listLossesWhileCancelWaits(context, { type: "disconnect", code: "protocol_error", retryable: false });
  assert.match(causes.join(), /^[^,]*no result for \d+ ms$/);
});

test("names only its own pairs in readiness_check", async (context) => {
  const checks = [];
  await listLossesWhileCancelWaits(context, { type: "readiness_check" }, {}, (check) => checks.push(check));
  assert.deepEqual(checks, [{ type: "readiness_check", cursors: { "A-B": 0 } }]);
});

test("keeps a login with cancelOnDisconnect while a result waits", async (context) => {
  assert.deepEqual(await listLossesWhileCancelWaits(context, { type: "readiness_check" }, { cancelOnDisconnect: true }), []);
});

test("refuses an order that waits for the pair list for over 1 s", async (context) => {
  const advanceTick = simulateClock(context);
  let listCount = 0;
  const answerRequest = (socket) => ++listCount === 1 && socket.send(JSON.stringify({ type: "pairs", pairs: [] }));
  const client = await TradingClient.connect(await startServer(context, answerRequest, true));
  context.after(() => client.close());
  const result = client.placeOrder(ORDER);
  for (let count = 0; count < 11; count++) {
    await advanceTick();
  }
  assert.equal((await Promise.race([result, sleep(5, {})])).code, "not_sequenced");
});

test("keeps the order of commands on a pair that was added after connect", async (context) => {
  assert.deepEqual(await cancelSecondOrder(context, ["A-B"]), ["new_order 1", "new_order 2", "cancel 2"]);
});

test("keeps the order of commands on a listed pair", async (context) => {
  assert.deepEqual(await cancelSecondOrder(context, ["A-B", "C-D"]), ["new_order 1", "new_order 2", "cancel 2"]);
});

test("keeps a connection on which a message takes 3 s to arrive", async (context) => {
  assert.equal(await countConnectionsForPairList(context, 30), 1);
});

test("keeps a connection on which a message takes 1 s to arrive", async (context) => {
  assert.equal(await countConnectionsForPairList(context, 10), 1);
});

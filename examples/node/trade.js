// Places an order, lists it and cancels it. docs/websocket.md describes the messages.
// Usage: BEACON_API_KEY=... node trade.js [ws://HOST:PORT]
import WebSocket from "ws";

const symbol = "BTC-USD";
const clientOrderId = String(Date.now());
const socket = new WebSocket(process.argv[2] ?? "ws://127.0.0.1:10004");
let lastRequestId = 0;
let heartbeatTimer;
process.exitCode = 1; // Until the order has ended.

const sendMessage = (message) => socket.send(JSON.stringify(message));
const sendCommand = (command) => sendMessage({ ...command, symbol, request_id: ++lastRequestId });

socket.on("open", () => {
  sendMessage({ type: "login", api_key: process.env.BEACON_API_KEY, cancel_on_disconnect: true });
  heartbeatTimer = setInterval(() => socket.ping(), 1000);
});
socket.on("close", () => clearInterval(heartbeatTimer));
socket.on("error", (error) => console.error(error.message));

socket.on("message", (data) => {
  const message = JSON.parse(data);
  switch (message.type) {
    case "login_accepted":
      // Results arrive in submission order, so the commands need not wait for each other.
      sendCommand({ type: "new_order", side: "buy", client_order_id: clientOrderId, price: "100.5", quantity: "0.25" });
      sendCommand({ type: "list_orders" });
      sendCommand({ type: "cancel", client_order_id: clientOrderId });
      break;
    case "accepted":
      console.log(`accepted ${message.command}`);
      if (message.request_id === lastRequestId) {
        process.exitCode = 0;
        socket.close();
      }
      break;
    case "open_order":
    case "fill":
      console.log(`${message.type} ${message.side} ${message.quantity} ${message.symbol} at ${message.price}`);
      break;
    case "refused":
    case "rejected":
    case "disconnect":
      if (message.code === "unknown_order") {
        console.log("the order ended before the cancel");
        process.exitCode = 0;
      } else {
        console.error(`${message.type} ${message.code}: ${message.message}`);
      }
      socket.close();
      break;
  }
});

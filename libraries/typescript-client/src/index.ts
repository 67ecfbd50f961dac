export type { ConnectionOptions } from "./failover-socket.js";
export * from "./messages.js";
export * from "./order-book.js";
export * from "./trading-client.js";

import { EventEmitter } from "node:events";
import { type ConnectionOptions, FailoverSocket } from "./failover-socket.js";
import type { BeaconError, ErrorFields } from "./messages.js";

export type Level = readonly [price: string, quantity: string];

export interface BookOptions extends ConnectionOptions {
  symbol: string;
}

interface BookEvents {
  update: [];
  /** The book is empty until the next update. */
  connectionLost: [cause: string];
  error: [error: BeaconError];
}

type Message =
  | { type: "subscribed" }
  | { type: "snapshot" | "update"; sequence: number; bids: Level[]; asks: Level[]; last?: boolean }
  | ({ type: "refused" } & ErrorFields);

/** A pair's prices all have the same number of decimals, so this comparison is exact. */
function comparePrices(first: string, second: string): number {
  return first.length - second.length || Number(first > second) - Number(first < second);
}

/** Updates levels, which has the best price first. direction is 1 for ascending prices, and -1 for descending ones. */
function applyChanges(levels: Level[], direction: number, changes: Level[]): void {
  for (const change of changes) {
    let lowIndex = 0;
    for (let highIndex = levels.length; lowIndex < highIndex; ) {
      const index = (lowIndex + highIndex) >>> 1;
      if (direction * comparePrices((levels[index] as Level)[0], change[0]) < 0) {
        lowIndex = index + 1;
      } else {
        highIndex = index;
      }
    }
    levels.splice(lowIndex, levels[lowIndex]?.[0] === change[0] ? 1 : 0, ...(change[1] === "0" ? [] : [change]));
  }
}

/** A local copy of one pair's price levels. After a failure it loads a new snapshot from the next feed. */
export class OrderBook extends EventEmitter<BookEvents> {
  readonly #socket: FailoverSocket<Message>;
  #bids: Level[] = [];
  #asks: Level[] = [];
  #sequence: number | undefined;
  #connected = false;

  /** Resolves once the first snapshot is complete. */
  static async connect(options: BookOptions): Promise<OrderBook> {
    const book = new OrderBook(options);
    await book.#socket.ready;
    book.#connected = true;
    return book;
  }

  private constructor(options: BookOptions) {
    super();
    this.#socket = new FailoverSocket<Message>(options, {
      onOpen: (): void => this.#socket.sendMessage({ type: "subscribe", symbol: options.symbol, channel: "book" }),
      onMessage: (message): void => this.#onMessage(message),
      onConnectionLost: (cause): void => {
        this.#clearLevels();
        this.emit("connectionLost", cause);
      },
      onClosed: (error): void => {
        this.#clearLevels();
        if (this.#connected && error.code !== "closed") {
          this.emit("error", error);
        }
      },
    });
  }

  /** Returns the outcome up to which the book is current, or undefined while it has no complete snapshot. */
  getSequence(): number | undefined {
    return this.#sequence;
  }

  /** Returns the highest bids first. */
  getBids(depth = Infinity): Level[] {
    return this.#sequence === undefined ? [] : this.#bids.slice(0, depth);
  }

  /** Returns the lowest asks first. */
  getAsks(depth = Infinity): Level[] {
    return this.#sequence === undefined ? [] : this.#asks.slice(0, depth);
  }

  close(): void {
    this.#socket.close();
  }

  #clearLevels(): void {
    this.#bids = [];
    this.#asks = [];
    this.#sequence = undefined;
  }

  #onMessage(message: Message): void {
    switch (message.type) {
      case "subscribed":
        this.#clearLevels();
        break;
      case "refused":
        this.#socket.handleError(message);
        break;
      case "snapshot":
      case "update":
        applyChanges(this.#bids, -1, message.bids);
        applyChanges(this.#asks, 1, message.asks);
        if (message.last === true || this.#sequence !== undefined) {
          this.#sequence = message.sequence;
          this.#socket.recordReady();
          this.emit("update");
        }
    }
  }
}

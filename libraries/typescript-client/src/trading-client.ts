import { randomInt } from "node:crypto";
import { EventEmitter } from "node:events";
import { type ConnectionOptions, FailoverSocket, TICK_MILLIS } from "./failover-socket.js";
import type { BeaconError, NewOrder, OrderReference, Outcome, Pair, Replacement, Report, Result, Side } from "./messages.js";

export interface TradingOptions extends ConnectionOptions {
  apiKey: string;
  cancelOnDisconnect?: boolean;
  /** How long cancelOnDisconnect waits for the session to resume. */
  cancelGraceMillis?: number;
  /** Allows ws:// to another machine, which exposes the key to the network. */
  allowPlaintext?: boolean;
}

interface TradingEvents {
  report: [report: Report];
  /** The session has resumed, and has delivered every missed result and report. */
  resume: [];
  connectionLost: [cause: string];
  /** The session has ended permanently. Commands without a result may or may not have been applied. */
  error: [error: BeaconError];
}

interface LoginAccepted {
  type: "login_accepted";
  generation: number;
  max_unresolved_count: number;
  cursors: Record<string, number>;
  cursor_timestamps: Record<string, string>;
}

type NumberedResult = Result & { request_id: number; generation: number };
type Message = LoginAccepted | NumberedResult | Report | { type: "pairs"; pairs: Pair[] };

interface Waiter<T> {
  resolve(value: T): void;
  reject(error: BeaconError): void;
}

interface Command extends Waiter<Result> {
  fields: { type: string; symbol: string };
  submitMillis: number;
}

/** A new order or a replace that has waited this long is refused, because its price is probably outdated. */
const MAX_QUEUE_MILLIS = 1000;
const PROGRESS_TIMEOUT_MILLIS = 10_000;
/** Also the time that a gateway has to answer a readiness_check. */
const READINESS_INTERVAL_MILLIS = 2000;
/** The gateway allows 10 pair lists per second. */
const MIN_PAIR_LIST_INTERVAL_MILLIS = 150;
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1])$/;

/** One trading session. After a failure it resumes on the next gateway. It never resends a command. See docs/typescript-client.md. */
export class TradingClient extends EventEmitter<TradingEvents> {
  readonly #options: TradingOptions;
  readonly #socket: FailoverSocket<Message>;
  readonly #instanceId = randomInt(1, 2 ** 31);
  readonly #cursors = new Map<string, number>();
  readonly #cursorTimestamps = new Map<string, string>();
  /** The commands whose symbol no pair list has had, in call order. An unresolved command for an unknown pair would make a resume fail. */
  readonly #unlisted = new Set<Command>();
  readonly #queued = new Set<Command>();
  readonly #unresolvedByRequestId = new Map<number, Command>();
  readonly #pairListWaiters: Waiter<Pair[]>[] = [];
  /** How many of the waiters preceded the outstanding request for the pairs. */
  #requestedWaiterCount = 0;
  #pairListMillis = -Infinity;
  #symbols = new Set<string>();
  #attemptNumber = 0;
  #generation = 0;
  #firstUnresolvedId = 1;
  #maxUnresolvedCount = 0;
  #stalledMillis = 0;
  #loggedIn = false;
  /** The events that precede the end of connect, before which the application can add no listener. */
  #heldEvents: (() => void)[] | undefined = [];
  #terminalError: BeaconError | undefined;

  /** Resolves once the session is logged in. */
  static async connect(options: TradingOptions): Promise<TradingClient> {
    const client = new TradingClient(options);
    await Promise.all([client.#socket.ready, client.listPairs().then(() => client.#socket.recordReady())]);
    setImmediate(() => client.#releaseEvents());
    return client;
  }

  private constructor(options: TradingOptions) {
    super();
    const plaintextUrl = options.urls.find((url) => url.startsWith("ws:") && !LOOPBACK_HOST.test(new URL(url).hostname));
    if (plaintextUrl !== undefined && options.allowPlaintext !== true) {
      throw new TypeError(`use wss://, or set allowPlaintext on a trusted network: url=${plaintextUrl}`);
    }
    this.#options = options;
    this.#socket = new FailoverSocket<Message>(options, {
      onOpen: (): void => this.#sendLogin(),
      onMessage: (message): void => this.#onMessage(message),
      onTick: (): void => this.#onTick(),
      onClosed: (error): void => this.#onClosed(error),
      onConnectionLost: (cause): void => {
        this.#loggedIn = false;
        this.#requestedWaiterCount = 0;
        this.emit("connectionLost", cause);
      },
    });
  }

  placeOrder(order: NewOrder): Promise<Result> {
    return this.#submitCommand("new_order", order);
  }

  replaceOrder(replacement: Replacement): Promise<Result> {
    return this.#submitCommand("replace", replacement);
  }

  cancelOrder(order: OrderReference): Promise<Result> {
    return this.#submitCommand("cancel", order);
  }

  /** Cancels the account's orders on the pair, including those of its other keys. */
  cancelAllOrders(filter: { symbol: string; side?: Side }): Promise<Result> {
    return this.#submitCommand("mass_cancel", filter);
  }

  /** The result has `order_count`, and that many `open_order` reports follow. */
  listOrders(filter: { symbol: string; client_order_id?: string | number }): Promise<Result> {
    return this.#submitCommand("list_orders", filter);
  }

  /** Cancels the account's orders on the pair unless this is repeated within the timeout. A timeout of 0 stops that. */
  cancelAllAfter(deadline: { symbol: string; timeout_millis: number }): Promise<Result> {
    return this.#submitCommand("cancel_all_after", deadline);
  }

  queryFunds(pair: { symbol: string }): Promise<Result> {
    return this.#submitCommand("query_funds", pair);
  }

  listPairs(): Promise<Pair[]> {
    return new Promise((resolve, reject) => this.#addPairListWaiter({ resolve, reject }));
  }

  /** Rejects the commands that have no result yet. */
  close(): void {
    this.#socket.close();
  }

  #submitCommand(type: string, fields: { symbol: string }): Promise<Result> {
    return new Promise((resolve, reject) => {
      if ("type" in fields) {
        throw new TypeError("a command has no field type; an order's type is order_type");
      }
      // The copy isolates the command from later changes, and throws for a value that JSON cannot represent.
      const copy = JSON.parse(JSON.stringify({ ...fields, type })) as Command["fields"];
      const command = { fields: copy, submitMillis: performance.now(), resolve, reject };
      if (this.#terminalError) {
        reject(this.#terminalError);
      } else if (this.#symbols.has(copy.symbol)) {
        this.#queued.add(command);
        this.#sendQueuedCommands();
      } else {
        this.#unlisted.add(command);
        this.#addPairListWaiter({ resolve: () => this.#refuseIfUnlisted(command), reject });
      }
    });
  }

  /** Queues every waiting command that pairs lists, also one that followed the request, so that no later call overtakes it. */
  #onPairList(pairs: Pair[]): void {
    this.#symbols = new Set(pairs.map((pair) => pair.symbol));
    for (const command of this.#unlisted) {
      if (this.#symbols.has(command.fields.symbol)) {
        this.#unlisted.delete(command);
        this.#queued.add(command);
      }
    }
    this.#pairListWaiters.splice(0, this.#requestedWaiterCount).forEach((waiter) => waiter.resolve(pairs));
    this.#requestedWaiterCount = 0;
    this.#sendQueuedCommands();
  }

  #refuseIfUnlisted(command: Command): void {
    if (this.#unlisted.delete(command)) {
      const message = `no such pair: symbol=${command.fields.symbol}`;
      command.resolve({ type: "refused", code: "unknown_pair", retryable: false, field: "symbol", message });
    }
  }

  #sendQueuedCommands(): void {
    for (const command of this.#queued) {
      if (!this.#loggedIn || this.#unresolvedByRequestId.size >= this.#maxUnresolvedCount) {
        return;
      }
      if (!this.#refuseIfExpired(command)) {
        const requestId = this.#firstUnresolvedId + this.#unresolvedByRequestId.size;
        this.#queued.delete(command);
        this.#unresolvedByRequestId.set(requestId, command);
        this.#socket.sendMessage({ ...command.fields, request_id: requestId });
      }
    }
  }

  #refuseIfExpired(command: Command): boolean {
    const isOrder = command.fields.type === "new_order" || command.fields.type === "replace";
    const expired = isOrder && performance.now() - command.submitMillis > MAX_QUEUE_MILLIS;
    if (expired) {
      this.#queued.delete(command);
      this.#unlisted.delete(command);
      const message = `the client could not send the command within ${MAX_QUEUE_MILLIS} ms`;
      command.resolve({ type: "refused", code: "not_sequenced", retryable: true, message });
    }
    return expired;
  }

  #addPairListWaiter(waiter: Waiter<Pair[]>): void {
    if (this.#terminalError) {
      waiter.reject(this.#terminalError);
    } else {
      this.#pairListWaiters.push(waiter);
      this.#requestPairList();
    }
  }

  #requestPairList(): void {
    const due = performance.now() - this.#pairListMillis >= MIN_PAIR_LIST_INTERVAL_MILLIS;
    if (due && this.#loggedIn && this.#requestedWaiterCount === 0 && this.#pairListWaiters.length > 0) {
      this.#requestedWaiterCount = this.#pairListWaiters.length;
      this.#pairListMillis = performance.now();
      this.#socket.sendMessage({ type: "list_pairs" });
    }
  }

  #collectResumeCursors(): Record<string, number> {
    const unresolvedCursors = [...this.#unresolvedByRequestId.values()].map(({ fields }) => [fields.symbol, 0] as const);
    return Object.fromEntries([...unresolvedCursors, ...this.#cursors]);
  }

  #sendLogin(): void {
    this.#socket.sendMessage({
      type: "login",
      api_key: this.#options.apiKey,
      cancel_on_disconnect: this.#options.cancelOnDisconnect,
      cancel_grace_millis: this.#options.cancelGraceMillis,
      instance_id: this.#instanceId,
      attempt_number: ++this.#attemptNumber,
      ...(this.#generation > 0 && {
        previous_generation: this.#generation,
        first_unresolved_request_id: this.#firstUnresolvedId,
        unresolved_count: this.#unresolvedByRequestId.size,
        cursors: this.#collectResumeCursors(),
        cursor_timestamps: Object.fromEntries(this.#cursorTimestamps),
        complete_cursors: true,
      }),
    });
  }

  #onMessage(message: Message): void {
    if ("previous_sequence" in message && !this.#advanceCursor(message)) {
      return;
    }
    switch (message.type) {
      case "login_accepted":
        this.#onLoginAccepted(message);
        break;
      case "pairs":
        this.#onPairList(message.pairs);
        break;
      case "accepted":
      case "rejected":
      case "refused":
        this.#onResult(message);
        break;
      default:
        if ("previous_sequence" in message) {
          this.#emitOrHold(() => this.emit("report", message));
        }
    }
  }

  #advanceCursor(outcome: Outcome): boolean {
    const cursor = this.#cursors.get(outcome.symbol) ?? 0;
    if (outcome.previous_sequence !== cursor) {
      this.#socket.failOver(`broken chain: symbol=${outcome.symbol}, cursor=${cursor}, previous_sequence=${outcome.previous_sequence}`);
      return false;
    }
    this.#cursors.set(outcome.symbol, outcome.sequence);
    this.#cursorTimestamps.set(outcome.symbol, outcome.timestamp_nanos);
    // A result waits for the earlier reports of its own pair only.
    if (outcome.symbol === this.#unresolvedByRequestId.get(this.#firstUnresolvedId)?.fields.symbol) {
      this.#stalledMillis = 0;
    }
    return true;
  }

  #onResult(result: NumberedResult): void {
    const command = this.#unresolvedByRequestId.get(this.#firstUnresolvedId);
    if (command === undefined || result.request_id !== this.#firstUnresolvedId || result.generation !== this.#generation) {
      const message = `result out of order: request_id=${result.request_id}, expected_request_id=${this.#firstUnresolvedId}`;
      this.#socket.handleError({ code: "protocol_error", retryable: false, message });
      return;
    }
    this.#unresolvedByRequestId.delete(this.#firstUnresolvedId++);
    this.#stalledMillis = 0;
    command.resolve(result);
    this.#sendQueuedCommands();
  }

  #onLoginAccepted(login: LoginAccepted): void {
    for (const [symbol, sequence] of Object.entries(login.cursors)) {
      const timestampNanos = login.cursor_timestamps[symbol];
      if (!this.#cursors.has(symbol)) {
        this.#cursors.set(symbol, sequence);
        if (timestampNanos !== undefined) {
          this.#cursorTimestamps.set(symbol, timestampNanos);
        }
      }
    }
    this.#generation = login.generation;
    this.#maxUnresolvedCount = login.max_unresolved_count;
    this.#firstUnresolvedId = 1;
    this.#loggedIn = true;
    this.#requestPairList();
    this.#sendQueuedCommands();
    if (this.#heldEvents === undefined) {
      this.#socket.recordReady();
      this.emit("resume");
    }
  }

  #onTick(): void {
    [...this.#queued, ...this.#unlisted].forEach((command) => this.#refuseIfExpired(command));
    this.#requestPairList();
    this.#stalledMillis = this.#loggedIn && this.#unresolvedByRequestId.size > 0 ? this.#stalledMillis + TICK_MILLIS : 0;
    // A resume would wait for an unavailable pair, so the client keeps its login until a gateway confirms that its pairs can commit.
    const keepsOrders = this.#options.cancelOnDisconnect !== true || (this.#options.cancelGraceMillis ?? 0) > 0;
    const isStalled = (): boolean => this.#stalledMillis >= PROGRESS_TIMEOUT_MILLIS;
    if (keepsOrders && isStalled() && this.#stalledMillis % READINESS_INTERVAL_MILLIS === 0) {
      const cursors = this.#collectResumeCursors();
      const hasCheckedEveryPair = (): boolean => Object.keys(this.#collectResumeCursors()).every((symbol) => Object.hasOwn(cursors, symbol));
      this.#socket.moveToReadyServer(`no result for ${this.#stalledMillis} ms`, cursors, () => isStalled() && hasCheckedEveryPair());
    }
  }

  #onClosed(error: BeaconError): void {
    this.#terminalError = error;
    this.#loggedIn = false;
    [...this.#unresolvedByRequestId.values(), ...this.#queued, ...this.#pairListWaiters].forEach((waiter) => waiter.reject(error));
    if (error.code !== "closed") {
      this.#emitOrHold(() => this.emit("error", error));
    }
  }

  #emitOrHold(emitEvent: () => void): void {
    if (this.#heldEvents === undefined) {
      emitEvent();
    } else {
      this.#heldEvents.push(emitEvent);
    }
  }

  #releaseEvents(): void {
    const events = this.#heldEvents;
    this.#heldEvents = undefined;
    events?.forEach((emitEvent) => emitEvent());
  }
}

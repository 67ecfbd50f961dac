import type { Socket } from "node:net";
import WebSocket from "ws";
import { BeaconError, type ErrorFields } from "./messages.js";

export interface ConnectionOptions {
  /** The ws:// or wss:// addresses of equivalent servers, tried in order and cyclically. */
  urls: string[];
  /** The trusted CAs in PEM format. The default is those of Node.js. */
  ca?: string | Buffer;
  /** The time for a handshake, or for any data after a ping. The default is 1,000. */
  heartbeatTimeoutMillis?: number;
  /** The time until the first login or complete snapshot. The default is 30,000. */
  connectTimeoutMillis?: number;
  /** Receives every message except the login, which has the key. */
  traceMessage?: (direction: "sent" | "received", text: string) => void;
}

interface Owner<Message> {
  onOpen(): void;
  onMessage(message: Message): void;
  onConnectionLost(cause: string): void;
  onClosed(error: BeaconError): void;
  onTick?(): void;
}

export const TICK_MILLIS = 100;
const PING_INTERVAL_MILLIS = 500;
const MIN_RECONNECT_DELAY_MILLIS = 10;
const MAX_RECONNECT_DELAY_MILLIS = 500;

function terminateSocket(socket: WebSocket | undefined): void {
  socket?.removeAllListeners().on("error", () => undefined).terminate();
}

/** A connection to one of several servers. Timeouts count ticks, so that a blocked event loop does not make a server look silent. */
export class FailoverSocket<Message extends { type: string }> {
  /** Settles at the first call of recordReady or close. */
  readonly ready: Promise<void>;
  readonly #options: ConnectionOptions;
  readonly #owner: Owner<Message>;
  readonly #tickTimer: NodeJS.Timeout;
  readonly #connectTimer: NodeJS.Timeout;
  #reconnectTimer: NodeJS.Timeout | undefined;
  #settleReady: (error?: BeaconError) => void = () => undefined;
  #socket: WebSocket | undefined;
  #tcpSocket: Socket | undefined;
  #readByteCount = 0;
  #probeSocket: WebSocket | undefined;
  #probeCount = 0;
  #urlIndex = 0;
  #reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
  /** The time without any received byte. */
  #silentMillis = 0;
  /** The time without a complete message or a pong. */
  #messageAgeMillis = 0;
  #lastFailure = "no response";
  #closed = false;

  constructor(options: ConnectionOptions, owner: Owner<Message>) {
    if (options.urls.length === 0 || !options.urls.every((url) => /^wss?:[^#]*$/.test(url) && URL.canParse(url))) {
      throw new TypeError(`urls must list ws:// or wss:// addresses: urls=${options.urls.join()}`);
    }
    this.#options = options;
    this.#owner = owner;
    this.ready = new Promise((resolve, reject) => {
      this.#settleReady = (error): void => (error ? reject(error) : resolve());
    });
    this.#openSocket();
    this.#tickTimer = setInterval(() => this.#onTick(), TICK_MILLIS);
    this.#connectTimer = setTimeout(
      () => this.close(new BeaconError("connect_timeout", this.#lastFailure)),
      options.connectTimeoutMillis ?? 30_000,
    );
  }

  sendMessage(message: { type: string } & Record<string, unknown>): void {
    const text = JSON.stringify(message);
    this.#socket?.send(text);
    if (message.type !== "login") {
      this.#options.traceMessage?.("sent", text);
    }
  }

  recordReady(): void {
    this.#reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
    clearTimeout(this.#connectTimer);
    this.#settleReady();
  }

  /**
   * Sends readiness_check with cursors to the next server on a new connection, and moves there if it confirms while isMoveNeeded returns true.
   * A gateway of release 0.4.0 does not know that message, so its protocol_error counts as a confirmation.
   */
  moveToReadyServer(cause: string, cursors: Record<string, number>, isMoveNeeded: () => boolean): void {
    this.#discardProbe();
    const urlIndex = (this.#urlIndex + 1 + this.#probeCount++) % this.#options.urls.length;
    const probe = this.#createSocket(urlIndex)
      .on("open", () => probe.send(JSON.stringify({ type: "readiness_check", cursors })))
      .on("message", (data) => {
        this.#discardProbe();
        const answer = JSON.parse((data as Buffer).toString()) as Message & Partial<ErrorFields>;
        if ((answer.type === "readiness_check" || answer.code === "protocol_error") && isMoveNeeded()) {
          this.failOver(cause, urlIndex);
        }
      })
      .on("error", () => this.#discardProbe());
    this.#probeSocket = probe;
  }

  failOver(cause: string, nextUrlIndex = (this.#urlIndex + 1) % this.#options.urls.length): void {
    if (this.#socket === undefined) {
      return;
    }
    this.#discardSocket();
    this.#lastFailure = `${this.#options.urls[this.#urlIndex]}: ${cause}`;
    this.#urlIndex = nextUrlIndex;
    this.#probeCount = 0;
    this.#reconnectTimer = setTimeout(() => this.#openSocket(), (this.#reconnectDelayMillis * (1 + Math.random())) / 2);
    this.#reconnectDelayMillis = Math.min(2 * this.#reconnectDelayMillis, MAX_RECONNECT_DELAY_MILLIS);
    this.#owner.onConnectionLost(this.#lastFailure);
  }

  close(error = new BeaconError("closed", "the client is closed")): void {
    if (!this.#closed) {
      this.#closed = true;
      [this.#tickTimer, this.#connectTimer, this.#reconnectTimer].forEach(clearTimeout);
      this.#discardSocket();
      this.#settleReady(error);
      this.#owner.onClosed(error);
    }
  }

  #discardSocket(): void {
    terminateSocket(this.#socket);
    this.#socket = this.#tcpSocket = undefined;
    this.#discardProbe();
  }

  #discardProbe(): void {
    terminateSocket(this.#probeSocket);
    this.#probeSocket = undefined;
  }

  #createSocket(urlIndex: number): WebSocket {
    // With one message per iteration of the event loop, the continuation of an awaited result runs before the next report.
    const options = { ca: this.#options.ca, perMessageDeflate: false, allowSynchronousEvents: false };
    return new WebSocket(this.#options.urls[urlIndex] ?? "", options);
  }

  #restartTimeouts(): void {
    this.#silentMillis = this.#messageAgeMillis = 0;
    this.#readByteCount = this.#tcpSocket?.bytesRead ?? 0;
  }

  #openSocket(): void {
    this.#restartTimeouts();
    this.#socket = this.#createSocket(this.#urlIndex)
      .on("upgrade", (response) => (this.#tcpSocket = response.socket))
      .on("open", () => {
        this.#restartTimeouts();
        this.#owner.onOpen();
      })
      .on("pong", () => this.#restartTimeouts())
      .on("message", (data) => this.#onText((data as Buffer).toString()))
      .on("error", (error) => this.failOver(error.message))
      .on("close", () => this.failOver("the connection closed"));
  }

  #onText(text: string): void {
    this.#restartTimeouts();
    this.#options.traceMessage?.("received", text);
    const message = JSON.parse(text) as Message & ErrorFields;
    if (message.type === "disconnect") {
      this.handleError(message);
    } else {
      this.#owner.onMessage(message);
    }
  }

  /** Tries the next server after a retryable error, and closes after any other. */
  handleError(error: ErrorFields): void {
    if (error.retryable) {
      this.failOver(`${error.code}: ${error.message}`);
    } else {
      this.close(new BeaconError(error.code, error.message));
    }
  }

  #onTick(): void {
    const readByteCount = this.#tcpSocket?.bytesRead ?? this.#readByteCount;
    this.#silentMillis = readByteCount === this.#readByteCount ? this.#silentMillis + TICK_MILLIS : 0;
    this.#readByteCount = readByteCount;
    this.#messageAgeMillis += TICK_MILLIS;
    if (this.#silentMillis >= PING_INTERVAL_MILLIS + (this.#options.heartbeatTimeoutMillis ?? 1000)) {
      this.failOver(`no response for ${this.#silentMillis} ms`);
    } else if (this.#messageAgeMillis % PING_INTERVAL_MILLIS === 0 && this.#socket?.readyState === WebSocket.OPEN) {
      // Pings continue while a large message arrives, because the server disconnects a silent client.
      this.#socket.ping();
    }
    this.#owner.onTick?.();
  }
}

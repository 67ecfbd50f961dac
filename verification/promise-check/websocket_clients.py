"""The clients of docs/websocket.md and docs/market-data.md."""
import json

import protocol as p
import websocket_protocol
from client import Client, Trader
from connection import WebSocketConnection
from ticker_check import DEPTH


class WebSocketTrader(Trader):
    connection_class = WebSocketConnection

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.generation = self.request_id = 0
        self.cursors, self.replay_nanos = {}, None

    def start_connection(self):
        login = dict(type="login", cancel_on_disconnect=self.cancel_on_disconnect)
        if self.grace_millis:
            login.update(cancel_grace_millis=self.grace_millis)
        if self.generation:
            login.update(previous_generation=self.generation, cursors=self.cursors)
        if self.unresolved:
            login.update(first_unresolved_request_id=next(iter(self.unresolved)), unresolved_count=len(self.unresolved))
        self.replay_nanos = self.draw_replay_nanos()
        if self.replay_nanos:
            login = dict(type="login", replay_since_nanos=str(self.replay_nanos))
        self.connection.upgrade_protocol()
        self.connection.send_json(login, api_key=self.api_key)

    def send_command(self):
        command, _ = self.workload.create_command()
        pairs = [self.pairs[command.pair_id]]
        message = websocket_protocol.encode_command(self.request_id + 1, command, pairs[0])
        is_mass_request = command.entry_type in (p.MASS_CANCEL, p.LIST_ORDERS) and "client_order_id" not in message
        if is_mass_request and self.should_use_all_pairs():
            pairs = self.environment.all_pairs
            del message["symbol"]
            message["pair_count"] = len(pairs)
        for pair in pairs:
            self.request_id += 1
            self.cursors.setdefault(pair.symbol, 0)
            self.add_unresolved(self.request_id)
        self.connection.send_json(message)

    def handle_message(self, text):
        message = json.loads(text)
        if self.replay_nanos:
            if message["type"] == "login_accepted":
                raise ConnectionError("the replay is complete")
            return
        if "sequence" in message:
            self.cursors[message["symbol"]] = message["sequence"]
        if message.get("generation") == self.generation:
            self.resolve_command(message.get("request_id"))
        if message["type"] == "login_accepted":
            self.generation, self.request_id = message["generation"], 0
            self.cursors.update(message["cursors"])
            self.unresolved.clear()  # The checker reports any command that had no result by now.
            self.start_trading()


class MarketDataSubscriber(Client):
    """Follows the book and the trades of each pair. It resumes after most reconnects, and otherwise starts anew."""
    connection_class = WebSocketConnection

    def __init__(self, environment):
        super().__init__(environment)
        self.cursors = {}  # (symbol, channel): sequence. A book has none until its snapshot is complete.

    def start_connection(self):
        self.connection.upgrade_protocol()
        for key in ((pair.symbol, channel) for pair in self.pairs.values() for channel in ("book", "trades")):
            request = dict(type="subscribe", symbol=key[0], channel=key[1])
            if key in self.cursors and self.random.random() < 0.8:
                request["after_sequence"] = self.cursors[key]
            self.connection.send_json(request)

    def handle_message(self, text):
        message = json.loads(text)
        kind = message["type"]
        key = message.get("symbol"), message.get("channel", "trades" if kind == "trades" else "book")
        if kind == "refused":
            raise ConnectionError(f"the subscription {key} was refused")
        if kind == "subscribed" and not message["resumed"]:
            self.cursors.pop(key, None)
            if key[1] == "trades":
                self.cursors[key] = message["sequence"]
        elif message.get("last") or kind in ("update", "trades") and key in self.cursors:
            self.cursors[key] = message["sequence"]


class TickerSubscriber(Client):
    """Follows the ticker, the top levels, the candles and the auctions of each pair, and the ticker of all pairs."""
    connection_class = WebSocketConnection

    def start_connection(self) -> None:
        self.connection.upgrade_protocol()
        self.connection.send_json(dict(type="subscribe", channel="ticker"))
        for pair in self.pairs.values():
            for fields in (dict(channel="ticker"), dict(channel="book", depth=DEPTH), dict(channel="candles", interval="1m"),
                           dict(channel="auction")):
                self.connection.send_json(dict(fields, type="subscribe", symbol=pair.symbol))

    def handle_message(self, text: bytes) -> None:
        if json.loads(text)["type"] == "refused":
            raise ConnectionError("a subscription was refused")

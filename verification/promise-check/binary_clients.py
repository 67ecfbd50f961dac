"""The clients of docs/binary-protocol.md."""
import math
import os
import struct
import time

import protocol as p
from client import Client, Environment, Trader
from connection import BinaryConnection
from text_identifiers import encode_texts
from workload import MID_PRICE

MAX_QUOTE_AMOUNT = 200 * MID_PRICE


def encode_login(cancel_on_disconnect, generation, unresolved, cursors, complete_cursors=False, grace_millis=0):
    block = struct.pack("<Biqi", cancel_on_disconnect, generation, next(iter(unresolved), 0), len(unresolved))
    if grace_millis:
        block += struct.pack("<iiBBi", 0, 0, complete_cursors, False, grace_millis)
    elif complete_cursors:
        block += struct.pack("<iiB", 0, 0, True)
    return p.encode_frame(p.LOGIN, block, p.encode_group(12, [struct.pack("<iq", *cursor) for cursor in cursors.items()]))


def fetch_pairs(address, tls_context, api_key):
    with open(os.devnull, "wb") as recording:
        connection = BinaryConnection(address[0], address[1] + BinaryConnection.PORT_OFFSET, tls_context, recording)
        with connection.socket:
            connection.send_frame(encode_login(False, 0, (), {}), api_key)
            connection.send_frame(p.encode_frame(p.LIST_PAIRS))
            while True:
                for template_id, _, rest in map(p.split_frame, connection.receive_messages(0.1)):
                    if template_id == p.PAIR_LIST:
                        return p.decode_pairs(rest)


class BinaryTrader(Trader):
    connection_class = BinaryConnection

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.generation = self.next_request_sequence = 0
        self.cursors, self.replay_nanos = {}, None
        # Otherwise a resume omits the pairs without a received outcome, and the gateway has to find their commands.
        self.complete_cursors = self.random.random() < 0.5
        self.workload.text_fraction = self.options.text_fraction

    def start_connection(self):
        self.replay_nanos = self.draw_replay_nanos()
        if self.replay_nanos:
            self.connection.send_frame(p.encode_frame(p.REPLAY_SINCE, struct.pack("<q", self.replay_nanos)))
            login = encode_login(False, 0, (), {})
        else:
            login = encode_login(self.cancel_on_disconnect, self.generation, self.unresolved, self.cursors, self.complete_cursors,
                                 self.grace_millis)
        self.connection.send_frame(login, self.api_key)

    def create_command(self) -> p.Command:
        command, _ = self.workload.create_command()
        if (command.fields.get("order_type"), command.fields.get("side")) == (p.MARKET, p.BUY) and self.random.random() < 0.5:
            command.fields.update(order_type=p.QUOTE_MARKET, related_id=self.random.randrange(MAX_QUOTE_AMOUNT))
        return command

    def handle_ack(self, pair_id: int, ack: p.Outcome) -> None:
        self.resolve_command(ack.request_sequence)

    def send_command(self):
        command = self.create_command()
        request_sequence = self.next_request_sequence
        self.next_request_sequence += 1
        if self.complete_cursors:
            self.cursors.setdefault(command.pair_id, 0)
        self.add_unresolved(request_sequence)
        self.connection.send_frame(p.encode_command(request_sequence, *encode_texts(command, self.workload.draw_texts(command))))

    def handle_message(self, message):
        template_id, block, rest = p.split_frame(message)
        if self.replay_nanos:
            if template_id == p.LOGIN_ACCEPTED:
                raise ConnectionError("the replay is complete")
        elif template_id == p.EXECUTION_REPORT:
            pair_id, outcome = p.EMITTER.unpack_from(block)[0], p.decode_outcome(block, p.EMITTER.size)
            self.cursors[pair_id] = outcome.sequence
            if outcome.outcome_type in p.ACK_TYPES:
                self.handle_ack(pair_id, outcome)
        elif template_id == p.REFUSAL:
            self.resolve_command(struct.unpack_from("<q", block)[0])
        elif template_id == p.LOGIN_ACCEPTED:
            self.generation, self.next_request_sequence = struct.unpack_from("<iq", block, 8)
            self.cursors.update(p.decode_cursors(rest))
            self.unresolved.clear()  # The checker reports any command that had no result by now.
            self.start_trading()


class StreamEndMarker(Client):
    """Sequences a ListOrders on each pair. Its ack, in `end_sequences`, follows every outcome that was delivered before."""
    connection_class = BinaryConnection
    BATCH_SIZE = 200

    def __init__(self, environment: Environment, api_key: str) -> None:
        super().__init__(environment)
        self.api_key, self.end_sequences = api_key, dict.fromkeys(self.pairs, math.inf)
        self.next_request_sequence = self.unresolved_count = 0

    def start_connection(self) -> None:
        self.connection.send_frame(encode_login(False, 0, (), {}), self.api_key)

    def handle_message(self, message: bytes) -> None:
        template_id, block, _ = p.split_frame(message)
        if template_id == p.LOGIN_ACCEPTED:
            self.next_request_sequence = struct.unpack_from("<q", block, 12)[0]
            self.send_batch()
        elif template_id in (p.EXECUTION_REPORT, p.REFUSAL):
            if template_id == p.EXECUTION_REPORT:
                self.end_sequences[p.EMITTER.unpack_from(block)[0]] = p.decode_outcome(block, p.EMITTER.size).sequence
            self.unresolved_count -= 1
            if not self.unresolved_count:
                self.send_batch()

    def send_batch(self) -> None:
        pair_ids = [pair_id for pair_id, sequence in self.end_sequences.items() if sequence == math.inf][:self.BATCH_SIZE]
        if not pair_ids:
            self.environment.end.set()
        self.unresolved_count = len(pair_ids)
        for pair_id in pair_ids:
            command = p.Command(pair_id, p.LIST_ORDERS, dict(client_order_id=1))
            self.connection.send_frame(p.encode_command(self.next_request_sequence, command))
            self.next_request_sequence += 1


class StreamSubscriber(Client):
    """Reads each pair's outcomes from sequence 1 until `end_sequences`, and continues at its cursor after a failure."""
    connection_class = BinaryConnection

    def __init__(self, environment: Environment, api_key: str, end_sequences: dict[int, float]) -> None:
        super().__init__(environment)
        self.api_key, self.cursors = api_key, dict.fromkeys(self.pairs, 0)
        self.cursor_timestamps: dict[int, int] = {}  # After a restore, a feed refuses a cursor without one.
        self.remaining_end_sequences = dict(end_sequences)

    def draw_connection_seconds(self):
        return math.inf  # Without a fault, each feed keeps its own subscriber.

    def start_connection(self):
        self.connection.send_frame(p.encode_frame(p.FEED_LOGIN), self.api_key)
        for pair_id, sequence in self.cursors.items():
            block = struct.pack("<iqq", pair_id, sequence + 1, self.cursor_timestamps.get(pair_id, 0))
            self.connection.send_frame(p.encode_frame(p.SUBSCRIBE_OUTCOMES, block))

    def handle_message(self, message):
        template_id, block, rest = p.split_frame(message)
        if template_id == p.STREAM_OUTCOMES and (outcomes := p.decode_group(rest)):
            pair_id = p.EMITTER.unpack_from(block)[0]
            outcome = p.decode_outcome(outcomes[-1])
            self.cursors[pair_id], self.cursor_timestamps[pair_id] = outcome.sequence, outcome.timestamp_nanos
            if self.cursors[pair_id] >= self.remaining_end_sequences.get(pair_id, math.inf):
                del self.remaining_end_sequences[pair_id]
                if not self.remaining_end_sequences:
                    self.environment.end.set()


class DropCopySubscriber(Client):
    """Reads its account's outcomes from sequence 1. It continues after most reconnects, and otherwise starts at a time."""
    connection_class = BinaryConnection
    RESTART_FRACTION, MAX_AGE_SECONDS = 0.3, 5

    def __init__(self, environment, api_key):
        super().__init__(environment)
        self.api_key, self.next_sequences = api_key, dict.fromkeys(self.pairs, 1)
        self.start_times, self.is_subscribed = {}, False

    def start_connection(self):
        for pair_id, sequence in self.next_sequences.items():
            if sequence > 1 and self.random.random() < self.RESTART_FRACTION:
                self.next_sequences[pair_id] = 0
                self.start_times[pair_id] = time.monotonic() - self.random.uniform(0, self.MAX_AGE_SECONDS)
        self.is_subscribed = False
        self.connection.send_frame(p.encode_frame(p.FEED_LOGIN), self.api_key)
        self.send_heartbeat()  # ageMillis is relative to the response.

    def subscribe_to_pairs(self):
        self.is_subscribed = True
        for pair_id, sequence in self.next_sequences.items():
            age_millis = 0 if sequence else math.ceil((time.monotonic() - self.start_times[pair_id]) * 1000)
            self.connection.send_frame(p.encode_frame(p.SUBSCRIBE_DROP_COPY, struct.pack("<iqi", pair_id, sequence, age_millis)))

    def handle_message(self, message):
        template_id, block, rest = p.split_frame(message)
        if template_id == p.HEARTBEAT and not self.is_subscribed:
            self.subscribe_to_pairs()
        elif template_id == p.DROP_COPY_POSITION:
            pair_id, sequence = struct.unpack_from("<iq", block)
            self.next_sequences[pair_id] = sequence
        elif template_id == p.STREAM_OUTCOMES and (outcomes := p.decode_group(rest)):
            self.next_sequences[p.EMITTER.unpack_from(block)[0]] = p.decode_outcome(outcomes[-1]).sequence + 1

#!/usr/bin/env python3
"""Runs trading sessions and feed subscribers, and records every frame that they send and receive."""
import argparse
import multiprocessing
import random
import select
import socket
import struct
import time
from collections import deque
from pathlib import Path

import protocol as p

SILENCE_TIMEOUT_SECONDS = 3
MAX_UNRESOLVED_COUNT = 2000


class Connection:
    """One TCP connection. It records a frame before it sends it, and omits API keys from the recording."""

    def __init__(self, address, recording):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=1)
        self.socket.settimeout(SILENCE_TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.recording, self.buffer = recording, b""
        self.send_time = self.receive_time = time.monotonic()
        write_record(recording, p.EVENT, f"connected {address}".encode())

    def send_frame(self, frame, api_key=None):
        write_record(self.recording, p.SENT, frame)
        if api_key:
            frame += p.encode_string(api_key)
        self.socket.sendall(struct.pack("<I", len(frame)) + frame)
        self.send_time = time.monotonic()

    def receive_frames(self, timeout_seconds):
        if time.monotonic() - self.send_time > 1:
            self.send_frame(p.encode_frame(p.HEARTBEAT))
        if not select.select([self.socket], [], [], timeout_seconds)[0]:
            if time.monotonic() - self.receive_time > SILENCE_TIMEOUT_SECONDS:
                raise TimeoutError(f"nothing received for {SILENCE_TIMEOUT_SECONDS} s")
            return
        data = self.socket.recv(1 << 20)
        if not data:
            raise ConnectionError("the server closed the connection")
        self.receive_time = time.monotonic()
        data, offset = self.buffer + data, 0
        while len(data) >= offset + 4:
            end = offset + 4 + struct.unpack_from("<I", data, offset)[0]
            if len(data) < end:
                break
            write_record(self.recording, p.RECEIVED, data[offset + 4:end])
            yield p.split_frame(data[offset + 4:end])
            offset = end
        self.buffer = data[offset:]


def write_record(recording, direction, payload):
    recording.write(p.RECORD_HEADER.pack(direction, time.time(), len(payload)) + payload)


class Session:
    """Sends random commands until load_end is set, and resumes after every failure of its connection."""

    def __init__(self, api_key, pair_ids, cancel_on_disconnect, commands_per_second, seed, load_end):
        self.api_key, self.pair_ids, self.cancel_on_disconnect = api_key, pair_ids, cancel_on_disconnect
        self.commands_per_second, self.load_end = commands_per_second, load_end
        self.random = random.Random(seed)
        self.generation = self.next_request_sequence = 0
        self.unresolved = deque()
        self.cursors = {}
        self.client_order_ids = {pair_id: deque([1], maxlen=200) for pair_id in pair_ids}

    def create_command(self):
        draw = self.random
        pair_id, side, kind = draw.choice(self.pair_ids), draw.choice((p.BUY, p.SELL)), draw.random()
        price = 1_000_000 + draw.randint(-8, 20) * (-1 if side == p.BUY else 1)
        quantity, new_id = draw.randint(0, 200), draw.getrandbits(62)
        known_ids = self.client_order_ids[pair_id]
        known_id = known_ids[-min(len(known_ids), 1 + int(draw.expovariate(0.1)))]
        if kind < 0.6:
            order_type = draw.choices(range(1, 6), (70, 8, 6, 13, 3))[0]
            known_ids.append(known_id if draw.random() < 0.02 else new_id)
            values = 10, side, order_type, draw.randrange(3), known_ids[-1], 0 if order_type == p.MARKET else price, quantity
        elif kind < 0.8:
            values = 11, known_id
        elif kind < 0.98:
            values = 12, known_id, draw.choice((0, new_id)), price, quantity
        elif kind < 0.985:
            values = 13, draw.randrange(3)
        else:
            values = 14, 0 if draw.random() < 0.1 else known_id
        self.cursors.setdefault(pair_id, 0)
        self.unresolved.append(self.next_request_sequence)
        self.next_request_sequence += 1
        return p.encode_command(values[0], self.unresolved[-1], pair_id, *values[1:])

    def resolve_command(self, request_sequence):
        if self.unresolved and self.unresolved[0] == request_sequence:
            self.unresolved.popleft()

    def use_connection(self, connection, recording_end):
        first_unresolved = self.unresolved[0] if self.unresolved else 0
        block = struct.pack("<Biqi", self.cancel_on_disconnect, self.generation, first_unresolved, len(self.unresolved))
        cursors = p.encode_group(12, [struct.pack("<iq", *cursor) for cursor in self.cursors.items()])
        connection.send_frame(p.encode_frame(p.LOGIN, block, cursors), self.api_key)
        next_send_time = None
        while not recording_end.is_set():
            for template_id, block, rest in connection.receive_frames(0.002):
                if template_id == p.EXECUTION_REPORT:
                    outcome = p.decode_outcome(block, p.EMITTER.size)
                    self.cursors[p.EMITTER.unpack_from(block)[0]] = outcome.sequence
                    if outcome.outcome_type in (p.ACCEPTED, p.REJECTED):
                        self.resolve_command(outcome.request_sequence)
                elif template_id == p.REFUSAL:
                    self.resolve_command(struct.unpack_from("<q", block)[0])
                elif template_id == p.LOGIN_ACCEPTED:
                    self.generation, self.next_request_sequence = struct.unpack_from("<iq", block, 8)
                    self.cursors.update(struct.unpack_from("<iq", cursor) for cursor in p.decode_group(rest))
                    self.unresolved.clear()  # The checker reports any command that had no result by now.
                    next_send_time = time.monotonic()
            while next_send_time and next_send_time < time.monotonic() and not self.load_end.is_set():
                next_send_time += self.random.expovariate(self.commands_per_second)
                if len(self.unresolved) < MAX_UNRESOLVED_COUNT:
                    connection.send_frame(self.create_command())


class Subscriber:
    """Reads each pair's outcomes from sequence 1, and continues at its cursor after a failure."""

    def __init__(self, api_key, pair_ids):
        self.api_key, self.cursors = api_key, dict.fromkeys(pair_ids, 0)

    def use_connection(self, connection, recording_end):
        connection.send_frame(p.encode_frame(p.FEED_LOGIN), self.api_key)
        for pair_id, sequence in self.cursors.items():
            connection.send_frame(p.encode_frame(p.SUBSCRIBE_OUTCOMES, struct.pack("<iq", pair_id, sequence + 1)))
        while not recording_end.is_set():
            for template_id, block, rest in connection.receive_frames(0.05):
                if template_id == p.STREAM_OUTCOMES and (outcomes := p.decode_group(rest)):
                    self.cursors[p.EMITTER.unpack_from(block)[0]] = p.decode_outcome(outcomes[-1]).sequence


def run_client(client, addresses, address_index, path, recording_end):
    with open(path, "xb") as recording:
        while not recording_end.is_set():
            try:
                connection = Connection(addresses[address_index % len(addresses)], recording)
                with connection.socket:
                    client.use_connection(connection, recording_end)
            except OSError as error:
                write_record(recording, p.EVENT, f"failed: {error}".encode())
                address_index += 1
                time.sleep(0.1)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", nargs="*", default=[], metavar="HOST:PORT")
    parser.add_argument("--feeds", nargs="+", required=True, metavar="HOST:PORT")
    parser.add_argument("--key-file", type=Path, help="one unused API key per line; each is one session")
    parser.add_argument("--feed-key-file", type=Path, required=True, help="a privileged API key")
    parser.add_argument("--pairs", nargs="+", type=int, required=True, help="every session also trades the first")
    parser.add_argument("--commands-per-second", type=float, default=100, help="per session")
    parser.add_argument("--duration-seconds", type=float, default=30)
    parser.add_argument("--stop-file", type=Path, help="the load ends early once this file exists")
    parser.add_argument("--drain-seconds", type=float, default=5)
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    print(f"seed={arguments.seed}", flush=True)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    load_end, sessions_end, subscribers_end = (multiprocessing.Event() for _ in range(3))
    processes = []

    def start_client(name, client, addresses, index, recording_end):
        path = arguments.output_directory / f"{name}-{index}.rec"
        processes.append(multiprocessing.Process(target=run_client, args=(client, addresses, index, path, recording_end)))
        processes[-1].start()

    pair_ids = arguments.pairs
    for index, api_key in enumerate(arguments.key_file.read_text().split() if arguments.key_file else []):
        session_pair_ids = sorted({pair_ids[0], pair_ids[index % len(pair_ids)]})
        session = Session(api_key, session_pair_ids, index % 3 == 2, arguments.commands_per_second,
                          arguments.seed + index, load_end)
        start_client("session", session, arguments.gateways, index, sessions_end)
    for index in range(len(arguments.feeds)):
        subscriber = Subscriber(arguments.feed_key_file.read_text().strip(), pair_ids)
        start_client("subscriber", subscriber, arguments.feeds, index, subscribers_end)
    deadline = time.monotonic() + arguments.duration_seconds
    while time.monotonic() < deadline and not (arguments.stop_file and arguments.stop_file.exists()):
        time.sleep(0.1)
    load_end.set()
    time.sleep(arguments.drain_seconds)
    (arguments.output_directory / "end-time").write_text(str(time.time()))
    sessions_end.set()
    time.sleep(1)
    subscribers_end.set()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    raise SystemExit(main())

#!/usr/bin/env python3
"""Subscribes many plaintext connections to one pair's ticker and top 20 levels, and prints the messages' rate and age.

An age is the time since the timestamp of the message's last command, so this machine needs the clock of the pair's owner.
"""

import argparse
import base64
import collections
import json
import multiprocessing
import os
import re
import select
import socket
import time

WARMUP_SECONDS = 8
MAX_ATTEMPT_COUNT = 60
TIMESTAMP_PATTERN = re.compile(rb'"timestamp_nanos":"(\d+)","(bids?)"')


def open_connection(host: str, port: int) -> socket.socket:
    connection = socket.create_connection((host, port), timeout=30)
    key = base64.b64encode(os.urandom(16)).decode()
    connection.sendall(
        f"GET / HTTP/1.1\r\nHost: {host}:{port}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
    )
    response = connection.recv(4096)
    if not response.startswith(b"HTTP/1.1 101"):
        raise ConnectionError(f"the handshake failed: response={response!r}")
    return connection


def send_subscriptions(connection: socket.socket, symbol: str) -> None:
    for fields in ('"channel":"ticker"', '"channel":"book","depth":20'):
        payload = f'{{"type":"subscribe","symbol":{json.dumps(symbol)},{fields}}}'.encode()
        connection.sendall(bytes([0x81, 0x80 | len(payload), 0, 0, 0, 0]) + payload)
    connection.setblocking(False)


def wait_for_book(host: str, port: int, symbol: str) -> None:
    """Subscribes until the feed has loaded the book, which it then keeps for book_expiry_seconds."""
    for _ in range(MAX_ATTEMPT_COUNT):
        with open_connection(host, port) as connection:
            send_subscriptions(connection, symbol)
            time.sleep(1)
            connection.settimeout(30)
            if b'"type":"depth"' in connection.recv(1 << 16):
                return
    raise TimeoutError(f"the feed sent no levels: symbol={symbol}, attempt_count={MAX_ATTEMPT_COUNT}")


def count_ages(arguments: argparse.Namespace) -> collections.Counter[int]:
    """Returns the number of messages for each age on arrival, in milliseconds."""
    poller = select.epoll()
    connections = {}
    for _ in range(arguments.subscribers // arguments.processes):
        connection = open_connection(arguments.host, arguments.port)
        connections[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)
    # The feed closes a subscriber that reads nothing for timeout_seconds, so none subscribes during the handshakes.
    for connection in connections.values():
        send_subscriptions(connection, arguments.symbol)
    unparsed_input = dict.fromkeys(connections, b"")
    counts_by_age: collections.Counter[int] = collections.Counter()
    start_nanos = time.time_ns() + WARMUP_SECONDS * 10**9
    while time.time_ns() < start_nanos + arguments.seconds * 10**9:
        for descriptor, _ in poller.poll(0.1):
            received = connections[descriptor].recv(1 << 16)
            if not received or b'"retryable"' in received:
                raise ConnectionError(f"a subscription ended: input={received[-300:]!r}")
            now_nanos = time.time_ns()
            data = unparsed_input[descriptor] + received
            end_index = 0
            for match in TIMESTAMP_PATTERN.finditer(data):
                end_index = match.end()
                if now_nanos >= start_nanos:
                    counts_by_age[(now_nanos - int(match[1])) // 10**6] += 1
            unparsed_input[descriptor] = data[end_index:][-64:]
    return counts_by_age


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("symbol")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--subscribers", type=int, default=10_000)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=15)
    arguments = parser.parse_args()
    wait_for_book(arguments.host, arguments.port, arguments.symbol)
    with multiprocessing.Pool(arguments.processes) as pool:
        results = pool.map(count_ages, [arguments] * arguments.processes, chunksize=1)
    ages = sorted(age for counts_by_age in results for age in counts_by_age.elements())
    if not ages:
        raise SystemExit("no message with a bid arrived; the pair must be trading")
    print(
        f"messages_per_second={len(ages) // arguments.seconds} p50_millis={ages[len(ages) // 2]}"
        f" p99_millis={ages[len(ages) * 99 // 100]} max_millis={ages[-1]}"
    )


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs traders on all three protocols, outcome subscribers and market data subscribers, and records their messages."""
import argparse
import multiprocessing
import random
import ssl
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from binary_clients import BinaryTrader, DropCopySubscriber, StreamEndMarker, StreamSubscriber, fetch_pairs
from client import Environment, TraderOptions
from disabled_accounts import disable_account_temporarily
from fix_client import FixTrader
from funds_workload import FundsIssuer
from migrate import create_admin_client
from recording import Manifest, SessionDescription, select_traded_pairs, write_end_sequences, write_manifest
from revocation import MAX_NORMAL_LAG_SECONDS, Revocation, revoke_key
from websocket_clients import MarketDataSubscriber, TickerSubscriber, WebSocketTrader

TRADER_CLASSES = dict(binary=BinaryTrader, websocket=WebSocketTrader, fix=FixTrader)
# The subscribers outlast the traders, to receive the last cancellations on disconnect.
SUBSCRIBER_DRAIN_SECONDS = 3
# A revoked key cannot resume, so the checker exempts its session's last stall, up to this length plus one absence.
MAX_EXEMPT_STALL_SECONDS = 45
GRACE_MILLIS = 1500
PROCESS_CONTEXT = multiprocessing.get_context("fork")


def parse_address(text):
    host, port = text.rsplit(":", 1)
    return host, int(port)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--gateways", "--feeds"):
        parser.add_argument(name, nargs="+", required=True, type=parse_address, metavar="HOST:PORT",
                            help="the members' first ports")
    parser.add_argument("--ca-file", type=Path, help="turns TLS on")
    parser.add_argument("--key-file", type=Path, help="one unused API key per line; without it only outcomes are recorded")
    parser.add_argument("--feed-key-file", type=Path, required=True, help="a privileged API key")
    parser.add_argument("--drop-copy-key-file", type=Path, help="one read-only API key per line, each of another account")
    parser.add_argument("--transfer-key-file", type=Path, help="one API key per issuer of funds; needs --funds-pairs")
    parser.add_argument("--funds-pairs", nargs="+", type=int, help="the pairs on which the issuers fund the traders")
    parser.add_argument("--disabled-account-count", type=int, default=0,
                        help="disables and enables the accounts of this many of the first keys; needs the same as a revocation")
    parser.add_argument("--revoked-key-count", type=int, default=0,
                        help="revokes this many of the last keys, one at a time; needs --admin-urls and --token-file")
    parser.add_argument("--stalled-revoked-key-count", type=int, default=0,
                        help="revokes this many keys before those, each during a stall if one occurs in its interval")
    parser.add_argument("--revocation-interval-seconds", type=float, default=15, help="also between two disabled accounts")
    parser.add_argument("--admin-urls", nargs="+", metavar="URL")
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--protocols", nargs="+", choices=TRADER_CLASSES, default=list(TRADER_CLASSES))
    parser.add_argument("--commands-per-second", type=float, default=100, help="per session")
    parser.add_argument("--max-flood-count", type=int, default=0,
                        help="about every 30 s, a session sends up to this many commands and stops reading")
    parser.add_argument("--max-absence-seconds", type=float, default=0,
                        help="how long a session without cancel-on-disconnect may stay disconnected")
    parser.add_argument("--frequent-deadlines", action="store_true",
                        help="more sessions have a grace period, reconnect often and abandon logins, and timeouts are frequent")
    parser.add_argument("--text-fraction", type=float, default=0,
                        help="the share of the binary sessions' identifiers that are text; needs feature level 4")
    parser.add_argument("--duration-seconds", type=float, default=30)
    parser.add_argument("--stop-file", type=Path, help="the load ends early once this file exists")
    parser.add_argument("--until-complete", "--until-idle", action="store_true",
                        help="mark the end of each stream with a ListOrders, and end once every subscriber has reached it")
    parser.add_argument("--drain-seconds", type=float, default=5)
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))
    parser.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_args()


class Recorder:
    def __init__(self, arguments):
        self.arguments, self.random, self.processes = arguments, random.Random(arguments.seed), []
        self.load_end, self.traders_end = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()
        self.tls_context = ssl.create_default_context(cafile=arguments.ca_file) if arguments.ca_file else None
        self.traders, self.subscriber_ends = [], [PROCESS_CONTEXT.Event() for _ in arguments.feeds]
        self.trader_options = TraderOptions(*(getattr(arguments, name) for name in TraderOptions._fields))
        self.feed_key = arguments.feed_key_file.read_text().strip()
        self.pairs = fetch_pairs(arguments.gateways[0], self.tls_context, self.feed_key)
        self.traded_pairs = select_traded_pairs(self.pairs)

    def create_environment(self, addresses, pairs, end):
        return Environment(addresses, self.tls_context, pairs, self.pairs, random.Random(self.random.getrandbits(64)),
                           self.load_end, end)

    def start_client(self, name, client, address_index):
        path = self.arguments.output_directory / f"{name}.rec"
        self.processes.append(PROCESS_CONTEXT.Process(target=client.record_history, args=(path, address_index), daemon=True))
        self.processes[-1].start()

    def start_trader(self, index, api_key):
        """Protocols alternate, and every third round of them has cancel-on-disconnect. Everyone trades the first pair."""
        round_index, protocol_index = divmod(index, len(self.arguments.protocols))
        protocol, (session_id, account_id) = self.arguments.protocols[protocol_index], map(int, api_key.split(".")[1:3])
        session = SessionDescription(f"{protocol}-{index}", protocol, session_id, account_id, round_index % 3 == 1)
        if round_index % 6 == 2 or self.arguments.frequent_deadlines and round_index % 3:
            session = session._replace(cancel_on_disconnect=True, grace_millis=GRACE_MILLIS)
        pairs = sorted({self.pairs[0], self.traded_pairs[index % len(self.traded_pairs)]})
        environment = self.create_environment(self.arguments.gateways, pairs, self.traders_end)
        trader = TRADER_CLASSES[protocol](environment, api_key, session.cancel_on_disconnect, self.trader_options,
                                          session.grace_millis)
        self.traders.append(trader)
        self.start_client(session.name, trader, index)
        return session

    def start_issuers(self, trader_sessions: list[SessionDescription]) -> list[SessionDescription]:
        key_file, sessions = self.arguments.transfer_key_file, []
        account_ids = sorted({session.account_id for session in trader_sessions})
        for index, api_key in enumerate(key_file.read_text().split() if key_file else []):
            pairs = [pair for pair in self.pairs if pair.pair_id in self.arguments.funds_pairs]
            environment = self.create_environment(self.arguments.gateways, pairs, self.traders_end)
            sessions.append(SessionDescription(f"issuer-{index}", "binary", *map(int, api_key.split(".")[1:3]), False))
            self.start_client(sessions[-1].name, FundsIssuer(environment, api_key, self.trader_options, account_ids), index)
        return sessions

    def mark_stream_ends(self) -> dict[int, float]:
        """A pair that has not answered within --duration-seconds gets an infinite end sequence."""
        end = threading.Event()
        marker = StreamEndMarker(self.create_environment(self.arguments.gateways, self.pairs, end), self.feed_key)
        timer = threading.Timer(self.arguments.duration_seconds, end.set)
        timer.start()
        try:
            marker.record_history(self.arguments.output_directory / "end-marker.rec", 0)
        finally:
            timer.cancel()
        write_end_sequences(self.arguments.output_directory, marker.end_sequences)
        return marker.end_sequences

    def start_subscribers(self):
        end_sequences = self.mark_stream_ends() if self.arguments.until_complete else {}
        for index, end in enumerate(self.subscriber_ends):
            environment = self.create_environment(self.arguments.feeds, self.pairs, end)
            self.start_client(f"subscriber-{index}", StreamSubscriber(environment, self.feed_key, end_sequences), index)
            if self.arguments.key_file:
                for name, subscriber_class in (("market-data", MarketDataSubscriber), ("ticker", TickerSubscriber)):
                    environment = self.create_environment(self.arguments.feeds, self.traded_pairs, self.traders_end)
                    self.start_client(f"{name}-{index}", subscriber_class(environment), index)
        key_file = self.arguments.drop_copy_key_file
        for index, api_key in enumerate(key_file.read_text().split() if key_file else []):
            environment = self.create_environment(self.arguments.feeds, self.traded_pairs, self.traders_end)
            self.start_client(f"drop-copy-{api_key.split('.')[2]}", DropCopySubscriber(environment, api_key), index)

    def iterate_at_intervals(self, elements):
        start_time = time.monotonic()
        for count, element in enumerate(elements, 1):
            if self.load_end.wait(max(0, start_time + count * self.arguments.revocation_interval_seconds - time.monotonic())):
                return
            yield element

    def get_lag_seconds(self, index: int) -> float:
        return time.time() - self.traders[index].resolved_send_time.value

    def revoke_responsive_keys(self, sessions: list[SessionDescription]) -> dict[int, Revocation]:
        """Revokes each key while its session gets results, so that no stall is exempt. Returns the revocations by sessionId."""
        revocations = {}
        for index in self.iterate_at_intervals(range(len(sessions) - self.arguments.revoked_key_count, len(sessions))):
            while self.get_lag_seconds(index) > MAX_NORMAL_LAG_SECONDS:
                if self.load_end.wait(0.1):
                    return revocations
            session_id = sessions[index].session_id
            revocations[session_id] = revoke_key(create_admin_client(self.arguments), session_id, 0)
        return revocations

    def revoke_stalled_keys(self, sessions: list[SessionDescription]) -> dict[int, Revocation]:
        """Revokes one key per interval: as soon as its session stalls, and otherwise at the end of the interval."""
        revocations, end_index = {}, len(sessions) - self.arguments.revoked_key_count
        max_lag_seconds = MAX_EXEMPT_STALL_SECONDS + self.arguments.max_absence_seconds
        for index in self.iterate_at_intervals(range(end_index - self.arguments.stalled_revoked_key_count, end_index)):
            deadline = time.monotonic() + self.arguments.revocation_interval_seconds
            while self.get_lag_seconds(index) <= MAX_NORMAL_LAG_SECONDS and time.monotonic() < deadline:
                if self.load_end.wait(0.1):
                    break
            session_id, lag_seconds = sessions[index].session_id, min(self.get_lag_seconds(index), max_lag_seconds)
            revocations[session_id] = revoke_key(create_admin_client(self.arguments), session_id, lag_seconds)
        return revocations

    def disable_accounts(self, sessions):
        """Returns the list of DisabledInterval by accountId."""
        intervals = defaultdict(list)
        for session in self.iterate_at_intervals(sessions[:self.arguments.disabled_account_count]):
            admin = create_admin_client(self.arguments)
            intervals[session.account_id].append(disable_account_temporarily(admin, session.account_id))
        return intervals

    def wait_for_load_end(self):
        arguments, start_time = self.arguments, time.time()
        while time.time() < start_time + arguments.duration_seconds:
            if arguments.stop_file and arguments.stop_file.exists() or all(end.is_set() for end in self.subscriber_ends):
                return
            time.sleep(0.1)

    def record_clients(self):
        """Returns whether every client ended normally."""
        arguments = self.arguments
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        api_keys = arguments.key_file.read_text().split() if arguments.key_file else []
        sessions = [self.start_trader(index, api_key) for index, api_key in enumerate(api_keys)]
        issuer_sessions = self.start_issuers(sessions)
        self.start_subscribers()
        with ThreadPoolExecutor() as executor:
            responsive_revocations = executor.submit(self.revoke_responsive_keys, sessions)
            stalled_revocations = executor.submit(self.revoke_stalled_keys, sessions)
            disabled_intervals = executor.submit(self.disable_accounts, sessions)
            try:
                self.wait_for_load_end()
            finally:
                self.load_end.set()
        revocations = responsive_revocations.result() | stalled_revocations.result()
        sessions = [session._replace(revocation=revocations.get(session.session_id),
                                     disabled_intervals=disabled_intervals.result()[session.account_id]) for session in sessions]
        time.sleep(arguments.drain_seconds if sessions else 0)
        write_manifest(arguments.output_directory, Manifest(self.pairs, sessions + issuer_sessions, time.time()))
        self.traders_end.set()
        time.sleep(SUBSCRIBER_DRAIN_SECONDS)
        for end in self.subscriber_ends:
            end.set()
        for process in self.processes:
            process.join()
        return not any(process.exitcode for process in self.processes)


def main():
    arguments = parse_arguments()
    print(f"seed={arguments.seed}", flush=True)
    return int(not Recorder(arguments).record_clients())


if __name__ == "__main__":
    raise SystemExit(main())

#!/usr/bin/env python3
"""Runs and kills `beacon sink postgres` and `beacon api` until --stop-file exists. Then compares the API with `beacon export`."""

from __future__ import annotations

import argparse
import contextlib
import csv
import json
import os
import random
import signal
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from collections import Counter
from decimal import Decimal
from itertools import groupby
from pathlib import Path
from typing import Any

from connection import WebSocketConnection
from findings import Findings
from ledger_check import Row, check_tables, select_columns
from recording import read_manifest, select_traded_pairs

HOST = "127.0.0.1"
MIN_RUN_SECONDS, MAX_RUN_SECONDS = 15, 40
RETRY_SECONDS, RESPONSE_TIMEOUT_SECONDS = 0.2, 120
TOKEN_TIMEOUT_SECONDS = 30
PAGE_SIZE = 1000


class Supervisor:
    """Kills and restarts processes until `load_end`, and after a rotation of the secret, which changes `token_file`."""

    def __init__(self, findings: Findings, token_file: Path, draw: random.Random) -> None:
        self.findings, self.token_file, self.random = findings, token_file, draw
        self.load_end, self.end = threading.Event(), threading.Event()

    def run_process(self, command: list[str], log_file: Path) -> None:
        while not self.end.is_set():
            token = self.token_file.read_text()
            kill_time = time.monotonic() + self.random.uniform(MIN_RUN_SECONDS, MAX_RUN_SECONDS)
            with log_file.open("a") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
                while (process.poll() is None and not self.end.wait(RETRY_SECONDS) and self.token_file.read_text() == token
                       and (self.load_end.is_set() or time.monotonic() < kill_time)):
                    pass
                exit_code = process.poll()
                process.kill()
            if exit_code is not None and not self.has_exited_for_rotation(log_file, token):
                self.findings.report_violation("api_process_exit", f"{log_file.name} {exit_code=}")

    def has_exited_for_rotation(self, log_file: Path, token: str) -> bool:
        """`token_file` changes a few seconds after the secret."""
        if "AUTHENTICATION_FAILED" not in log_file.read_text().rstrip().rpartition("\n")[2]:
            return False
        deadline = time.monotonic() + TOKEN_TIMEOUT_SECONDS
        while self.token_file.read_text() == token and time.monotonic() < deadline:
            time.sleep(RETRY_SECONDS)
        return self.token_file.read_text() != token


def follow_account(port: int, api_key: str, reports: list[Row], end: threading.Event) -> None:
    cursors: Row = {}
    timestamps: Row = {}
    while not end.wait(RETRY_SECONDS):
        with contextlib.suppress(OSError), open(os.devnull, "wb") as recording:
            connection = WebSocketConnection(HOST, port, None, recording)
            with connection.socket:
                connection.upgrade_protocol("/v1/stream")
                connection.send_json({"type": "login", "cursors": cursors, "cursor_timestamps": timestamps}, api_key=api_key)
                while not end.is_set():
                    for message in map(json.loads, connection.receive_messages(RETRY_SECONDS)):
                        if symbol := message.get("symbol"):
                            cursors[symbol], timestamps[symbol] = message["sequence"], message["timestamp_nanos"]
                            reports.append(message)


class ApiCheck:
    def __init__(self, beacon: str, port: int, reports_by_key: dict[str, list[Row]]) -> None:
        self.beacon, self.port, self.reports_by_key, self.findings = beacon, port, reports_by_key, Findings()

    def fetch_page(self, resource: str, api_key: str = "", **parameters: object) -> Row:
        request = urllib.request.Request(f"http://{HOST}:{self.port}/v1/{resource}?{urllib.parse.urlencode(parameters)}",
                                         headers={"Authorization": f"Bearer {api_key}"} if api_key else {})
        deadline = time.monotonic() + RESPONSE_TIMEOUT_SECONDS
        while True:
            try:
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
                    return json.load(response)
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_SECONDS)

    def fetch_rows(self, resource: str, api_key: str = "", **parameters: object) -> list[Row]:
        pages = [self.fetch_page(resource, api_key, limit=PAGE_SIZE, **parameters)]
        while cursor := pages[-1]["cursor"]:
            pages.append(self.fetch_page(resource, api_key, limit=PAGE_SIZE, cursor=cursor, **parameters))
        return [row for page in pages for row in page["data"]]

    def run_command(self, *arguments: str) -> list[str]:
        return subprocess.run([self.beacon, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()

    def compare_rows(self, kind: str, subject: str, actual: list[Any], expected: list[Any]) -> None:
        self.findings.counts[kind] += len(expected)
        if actual != expected:
            extra, missing = Counter(actual) - Counter(expected), Counter(expected) - Counter(actual)
            self.findings.report_violation(f"api_{kind}", f"{subject} {len(actual)=} {len(expected)=} {[*extra][:2]=} {[*missing][:2]=}")

    def check_pair(self, symbol: str) -> None:
        trades = list(csv.DictReader(self.run_command("export", "trades", symbol, "--fees")))
        book = list(csv.DictReader(self.run_command("export", "book", symbol)))
        sequence, deadline = max((int(row["sequence"]) for row in trades + book), default=0), time.monotonic() + RESPONSE_TIMEOUT_SECONDS
        while self.fetch_page("trades", symbol=symbol)["sequences"][symbol] < sequence and time.monotonic() < deadline:
            time.sleep(RETRY_SECONDS)
        expected = select_columns(trades, "sequence", "price", "quantity")
        for rows in self.fetch_rows("trades", symbol=symbol, since=0), self.fetch_rows("trades", symbol=symbol)[::-1]:
            self.compare_rows("trades", symbol, select_columns(rows, "id", "price", "amount"), expected)
        self.compare_rows("candles", symbol, [tuple(map(Decimal, row[1:])) for row in self.fetch_page("candles", symbol=symbol)["data"]],
                          [summarize_trades(list(rows)) for _, rows in groupby(trades, lambda row: row["time"].rpartition(":")[0])])
        if trades:
            tickers = self.fetch_page("tickers", symbol=symbol)["data"]
            self.compare_rows("tickers", symbol, select_columns(tickers, "open", "high", "low", "close", "baseVolume"),
                              [summarize_trades(trades)])
        check_tables(symbol, trades, book, self.run_command, self.compare_rows)
        for api_key in self.reports_by_key:
            self.check_account(symbol, api_key, trades, book)

    def check_account(self, symbol: str, api_key: str, trades: list[Row], book: list[Row]) -> None:
        account_id = api_key.split(".")[2]
        subject = f"{symbol} {account_id=}"
        expected = [select_columns([trade], f"{role}_order_id", "price", "quantity", f"{role}_fee")[0]
                    for trade in trades for role in ("maker", "taker") if trade[f"{role}_account_id"] == account_id]
        fills = [fill | {"fee": fill["fee"]["cost"]} for fill in self.fetch_rows("fills", api_key, symbol=symbol, since=0)]
        self.compare_rows("fills", subject, select_columns(fills, "order", "price", "amount", "fee"), expected)
        fills = [report for report in self.reports_by_key[api_key] if (report["type"], report["symbol"]) == ("fill", symbol)]
        self.compare_rows("stream_fills", subject, select_columns(fills, "order_id", "price", "quantity", "fee"), expected)
        self.compare_rows(
            "orders", subject,
            sorted(select_columns(self.fetch_rows("orders", api_key, symbol=symbol), "id", "clientOrderId", "price", "remaining")),
            sorted(select_columns((order for order in book if order["account_id"] == account_id),
                                  "order_id", "client_order_id", "price", "remaining_quantity")))
        for allowance in self.fetch_page("allowances", api_key, symbol=symbol)["data"]:
            amounts = tuple(Decimal(allowance[asset][part]) for asset in ("base", "quote") for part in ("free", "used"))
            rows = (line.split() for line in self.run_command("funds", "show", symbol))
            self.compare_rows("allowances", subject, [amounts], [tuple(map(Decimal, row[1:5])) for row in rows if row[0] == account_id])


def summarize_trades(trades: list[Row]) -> tuple[Decimal, ...]:
    prices, quantities = zip(*select_columns(trades, "price", "quantity"))
    return prices[0], max(prices), min(prices), prices[-1], sum(quantities)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--beacon", required=True, help="the beacon script, which reads BEACON_CLUSTER and BEACON_POSTGRES_URL")
    parser.add_argument("--port", type=int, required=True, help="for the API")
    parser.add_argument("--key-file", type=Path, required=True, help="one read-only API key per line")
    parser.add_argument("--recording-directory", type=Path, required=True, help="that of record.py")
    parser.add_argument("--stop-file", type=Path, required=True, help="create it once no pair trades")
    parser.add_argument("--token-file", type=Path, required=True, help="replace it after a rotation of the secret")
    parser.add_argument("--seed", type=int, required=True)
    arguments = parser.parse_args()
    check = ApiCheck(arguments.beacon, arguments.port, {api_key: [] for api_key in arguments.key_file.read_text().split()})
    supervisor = Supervisor(check.findings, arguments.token_file, random.Random(arguments.seed))
    load_end, end = supervisor.load_end, supervisor.end
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        # Two sinks copy the same pairs, which must store no row twice.
        for name, command in (("sink-0", ["sink", "postgres"]), ("sink-1", ["sink", "postgres"]),
                              ("api", ["api", "--listen", f"{HOST}:{arguments.port}"])):
            threading.Thread(target=supervisor.run_process, args=([arguments.beacon, *command], Path(f"{name}.log"))).start()
        for api_key, reports in check.reports_by_key.items():
            threading.Thread(target=follow_account, args=(arguments.port, api_key, reports, end)).start()
        while not arguments.stop_file.exists():
            time.sleep(RETRY_SECONDS)
        load_end.set()
        for pair in select_traded_pairs(read_manifest(arguments.recording_directory).pairs):
            check.check_pair(pair.symbol)
    finally:
        load_end.set()
        end.set()
    print(json.dumps(vars(check.findings), indent=1))
    return int(bool(check.findings.violation_counts) or not check.findings.counts["fills"])


if __name__ == "__main__":
    raise SystemExit(main())

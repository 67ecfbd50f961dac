#!/usr/bin/env python3
"""Times the PostgreSQL sink's catch-up on a running cluster's history, then the REST API's last 50 fills among 10M.

The database must be empty. The script adds generated trades to it, and read-only keys to the cluster.
"""

import argparse
import http.client
import json
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parent.parent / "beacon")
# Account 1 is the maker of half of the trades, and 10,000 others share the rest.
GENERATE_TRADES = """
INSERT INTO beacon.trades
SELECT 1 + n % (SELECT count(*) FROM beacon.pairs), 1e12 + n, now() + n * interval '1 ms', 0, 100.5, 0.25, 'BUY',
    CASE n % 2 WHEN 0 THEN 1 ELSE 2 + n % 9973 END, n, n, 0, 2 + (n + 5000) % 9973, n, n, 0
FROM generate_series(1, 5000000) n;
ANALYZE beacon.trades"""


def run_query(url: str, sql: str) -> str:
    return subprocess.check_output(["psql", url, "-qAtc", sql], text=True).strip()


@contextmanager
def run_service(options: argparse.Namespace, *arguments: str) -> Iterator[subprocess.Popen]:
    command = [LAUNCHER, *arguments, "--cluster", options.cluster, "--url", options.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def measure_sink(options: argparse.Namespace) -> None:
    outcome_count = 0
    start_seconds = progress_seconds = time.monotonic()
    with run_service(options, "sink", "postgres"):
        while time.monotonic() - progress_seconds < 10:
            time.sleep(0.2)
            if run_query(options.url, "SELECT to_regclass('beacon.pairs')"):
                stored_count = int(run_query(options.url, "SELECT coalesce(sum(last_sequence), 0) FROM beacon.pairs"))
                if stored_count > outcome_count:
                    outcome_count, progress_seconds = stored_count, time.monotonic()
    trade_count = int(run_query(options.url, "SELECT count(*) FROM beacon.trades"))
    seconds = progress_seconds - start_seconds
    print(f"sink: {outcome_count / seconds:.0f} outcomes/s, {trade_count / seconds:.0f} trades/s, over {seconds:.1f} s")


def measure_fills(options: argparse.Namespace) -> None:
    run_query(options.url, GENERATE_TRADES)
    create_key = [LAUNCHER, "key", "create", "--read-only", "--cluster", options.cluster]
    account_ids = [1, *random.sample(range(2, 9975), 19)]
    keys = [subprocess.check_output([*create_key, str(account_id)], text=True).strip() for account_id in account_ids]
    latencies_millis = []
    with run_service(options, "api", f"--listen=127.0.0.1:{options.port}", "--max-requests-per-second=100000") as api:
        if api.stdout is None or not api.stdout.readline():
            raise SystemExit("the API did not start")
        connection = http.client.HTTPConnection("127.0.0.1", options.port)
        for key in keys * 100:
            start_seconds = time.monotonic()
            connection.request("GET", "/v1/fills?limit=50", headers={"Authorization": f"Bearer {key}"})
            response = json.load(connection.getresponse())
            latencies_millis.append(1000 * (time.monotonic() - start_seconds))
            if len(response.get("data", [])) != 50:
                raise SystemExit(f"expected 50 fills: response={response}")
    latencies_millis.sort()
    p50, p99 = (latencies_millis[len(latencies_millis) * percent // 100] for percent in (50, 99))
    print(f"fills: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {latencies_millis[-1]:.1f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="the cluster file, such as that of bench --keep-data")
    parser.add_argument("--url", required=True, help="the database")
    parser.add_argument("--port", type=int, default=8080, help="a free port for the API")
    parser.add_argument("--sink-only", action="store_true")
    parsed_options = parser.parse_args()
    if run_query(parsed_options.url, "SELECT to_regclass('beacon.pairs')"):
        raise SystemExit("the database already has the schema beacon")
    measure_sink(parsed_options)
    if not parsed_options.sink_only:
        measure_fills(parsed_options)

#!/usr/bin/env python3
"""Requests and aborts migrations of random pairs to random partitions through the admin API, until it is terminated."""
import argparse
import http.client
import json
import random
import ssl
import time
import urllib.request
from pathlib import Path

MAX_ABORT_DELAY_SECONDS = 0.05
RETRY_INTERVAL_SECONDS = 0.1
COMPLETION_TIMEOUT_SECONDS = 120
# For one attempt of a request that waits for commits, which a revocation needs on every pair.
COMMIT_TIMEOUT_SECONDS = 20


class AdminClient:
    def __init__(self, urls, token_file, ca_file):
        self.urls, self.token_file = list(urls), token_file
        self.tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None

    def send_request(self, path, body=None, method=None, timeout_seconds=1):
        """Returns the leader's response, or None if no coordinator accepts the request."""
        token = self.token_file.read_text().strip()  # A rotation of the secret replaces it.
        for url in self.urls:
            request = urllib.request.Request(f"{url}/v1/{path}", None if body is None else json.dumps(body).encode(),
                                             {"Authorization": f"Bearer {token}"}, method=method)
            try:
                with urllib.request.urlopen(request, timeout=timeout_seconds, context=self.tls_context) as response:
                    result = json.load(response)
            except (OSError, http.client.HTTPException):
                continue
            if result.get("leader", True):  # A follower answers some requests too.
                self.urls.sort(key=url.__ne__)
                return result
        return None

    def complete_request(self, path):
        """Repeats an idempotent POST during faults. Returns the Unix times of the first request and of the response."""
        request_time = time.time()
        while not self.send_request(path, {}, timeout_seconds=COMMIT_TIMEOUT_SECONDS):
            if time.time() > request_time + COMPLETION_TIMEOUT_SECONDS:
                raise TimeoutError(f"no coordinator completed {path=} within {COMPLETION_TIMEOUT_SECONDS} s")
            time.sleep(RETRY_INTERVAL_SECONDS)
        return request_time, time.time()

    def request_migration(self, pair_id, target_partition_id):
        return self.send_request(f"pairs/{pair_id}/migrate", dict(target_partition_id=target_partition_id))


def add_access_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--admin-urls", nargs="+", required=True, metavar="URL")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ca-file", type=Path)


def add_admin_arguments(parser):
    add_access_arguments(parser)
    parser.add_argument("--partition-count", type=int, required=True, help="spares included")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31))


def create_admin_client(arguments):
    return AdminClient(arguments.admin_urls, arguments.token_file, arguments.ca_file)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_admin_arguments(parser)
    parser.add_argument("--pairs", nargs="+", type=int, required=True)
    parser.add_argument("--interval-seconds", type=float, default=0.2, help="the mean time between two requests")
    parser.add_argument("--abort-fraction", type=float, default=0.2, help="the share of migrations to abort")
    arguments = parser.parse_args()
    admin, draw = create_admin_client(arguments), random.Random(arguments.seed)
    while True:
        pair_id = draw.choice(arguments.pairs)
        if admin.request_migration(pair_id, draw.randrange(arguments.partition_count)) and draw.random() < arguments.abort_fraction:
            time.sleep(draw.uniform(0, MAX_ABORT_DELAY_SECONDS))
            admin.send_request(f"pairs/{pair_id}/abort", {})
        time.sleep(draw.expovariate(1 / arguments.interval_seconds))


if __name__ == "__main__":
    main()

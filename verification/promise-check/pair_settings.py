#!/usr/bin/env python3
"""Changes pairs' settings and trading status through the admin API until it is terminated, and records the confirmed changes."""

from __future__ import annotations

import argparse
import json
import random
import time
from pathlib import Path
from typing import NamedTuple

import protocol as p
from findings import Findings
from migrate import COMMIT_TIMEOUT_SECONDS, add_admin_arguments, create_admin_client
from stream_check import Streams
from workload import MID_PRICE

FILE_NAME = "setting-changes.jsonl"
STATUS_NAMES = ("OPEN", "CANCEL_ONLY", "HALTED", "DELISTED", "AUCTION")
REQUEST_INTERVAL_SECONDS = 0.5
MAX_FEE_PPM = 50_000


class SettingChange(NamedTuple):
    """`response_time` is the Unix time of the successful response, and `settings` is the request's body."""

    pair_id: int
    response_time: float
    settings: dict[str, int | str]


def decode_settings(outcome: p.Outcome) -> dict[str, int | str]:
    if outcome.entry_type == p.TRADING_STATUS:
        return {"trading_status": STATUS_NAMES[outcome.side]}
    if outcome.entry_type == p.PAIR_CONFIGURATION:
        return {"min_quantity_lots": outcome.client_order_id}
    if outcome.entry_type == p.FUNDS_RULES:
        return {
            "funds_check": bool(outcome.side),
            "maker_fee_ppm": outcome.request_sequence & 0xFFFFFFFF,
            "taker_fee_ppm": outcome.request_sequence >> 32,
            "min_notional_units": outcome.client_order_id,
        }
    return {
        "price_increment_ticks": outcome.request_sequence,
        "quantity_increment_lots": outcome.client_order_id,
        "price_band_basis_points": outcome.price & 0xFFFFFFFF,
        "reference_price_ticks": outcome.quantity,
    }


def read_setting_changes(directory: Path) -> list[SettingChange]:
    path = directory / FILE_NAME
    return [SettingChange(*json.loads(line)) for line in path.read_text().splitlines()] if path.exists() else []


def check_setting_changes(changes: list[SettingChange], streams: Streams, findings: Findings) -> None:
    """Each confirmed change must be in effect in the stream at its `response_time`."""
    findings.counts["setting_changes"] += len(changes)
    for change in changes:
        actual: dict[str, int | str] = {"trading_status": "OPEN"}
        for outcome in streams.setting_changes[change.pair_id]:
            if outcome.timestamp_nanos / 1e9 <= change.response_time + p.MAX_CLOCK_OFFSET_SECONDS:
                actual.update(decode_settings(outcome))
        if not change.settings.items() <= actual.items():
            findings.report_violation("setting_not_applied", f"{change} {actual=}")


def draw_settings(draw: random.Random) -> dict[str, int | str]:
    if draw.random() < 0.2:
        return {"trading_status": draw.choice(("CANCEL_ONLY", "HALTED"))}
    if draw.random() < 0.2:
        return {"trading_status": "AUCTION"}
    if draw.random() < 0.1:
        return {"price_band_basis_points": draw.choice((1, 2)), "reference_price_ticks": MID_PRICE + draw.randint(-15, 15)}
    return {
        "price_increment_ticks": draw.choice((1, 1, 1, 2)),
        "quantity_increment_lots": draw.choice((1, 1, 1, 2)),
        "price_band_basis_points": draw.choice((0, 1, 1, 2)),
        "min_quantity_lots": draw.choice((1, 2)),
    }


def draw_funds_settings(draw: random.Random) -> dict[str, int | str]:
    return {
        "funds_check": True,
        "maker_fee_ppm": draw.randrange(MAX_FEE_PPM),
        "taker_fee_ppm": draw.randrange(MAX_FEE_PPM),
        "min_notional_units": draw.choice((0, 5 * MID_PRICE)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_admin_arguments(parser)
    parser.add_argument("--pairs", nargs="+", type=int, required=True, help="at least two pair identifiers")
    parser.add_argument("--funds-pairs", nargs="*", type=int, default=[], help="the pairs that get a funds check")
    parser.add_argument("--delisting-seconds", type=float, required=True, help="the time until the last of --pairs is delisted")
    parser.add_argument("--output-directory", type=Path, required=True, help="that of record.py")
    arguments = parser.parse_args()
    admin, draw, pair_ids = create_admin_client(arguments), random.Random(arguments.seed), arguments.pairs
    delisting_time = time.monotonic() + arguments.delisting_seconds
    auction_pair_ids: set[int] = set()

    def apply_settings(pair_id: int, settings: dict[str, int | str]) -> None:
        resource, method = ("trading-status", "PUT") if "trading_status" in settings else ("settings", "POST")
        while not admin.send_request(f"pairs/{pair_id}/{resource}", settings, method, COMMIT_TIMEOUT_SECONDS):
            time.sleep(REQUEST_INTERVAL_SECONDS)
        with (arguments.output_directory / FILE_NAME).open("a") as file:
            print(json.dumps(SettingChange(pair_id, time.time(), settings)), file=file)
        time.sleep(REQUEST_INTERVAL_SECONDS)

    for pair_id in arguments.funds_pairs:
        apply_settings(pair_id, draw_funds_settings(draw))
    while True:
        if time.monotonic() > delisting_time:
            apply_settings(pair_ids.pop(), {"trading_status": "DELISTED"})
            delisting_time = float("inf")
        pair_id, settings = draw.choice(pair_ids), draw_settings(draw)
        if pair_id in arguments.funds_pairs and draw.random() < 0.3:
            settings = draw_funds_settings(draw)
        apply_settings(pair_id, settings)
        # An auction lasts until after the pair's next change.
        if settings.get("trading_status") == "AUCTION":
            auction_pair_ids.add(pair_id)
        elif "trading_status" in settings or pair_id in auction_pair_ids:
            auction_pair_ids.discard(pair_id)
            apply_settings(pair_id, {"trading_status": "OPEN"})


if __name__ == "__main__":
    main()

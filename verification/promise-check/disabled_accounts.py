"""Disables and enables the accounts of recorded sessions through the admin API, and checks what each pair does."""

from __future__ import annotations

import time
from typing import NamedTuple

import protocol as p
from findings import Findings
from migrate import AdminClient
from recording import SessionDescription
from stream_check import Streams

ACCOUNT_DISABLED = p.REASON_NAMES.index("ACCOUNT_DISABLED")
DISABLED_SECONDS = 3


class DisabledInterval(NamedTuple):
    """The Unix times of the first request and of the successful response of `disable`, and then of `enable`."""

    disable_request_time: float
    disable_response_time: float
    enable_request_time: float
    enable_response_time: float


def disable_account_temporarily(admin: AdminClient, account_id: int) -> DisabledInterval:
    disable_times = admin.complete_request(f"accounts/{account_id}/disable")
    time.sleep(DISABLED_SECONDS)
    return DisabledInterval._make(disable_times + admin.complete_request(f"accounts/{account_id}/enable"))


def may_be_disabled(session: SessionDescription, start_time: float, end_time: float) -> bool:
    return any(
        interval.disable_request_time - p.MAX_CLOCK_OFFSET_SECONDS <= end_time
        and start_time <= interval.enable_response_time + p.MAX_CLOCK_OFFSET_SECONDS
        for interval in map(DisabledInterval._make, session.disabled_intervals)
    )


def check_disabled_account(session: SessionDescription, streams: Streams, findings: Findings) -> None:
    findings.counts["disabled_sessions"] += len(session.disabled_intervals)
    for pair_id, chain in streams.chains[session.session_id].items():
        for outcome in chain:
            unix_time = outcome.timestamp_nanos / 1e9
            if outcome.reason == ACCOUNT_DISABLED and not may_be_disabled(session, unix_time, unix_time):
                findings.report_violation("unrequested_disable", f"{session.name} {pair_id=} {outcome}")
        for interval in map(DisabledInterval._make, session.disabled_intervals):
            check_interval(f"{session.name} {interval} {pair_id=}", interval, chain, findings)


def check_interval(name: str, interval: DisabledInterval, chain: list[p.Outcome], findings: Findings) -> None:
    """A scan may report an earlier order's cancellation late, even after the enable, but the order must not trade."""
    earlier_orders = {}
    for outcome in chain:
        unix_time = outcome.timestamp_nanos / 1e9
        is_order = (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.NEW_ORDER)
        is_replace = (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.REPLACE)
        if unix_time <= interval.disable_response_time + p.MAX_CLOCK_OFFSET_SECONDS:
            if is_order:
                earlier_orders[outcome.order_id] = outcome
        elif (is_order or is_replace or outcome.outcome_type in (p.FILL, p.REPLACED)) and (
            unix_time < interval.enable_request_time - p.MAX_CLOCK_OFFSET_SECONDS or outcome.order_id in earlier_orders
        ):
            findings.report_violation("active_after_disable", f"{name} {outcome}")
        if not outcome.remaining_quantity:
            earlier_orders.pop(outcome.order_id, None)
    for ack in earlier_orders.values():
        findings.report_violation("open_after_disable", f"{name} {ack}")

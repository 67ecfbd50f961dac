"""Checks grace periods and cancel_all_after timeouts with the recorder's clock. It reads no timestamp of an outcome.

The owner received an entry after each earlier command was sent, and before any later outcome was delivered. Only what is wrong for
every time within these bounds is a violation.
"""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

import protocol as p
from deadlines import skips_grace_periods
from findings import Findings
from recording import SessionDescription
from stream_check import Streams

DISCONNECTED, CANCEL_ALL_AFTER = map(p.REASON_NAMES.index, ("DISCONNECTED", "CANCEL_ALL_AFTER"))
MAX_LATENESS_SECONDS = 0.025
# An owner's clock may differ from the wall clock by 1 ms.
MAX_EARLINESS_SECONDS = 0.002


class AckTime(NamedTuple):
    """The Unix times at which a client first sent a command, and received its ack."""

    sequence: int
    send_time: float
    receive_time: float


class Event(NamedTuple):
    """An outcome, and the bounds of the Unix time at which the owner received its entry."""

    outcome: p.Outcome
    earliest_time: float
    latest_time: float
    epoch_count: int
    rules_version: int
    last_loss_skips_grace: bool  # Of the last GATEWAY_LOST.

    def __str__(self) -> str:
        return f"sequence={self.outcome.sequence} time={self.earliest_time:.3f}..{self.latest_time:.3f}"


def compute_elapsed_bounds(first: Event, second: Event) -> tuple[float, float]:
    """Returns the least and the most seconds that the owners may count between two events."""
    offset_seconds = p.MAX_CLOCK_OFFSET_SECONDS if first.epoch_count != second.epoch_count else 0
    return (
        second.earliest_time - first.latest_time - offset_seconds,
        second.latest_time - first.earliest_time + offset_seconds + MAX_EARLINESS_SECONDS,
    )


@dataclass
class Period:
    """`stop` is the accepted login or the next cancel_all_after, which ends the period unless it has expired."""

    start: Event
    seconds: float
    stop: Event | None = None

    def compute_run_bounds(self, event: Event) -> tuple[float, float]:
        is_stopped = self.stop and self.stop.outcome.sequence < event.outcome.sequence
        return compute_elapsed_bounds(self.start, self.stop if self.stop and is_stopped else event)

    def may_cancel(self, order: Event, event: Event) -> bool:
        return (
            self.start.outcome.sequence < event.outcome.sequence
            and self.compute_run_bounds(event)[1] >= self.seconds
            and (not self.stop or order.outcome.sequence < self.stop.outcome.sequence)
            and compute_elapsed_bounds(self.start, order)[0] <= self.seconds + MAX_LATENESS_SECONDS
        )

    def must_cancel(self, order: Event, event: Event) -> bool:
        return self.compute_run_bounds(event)[0] > self.seconds + MAX_LATENESS_SECONDS and (
            order.outcome.sequence < self.start.outcome.sequence
            or compute_elapsed_bounds(self.start, order)[1] < self.seconds
        )

    def __str__(self) -> str:
        return f"seconds={self.seconds} start=({self.start}) stop=({self.stop})"


def iterate_events(streams: Streams, pair_id: int, ack_times: list[AckTime], session_ids: set[int]) -> Iterator[Event]:
    """Yields the outcomes of `session_ids`."""
    ack_times = sorted(ack_times)
    sequences = [ack.sequence for ack in ack_times]
    send_times = [-math.inf, *accumulate((ack.send_time for ack in ack_times), max)]
    receive_times = [*accumulate((ack.receive_time for ack in reversed(ack_times)), min, initial=math.inf)][::-1]
    epoch_count = rules_version = 0
    last_loss_skips_grace = False
    for outcome in streams.iterate_outcomes(pair_id):
        kind = outcome.outcome_type, outcome.entry_type
        if kind == (p.CONTROL, p.EPOCH_START):
            epoch_count += 1
        elif kind == (p.CONTROL, p.PAIR_CONFIGURATION):
            rules_version = outcome.side
        elif kind == (p.CONTROL, p.GATEWAY_LOST):
            last_loss_skips_grace = skips_grace_periods(outcome, rules_version)
        elif outcome.session_id in session_ids and not p.is_continuation(outcome):
            earliest_time = send_times[bisect_left(sequences, outcome.sequence + 1)]
            receive_time = receive_times[bisect_left(sequences, outcome.sequence)]
            latest_time = min(receive_time, streams.find_delivery_time(pair_id, outcome.sequence))
            yield Event(outcome, earliest_time, latest_time, epoch_count, rules_version, last_loss_skips_grace)


def list_cancel_periods(events: list[Event]) -> list[Period]:
    """Takes one account's events. The session check compares each ack's quantity with the requested timeout."""
    periods: list[Period] = []
    for event in events:
        if (event.outcome.outcome_type, event.outcome.entry_type) == (p.ACCEPTED, p.CANCEL_ALL_AFTER):
            if periods and not periods[-1].stop:
                periods[-1].stop = event
            if event.outcome.quantity:
                periods.append(Period(event, event.outcome.quantity / 1e3))
    return periods


def is_login_entry(outcome: p.Outcome, entry_type: int) -> bool:
    return (outcome.outcome_type, outcome.entry_type) == (p.CONTROL, entry_type)


def shows_acceptance(event: Event, abandoned_generations: set[int]) -> bool:
    """A client that abandons a login cannot know whether it was accepted. Before rules version 5, only its end tells."""
    outcome = event.outcome
    if is_login_entry(outcome, p.SESSION_FENCE):
        is_abandoned = outcome.request_sequence >> p.GENERATION_SHIFT in abandoned_generations
        return outcome.price == 1 if event.rules_version >= 5 else not is_abandoned
    return outcome.outcome_type in p.ACK_TYPES or is_login_entry(outcome, p.SESSION_END) and not outcome.related_id


def list_grace_periods(events: list[Event], grace_seconds: float) -> list[Period]:
    """Takes one session's events. Each login requests `grace_seconds`, except one that only replays."""
    abandoned_generations = {
        event.outcome.request_sequence >> p.GENERATION_SHIFT
        for event in events
        if is_login_entry(event.outcome, p.SESSION_END) and event.outcome.related_id
    }
    periods: list[Period] = []
    accepted_generation, is_connected = 0, False
    for event in events:
        outcome = event.outcome
        is_lost = (outcome.outcome_type, outcome.entry_type) == (p.SESSION_SUPERSEDED, p.GATEWAY_LOST)
        if not is_lost and outcome.outcome_type not in (*p.ACK_TYPES, p.CONTROL):
            continue
        generation = outcome.request_sequence >> p.GENERATION_SHIFT
        if is_connected and generation > accepted_generation:
            is_connected = False
            periods.append(Period(event, grace_seconds))
        if generation > accepted_generation and shows_acceptance(event, abandoned_generations):
            accepted_generation, is_connected = generation, p.has_cancel_on_disconnect(outcome)
            if periods and not periods[-1].stop:
                periods[-1].stop = event
                if not is_connected:
                    periods.append(Period(event, 0, event))
        if is_lost and event.last_loss_skips_grace:
            is_connected = False
            periods.append(Period(event, 0))
        elif is_connected and (is_lost or is_login_entry(outcome, p.SESSION_END)):
            is_connected = False
            periods.append(Period(event, grace_seconds))
    return periods


def check_orders(pair_id: int, events: list[Event], periods: list[Period], reason: int, findings: Findings) -> None:
    """`reason` is that of the cancellation at the end of one of `periods`."""
    name = "grace_period" if reason == DISCONNECTED else "cancel_all_after"
    findings.counts[f"{name}.periods"] += len(periods)
    start_sequences = [period.start.outcome.sequence for period in periods]
    orders: dict[int, Event] = {}
    for event in events:
        outcome = event.outcome
        if (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.NEW_ORDER):
            orders[outcome.order_id] = event
        is_expiry = (outcome.outcome_type, outcome.reason) == (p.CANCELLED, reason)
        if not (is_expiry or outcome.outcome_type == p.FILL) or not (order := orders.get(outcome.order_id)):
            continue
        first_index = max(0, bisect_left(start_sequences, order.outcome.sequence) - 1)
        candidates = periods[first_index : bisect_left(start_sequences, outcome.sequence)]
        findings.counts[f"{name}.expired_orders" if is_expiry else f"{name}.fills"] += 1
        if is_expiry and not any(period.may_cancel(order, event) for period in candidates):
            detail = f"{pair_id=} {event} last period: {candidates[-1] if candidates else None} {outcome}"
            findings.report_violation(f"shortened_{name}", detail)
        elif not is_expiry and (expired := [period for period in candidates if period.must_cancel(order, event)]):
            findings.report_violation(f"trade_after_{name}", f"{pair_id=} {event} period: {expired[0]} {outcome}")


def check_elapsed_times(
    sessions: list[SessionDescription], ack_times: dict[int, list[AckTime]], streams: Streams, findings: Findings
) -> None:
    """`ack_times` is by pairId. No other client may use an account of `sessions`."""
    sessions_by_id = {session.session_id: session for session in sessions}
    for pair_id, pair_ack_times in ack_times.items():
        account_events, session_events = defaultdict(list), defaultdict(list)
        for event in iterate_events(streams, pair_id, pair_ack_times, set(sessions_by_id)):
            session = sessions_by_id[event.outcome.session_id]
            account_events[session.account_id].append(event)
            if session.grace_millis:
                session_events[session.session_id].append(event)
        for events in account_events.values():
            check_orders(pair_id, events, list_cancel_periods(events), CANCEL_ALL_AFTER, findings)
        for session_id, events in session_events.items():
            periods = list_grace_periods(events, sessions_by_id[session_id].grace_millis / 1e3)
            check_orders(pair_id, events, periods, DISCONNECTED, findings)

"""Checks cancel-on-disconnect: a session's orders end with their login if it has the flag, and survive it otherwise."""
import math
from bisect import bisect_left

import protocol as p

DISCONNECTED = p.REASON_NAMES.index("DISCONNECTED")
# Only time in which the pair sequences entries counts, because the cancellation needs an owner and a journal quorum.
CANCELLATION_TIMEOUT_SECONDS = 5
# From a cancellation until the client sees the end of its login. A client may stop reading for 4 s of these.
LOGIN_END_TIMEOUT_SECONDS = 5


def check_cancel_on_disconnect(session, login_end_times, order_login_indexes, streams, findings, absences=()):
    """Returns the longest time from the end of a login to the end of one of its orders, in the same kind of seconds."""
    max_delay_seconds = 0
    for pair_id, chain in streams.chains[session.session_id].items():
        for outcome in chain:
            if outcome.outcome_type == p.CANCELLED and outcome.reason == DISCONNECTED:
                findings.counts[f"{session.protocol}.cancelled_by_entry_type_{outcome.entry_type}"] += 1
                if not session.cancel_on_disconnect:
                    findings.report_violation("unrequested_cancellation", f"{session.name} {pair_id=} {outcome}")
        if not session.cancel_on_disconnect:
            continue
        check_login_ends(session.name, pair_id, chain, login_end_times, order_login_indexes, findings)
        cancellation_nanos = {}  # By generation. One entry cancels all orders of a login, and a scan may report them later.
        for ack, last_outcome in iterate_order_lifetimes(session, pair_id, chain, findings):
            end_nanos = last_outcome.timestamp_nanos
            if last_outcome.reason == DISCONNECTED:
                end_nanos = cancellation_nanos.setdefault(ack.request_sequence >> p.GENERATION_SHIFT, end_nanos)
            login_index = bisect_left(login_end_times, ack.timestamp_nanos / 1e9)
            if login_index == len(login_end_times):
                continue
            # With a grace period, a later login may keep the order, so only the time until its first attempt counts.
            intervals = absences[login_index:] if session.grace_millis else [(login_end_times[login_index], math.inf)]
            delay_seconds = max((streams.compute_trading_seconds(pair_id, start + session.grace_millis / 1e3, min(end, end_nanos / 1e9),
                                                                 streams.quorum_ticks) for start, end in intervals), default=0)
            max_delay_seconds = max(max_delay_seconds, delay_seconds)
            if delay_seconds > CANCELLATION_TIMEOUT_SECONDS:
                findings.report_violation("late_cancellation", f"{session.name} {pair_id=} {delay_seconds=} {last_outcome}")
    return max_delay_seconds


def check_login_ends(name, pair_id, chain, login_end_times, order_login_indexes, findings):
    """A login whose order is cancelled as DISCONNECTED must lose its connection, and have no later ack on the pair."""
    order_generations, ended_generation = {}, 0
    for outcome in chain:
        if outcome.outcome_type == p.CANCELLED and outcome.reason == DISCONNECTED:
            ended_generation = max(ended_generation, order_generations.get(outcome.order_id, 0))
            if (login_index := order_login_indexes.get((pair_id, outcome.order_id))) is None:
                continue
            end_time = login_end_times[login_index] if login_index < len(login_end_times) else math.inf
            if end_time > outcome.timestamp_nanos / 1e9 + LOGIN_END_TIMEOUT_SECONDS:
                findings.report_violation("cancelled_while_connected", f"{name} {pair_id=} {end_time=} {outcome}")
        elif outcome.outcome_type in p.ACK_TYPES:
            generation = outcome.request_sequence >> p.GENERATION_SHIFT
            if generation <= ended_generation:
                findings.report_violation("command_after_login_end", f"{name} {pair_id=} {outcome}")
            if outcome.entry_type == p.NEW_ORDER:
                order_generations[outcome.order_id] = generation


def iterate_order_lifetimes(session, pair_id, chain, findings):
    """Yields each order's ack and last outcome.

    Reports an order that is open at the end, or that a command changes or fills after a later login's command or its own
    login's first DISCONNECTED report. A scan may still yield the order's pending reports then.
    """
    name, open_orders, generation = session.name, {}, 0
    for outcome in chain:
        if outcome.outcome_type in p.ACK_TYPES and not session.grace_millis:
            generation = max(generation, outcome.request_sequence >> p.GENERATION_SHIFT)
        if outcome.outcome_type == p.ACCEPTED and outcome.entry_type == p.NEW_ORDER:
            open_orders[outcome.order_id] = outcome
        elif ack := open_orders.get(outcome.order_id):
            is_changed = outcome.entry_type in (p.NEW_ORDER, p.CANCEL, p.REPLACE)
            if is_changed and ack.request_sequence >> p.GENERATION_SHIFT < generation:
                findings.report_violation("not_cancelled", f"{name} {pair_id=} {outcome}")
            if outcome.reason == DISCONNECTED:
                generation = max(generation, (ack.request_sequence >> p.GENERATION_SHIFT) + 1)
            if not outcome.remaining_quantity:
                yield open_orders.pop(outcome.order_id), outcome
    for ack in open_orders.values():
        findings.report_violation("not_cancelled", f"{name} {pair_id=} {ack}")

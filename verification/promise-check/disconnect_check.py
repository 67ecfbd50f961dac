"""Checks cancel-on-disconnect: a session's orders end with their login if it has the flag, and survive it otherwise."""
from bisect import bisect_left

import protocol as p

DISCONNECTED = p.REASON_NAMES.index("DISCONNECTED")
# Only time in which the pair sequences entries counts, because the cancellation needs an owner and a journal quorum.
CANCELLATION_TIMEOUT_SECONDS = 5


def check_cancel_on_disconnect(session, login_end_times, stalls, streams, findings):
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
        check_live_logins(session.name, pair_id, chain, login_end_times, stalls, findings)
        for ack, last_outcome in iterate_order_lifetimes(session.name, pair_id, chain, findings):
            login_index = bisect_left(login_end_times, ack.timestamp_nanos / 1e9)
            if login_index == len(login_end_times):
                continue
            delay_seconds = streams.compute_trading_seconds(
                pair_id, login_end_times[login_index], last_outcome.timestamp_nanos / 1e9)
            max_delay_seconds = max(max_delay_seconds, delay_seconds)
            if delay_seconds > CANCELLATION_TIMEOUT_SECONDS:
                findings.report_violation("late_cancellation", f"{session.name} {pair_id=} {delay_seconds=} {last_outcome}")
    return max_delay_seconds


def check_live_logins(name, pair_id, chain, login_end_times, stalls, findings):
    """Reports a login whose order was cancelled as DISCONNECTED, and that then traded on with its connection still open.

    The docs allow that for a stalled gateway, so a cancellation in one of the session's `stalls` is only counted.
    """
    first_ack, order_ids, cancellation = p.Outcome(), set(), None
    for outcome in chain:
        if outcome.outcome_type == p.CANCELLED and outcome.reason == DISCONNECTED and outcome.order_id in order_ids:
            cancellation = outcome
        elif outcome.outcome_type in p.ACK_TYPES:
            if outcome.request_sequence >> p.GENERATION_SHIFT != first_ack.request_sequence >> p.GENERATION_SHIFT:
                first_ack, order_ids = outcome, set()
            elif cancellation and (bisect_left(login_end_times, first_ack.timestamp_nanos / 1e9)
                                   == bisect_left(login_end_times, outcome.timestamp_nanos / 1e9)):
                if any(start < cancellation.timestamp_nanos / 1e9 < end for start, end in stalls):
                    findings.counts["cancelled_while_stalled"] += 1
                else:
                    findings.report_violation("cancelled_while_connected", f"{name} {pair_id=} {cancellation}")
            cancellation = None
            if outcome.entry_type == p.NEW_ORDER:
                order_ids.add(outcome.order_id)


def iterate_order_lifetimes(name, pair_id, chain, findings):
    """Yields each order's ack and last outcome. Reports those that are open at a later login's command, or at the end."""
    open_orders, generation = {}, 0

    def report_open_orders():
        for ack in open_orders.values():
            findings.report_violation("not_cancelled", f"{name} {pair_id=} {ack}")
        open_orders.clear()

    for outcome in chain:
        if outcome.outcome_type in p.ACK_TYPES and outcome.request_sequence >> p.GENERATION_SHIFT > generation:
            generation = outcome.request_sequence >> p.GENERATION_SHIFT
            report_open_orders()
        if outcome.outcome_type == p.ACCEPTED and outcome.entry_type == p.NEW_ORDER:
            open_orders[outcome.order_id] = outcome
        elif outcome.order_id in open_orders and not outcome.remaining_quantity:
            yield open_orders.pop(outcome.order_id), outcome
    report_open_orders()

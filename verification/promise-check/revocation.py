"""Revokes the keys of recorded sessions through the admin API, and checks what each pair does afterwards."""

from __future__ import annotations

from typing import NamedTuple

import protocol as p
from findings import Findings
from migrate import AdminClient
from recording import SessionDescription
from stream_check import Streams

KEY_REVOKED = p.REASON_NAMES.index("KEY_REVOKED")
# A session with a greater lag_seconds is stalled or absent.
MAX_NORMAL_LAG_SECONDS = 2


class Revocation(NamedTuple):
    """The Unix times of the first request and of the successful response.

    lag_seconds is the age, at the request, of the session's last command that was resolved without a backlog.
    """

    request_time: float
    response_time: float
    lag_seconds: float = 0


def revoke_key(admin: AdminClient, session_id: int, lag_seconds: float) -> Revocation:
    request_time, response_time = admin.complete_request(f"keys/{session_id}/revoke")
    return Revocation(request_time, response_time, lag_seconds)


def check_revocation(session: SessionDescription, streams: Streams, findings: Findings) -> None:
    revocation = Revocation(*session.revocation) if session.revocation else None
    findings.counts["revoked_keys"] += bool(revocation)
    findings.counts["revoked_stalled_keys"] += bool(revocation and revocation.lag_seconds > MAX_NORMAL_LAG_SECONDS)
    for pair_id, chain in streams.chains[session.session_id].items():
        open_orders = {}
        for outcome in chain:
            unix_time = outcome.timestamp_nanos / 1e9
            if outcome.reason == KEY_REVOKED:
                findings.counts["cancelled_by_revocation"] += outcome.outcome_type == p.CANCELLED
                if not revocation or unix_time < revocation.request_time - p.MAX_CLOCK_OFFSET_SECONDS:
                    findings.report_violation("unrequested_revocation", f"{session.name} {pair_id=} {outcome}")
            if (
                revocation
                and outcome.outcome_type in (p.ACCEPTED, p.FILL, p.REPLACED)
                and unix_time > revocation.response_time + p.MAX_CLOCK_OFFSET_SECONDS
            ):
                findings.report_violation("active_after_revocation", f"{session.name} {revocation} {pair_id=} {outcome}")
            if (outcome.outcome_type, outcome.entry_type) == (p.ACCEPTED, p.NEW_ORDER):
                open_orders[outcome.order_id] = outcome
            elif not outcome.remaining_quantity:
                open_orders.pop(outcome.order_id, None)
        for ack in open_orders.values() if revocation else ():
            findings.report_violation("open_after_revocation", f"{session.name} {pair_id=} {ack}")

"""The sections "Grace periods", "Deadlines" and "CANCEL_ALL_AFTER" of docs/matching-rules.md."""

from __future__ import annotations

import protocol as p

MAX_GRACE_MILLIS = 60_000
NANOS_PER_MILLI = 1_000_000
# At equal times, the deadlines of sessions expire first.
SESSION, ACCOUNT = range(2)
# From rules version 5 on, deadlines expire before these, and before each admitted entry of a session.
EXPIRING_CONTROL_TYPES = p.GATEWAY_LOST, p.TRADING_STATUS, p.UNCROSS


def skips_grace_periods(gateway_lost: p.Outcome, rules_version: int) -> bool:
    """Takes a GATEWAY_LOST or its CONTROL outcome. Returns whether it cancels its sessions' orders and changes no deadline."""
    return rules_version >= 5 and gateway_lost.quantity == 1


class Deadlines:
    def __init__(self) -> None:
        # These three have the key (SESSION, sessionId) or (ACCOUNT, accountId).
        self.first_seen_indexes: dict[tuple[int, int], int] = {}
        self.deadline_nanos: dict[tuple[int, int], int] = {}
        self.running_keys: set[tuple[int, int]] = set()
        self.account_ids: dict[int, int] = {}  # By sessionId.
        self.grace_nanos: dict[tuple[int, int], int] = {}  # By sessionId and generation.

    def add_session(self, session_id: int, account_id: int) -> None:
        if session_id not in self.account_ids:
            self.account_ids[session_id] = account_id
            for key in (SESSION, session_id), (ACCOUNT, account_id):
                self.first_seen_indexes.setdefault(key, len(self.first_seen_indexes))

    def get_grace_nanos(self, session_id: int, request_sequence: int) -> int:
        return self.grace_nanos.get((session_id, request_sequence >> p.GENERATION_SHIFT), 0)

    def is_running(self, session_id: int) -> bool:
        return (SESSION, session_id) in self.running_keys

    def apply_login_entry(self, entry: p.Outcome, previous_request_sequence: int, had_cancel_on_disconnect: bool, has_chain: bool) -> bool:
        """Returns whether the SESSION_FENCE or SESSION_END `entry` cancels the session's orders, from rules version 5 on."""
        is_end, generation = entry.entry_type == p.SESSION_END, entry.request_sequence >> p.GENERATION_SHIFT
        grace_millis = entry.quantity if is_end else entry.related_id
        has_period = entry.cancel_on_disconnect == 1 and 1 <= grace_millis <= MAX_GRACE_MILLIS
        cancels_orders = False
        if had_cancel_on_disconnect and generation > previous_request_sequence >> p.GENERATION_SHIFT:
            cancels_orders = self.start_deadline(entry.session_id, previous_request_sequence, entry.timestamp_nanos, has_chain)
        if self.is_running(entry.session_id) and (entry.related_id == 0 if is_end else entry.price == 1):
            self.running_keys.remove((SESSION, entry.session_id))
            cancels_orders |= not has_period
        if has_period and not self.is_running(entry.session_id):
            self.grace_nanos[entry.session_id, generation] = grace_millis * NANOS_PER_MILLI
            self.deadline_nanos[SESSION, entry.session_id] = entry.timestamp_nanos + grace_millis * NANOS_PER_MILLI
        if is_end and entry.cancel_on_disconnect == 1:
            cancels_orders |= self.start_deadline(entry.session_id, entry.request_sequence, entry.timestamp_nanos, has_chain)
        return cancels_orders

    def start_deadline(self, session_id: int, request_sequence: int, start_nanos: int, has_chain: bool) -> bool:
        """Ends a login with cancel-on-disconnect, from rules version 5 on. Returns whether its orders are cancelled at once."""
        if self.is_running(session_id):
            return False
        grace_nanos = self.get_grace_nanos(session_id, request_sequence)
        if grace_nanos and has_chain:
            self.running_keys.add((SESSION, session_id))
            self.deadline_nanos[SESSION, session_id] = start_nanos + grace_nanos
        return not grace_nanos

    def apply_fence(self, entry: p.Outcome, previous_request_sequence: int, had_cancel_on_disconnect: bool) -> bool:
        """Returns whether the SESSION_FENCE `entry` cancels the session's orders, up to rules version 4."""
        key = SESSION, entry.session_id
        was_running = key in self.running_keys
        self.running_keys.discard(key)
        if entry.cancel_on_disconnect != 1 or not 1 <= entry.related_id <= MAX_GRACE_MILLIS:
            return was_running or had_cancel_on_disconnect
        lacked_grace = had_cancel_on_disconnect and not self.get_grace_nanos(entry.session_id, previous_request_sequence)
        grace_nanos = entry.related_id * NANOS_PER_MILLI
        self.grace_nanos[entry.session_id, entry.request_sequence >> p.GENERATION_SHIFT] = grace_nanos
        if not was_running:
            self.deadline_nanos[key] = entry.timestamp_nanos + grace_nanos
        return lacked_grace or self.deadline_nanos[key] <= entry.timestamp_nanos

    def end_login(self, session_id: int, request_sequence: int, entry: p.Outcome) -> bool:
        """Returns whether `entry`, which ends a login with cancel-on-disconnect, cancels the session's orders, up to rules version 4."""
        if grace_nanos := self.get_grace_nanos(session_id, request_sequence):
            self.running_keys.add((SESSION, session_id))
            if entry.entry_type == p.GATEWAY_LOST or not entry.related_id:
                self.deadline_nanos[SESSION, session_id] = entry.timestamp_nanos + grace_nanos
        return not grace_nanos

    def set_cancel_deadline(self, entry: p.Outcome) -> None:
        key = ACCOUNT, self.account_ids[entry.session_id]
        self.running_keys.discard(key)
        if entry.quantity:
            self.running_keys.add(key)
            self.deadline_nanos[key] = entry.timestamp_nanos + entry.quantity * NANOS_PER_MILLI

    def shift_deadlines(self, step_nanos: int) -> None:
        if step_nanos:
            self.deadline_nanos = {key: nanos + step_nanos for key, nanos in self.deadline_nanos.items()}

    def find_due_keys(self, nanos: int) -> list[tuple[int, int]]:
        return [key for key in self.running_keys if self.deadline_nanos[key] <= nanos]

    def expire_deadlines(self, nanos: int) -> list[tuple[int, int | None]]:
        """Returns the accountId and sessionId of each, in order. The sessionId of an account's deadline is None."""
        keys = sorted(self.find_due_keys(nanos), key=lambda key: (self.deadline_nanos[key], key[0], self.first_seen_indexes[key]))
        self.running_keys.difference_update(keys)
        return [(self.account_ids[identifier], identifier) if kind == SESSION else (identifier, None) for kind, identifier in keys]

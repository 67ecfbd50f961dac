"""Checks a market data subscriber's books and trades on one pair against the outcome stream."""
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import protocol as p
from auction import AUCTION_FILL
from deadlines import EXPIRING_CONTROL_TYPES, Deadlines, skips_grace_periods
from matcher import DELISTED, OPEN
from recording import RECEIVED, SENT
from session_check import DELIVERY_TIMEOUT_SECONDS


@dataclass
class Subscription:
    """One channel's messages from a `subscribed` that did not resume, across all later resumes."""
    start_sequence: int
    sequence: int
    messages: list = field(default_factory=list)
    levels: dict = field(default_factory=dict)  # (side, price): total
    is_complete: bool = False
    change_index: int = 0  # The number of the stream's level changes that have been compared.


class StreamBook:
    """The level totals that follow from the outcomes. The matching check covers the outcomes themselves."""

    def __init__(self):
        self.orders, self.levels, self.changed_levels = {}, Counter(), []
        self.account_orders = defaultdict(dict)  # accountId: {orderId: sessionId}
        self.session_heads = defaultdict(p.Outcome)  # sessionId: the head outcome of its last applied entry
        self.acknowledged_session_ids: set[int] = set()  # Those whose chain is not empty.
        self.cancelled_order_ids = set()  # Those whose CANCELLED is pending.
        self.deadlines, self.status, self.rules_version = Deadlines(), OPEN, 1
        self.has_funds_check = False
        self.last_loss_skips_grace = False  # Of the last GATEWAY_LOST.

    def change_level(self, level, quantity):
        self.levels[level] += quantity
        self.changed_levels.append(level)

    def cancel_orders(self, account_id, side=0, session_id=None):
        for order_id, owner_session_id in list(self.account_orders[account_id].items()):
            level, quantity = self.orders[order_id]
            if side in (0, level[0]) and session_id in (None, owner_session_id):
                del self.orders[order_id], self.account_orders[account_id][order_id]
                self.cancelled_order_ids.add(order_id)
                self.change_level(level, -quantity)

    def expire_deadlines(self, nanos: int) -> None:
        for account_id, session_id in self.deadlines.expire_deadlines(nanos):
            self.cancel_orders(account_id, session_id=session_id)

    def apply_cancellation(self, outcome):
        """Removes the orders that the entry of `outcome` cancels at once, whenever their reports follow."""
        kind, previous_head = (outcome.outcome_type, outcome.entry_type), self.session_heads[outcome.session_id]
        is_session_head = kind[0] in (p.ACCEPTED, p.REJECTED) or kind in ((p.CONTROL, p.SESSION_FENCE), (p.CONTROL, p.SESSION_END))
        if self.rules_version >= 5 and (is_session_head or kind[0] == p.CONTROL and kind[1] in EXPIRING_CONTROL_TYPES):
            self.expire_deadlines(outcome.timestamp_nanos)
        if kind == (p.ACCEPTED, p.MASS_CANCEL):
            self.cancel_orders(outcome.account_id, outcome.side)
        elif kind == (p.CONTROL, p.CANCEL_ACCOUNT):
            self.cancel_orders(outcome.account_id)
        elif kind == (p.CONTROL, p.TRADING_STATUS):
            self.status = outcome.side
            for account_id in self.account_orders if self.status == DELISTED else ():
                self.cancel_orders(account_id)
        elif kind == (p.CONTROL, p.FUNDS_RULES):
            if outcome.side == 1 and not outcome.reason and not self.has_funds_check:
                self.has_funds_check = True
                for account_id in self.account_orders:
                    self.cancel_orders(account_id)
        elif kind == (p.CONTROL, p.SESSION_TIMEOUT):
            self.deadlines.shift_deadlines(outcome.quantity if self.rules_version >= 5 else 0)
            self.expire_deadlines(outcome.price)
        elif kind == (p.CONTROL, p.PAIR_CONFIGURATION):
            self.rules_version = outcome.side
        elif kind == (p.CONTROL, p.GATEWAY_LOST):
            self.last_loss_skips_grace = skips_grace_periods(outcome, self.rules_version)
        elif self.apply_login_change(outcome, previous_head):
            self.cancel_orders(previous_head.account_id, session_id=outcome.session_id)
        if is_session_head:
            self.session_heads[outcome.session_id] = outcome
            self.deadlines.add_session(outcome.session_id, outcome.account_id)
        elif kind == (p.SESSION_SUPERSEDED, p.GATEWAY_LOST):
            self.session_heads[outcome.session_id] = previous_head._replace(request_sequence=outcome.request_sequence)
        if kind[0] in (p.ACCEPTED, p.REJECTED):
            self.acknowledged_session_ids.add(outcome.session_id)
        if kind == (p.ACCEPTED, p.CANCEL_ALL_AFTER):
            self.deadlines.set_cancel_deadline(outcome)

    def apply_login_change(self, outcome: p.Outcome, previous_head: p.Outcome) -> bool:
        """Returns whether the entry of `outcome` cancels the orders of its session."""
        kind = outcome.outcome_type, outcome.entry_type
        if self.rules_version >= 5 and kind in ((p.CONTROL, p.SESSION_FENCE), (p.CONTROL, p.SESSION_END)):
            has_ended = previous_head.request_sequence & p.MAX_COUNTER == p.MAX_COUNTER
            return self.deadlines.apply_login_entry(outcome, previous_head.request_sequence, p.has_cancel_on_disconnect(previous_head) and not has_ended,
                                                    outcome.session_id in self.acknowledged_session_ids)
        if self.rules_version >= 5 and kind == (p.SESSION_SUPERSEDED, p.GATEWAY_LOST):
            return self.last_loss_skips_grace or self.deadlines.start_deadline(
                outcome.session_id, outcome.request_sequence, outcome.timestamp_nanos, True)
        if kind == (p.CONTROL, p.SESSION_FENCE):
            return self.deadlines.apply_fence(outcome, previous_head.request_sequence, p.has_cancel_on_disconnect(previous_head))
        if kind == (p.SESSION_SUPERSEDED, p.GATEWAY_LOST) or kind == (p.CONTROL, p.SESSION_END) and outcome.cancel_on_disconnect == 1:
            return self.deadlines.end_login(outcome.session_id, outcome.request_sequence, outcome)
        return kind == (p.CONTROL, p.REVOKE_SESSION)

    def apply_outcome(self, outcome):
        self.apply_cancellation(outcome)
        repeats_state = outcome.outcome_type in (p.OPEN_ORDER, p.REPLACED) and not outcome.reason
        if not outcome.order_id or repeats_state or outcome.entry_type in p.FUNDS_COMMAND_TYPES:
            return
        if outcome.order_id in self.cancelled_order_ids:
            self.cancelled_order_ids.remove(outcome.order_id)
            return
        session_id = self.account_orders[outcome.account_id].pop(outcome.order_id, outcome.session_id)
        if previous := self.orders.pop(outcome.order_id, None):
            self.change_level(previous[0], -previous[1])
        # Both orders of an uncross's trade stay at their own prices.
        is_auction_fill = outcome.reason == AUCTION_FILL
        if (outcome.placement or is_auction_fill) and outcome.remaining_quantity:
            level = previous[0] if is_auction_fill else (outcome.side, outcome.price)
            self.orders[outcome.order_id] = level, outcome.remaining_quantity
            self.account_orders[outcome.account_id][outcome.order_id] = session_id
            self.change_level(level, outcome.remaining_quantity)


class MarketDataCheck:
    def __init__(self, name, pair, end_time, streams, findings):
        self.name, self.pair, self.streams, self.findings = name, pair, streams, findings
        self.deadline_nanos = (end_time - DELIVERY_TIMEOUT_SECONDS) * 1e9
        self.subscriptions = dict(book=[], trades=[])

    def report_violation(self, kind, detail):
        self.findings.report_violation(kind, f"{self.name} pair_id={self.pair.pair_id} {detail}")

    def check_records(self, records):
        symbol, after_sequences = json.dumps(self.pair.symbol).encode(), {}
        for direction, _, text in records:
            if direction not in (SENT, RECEIVED) or symbol not in text and b'"disconnect"' not in text:
                continue
            message = json.loads(text)
            if message["type"] == "subscribe":
                after_sequences[message["channel"]] = message.get("after_sequence")
            elif message["type"] == "subscribed":
                self.add_subscription(message, after_sequences[message["channel"]])
            elif message["type"] in ("snapshot", "update", "trades"):
                self.add_message(message)
            elif not message.get("retryable", True):
                self.report_violation("fatal_disconnect", str(message))
        if all(self.subscriptions.values()):
            self.check_books(self.subscriptions["book"])
            self.check_trades(self.subscriptions["trades"])
        else:
            self.report_violation("empty_recording", "a channel was never subscribed")

    def add_subscription(self, message, after_sequence):
        self.findings.counts[f"market_data.{'resumes' if message['resumed'] else 'subscriptions'}"] += 1
        if not message["resumed"]:
            self.subscriptions[message["channel"]].append(Subscription(message["sequence"], message["sequence"]))
        elif after_sequence is None:
            self.report_violation("market_data_gap", f"no after_sequence was sent for {message}")

    def add_message(self, message):
        subscription = self.subscriptions["trades" if message["type"] == "trades" else "book"][-1]
        if not message.get("previous_sequence", 0) <= subscription.sequence <= message["sequence"]:
            self.report_violation("market_data_gap", f"{message['type']} sequence={message['sequence']} "
                                  f"previous_sequence={message.get('previous_sequence')} after {subscription.sequence}")
        if message["type"] == "trades":
            # The first message after a resume may repeat trades.
            message["trades"] = [trade for trade in message["trades"] if trade["sequence"] > subscription.sequence]
        subscription.sequence = message["sequence"]
        subscription.messages.append(message)

    def check_books(self, subscriptions):
        book, outcomes, sequence = StreamBook(), self.streams.iterate_outcomes(self.pair.pair_id), 0
        messages = [(message, subscription) for subscription in subscriptions for message in subscription.messages]
        for message, subscription in sorted(messages, key=lambda item: item[0]["sequence"]):
            while sequence < message["sequence"]:
                if not (outcome := next(outcomes, None)):
                    self.report_violation("lost_outcome", f"the stream ends before sequence={message['sequence']}")
                    return
                book.apply_outcome(outcome)
                sequence = outcome.sequence
            self.check_book_message(message, subscription, book)
        last = subscriptions[-1]
        for outcome in outcomes:
            if outcome.timestamp_nanos < self.deadline_nanos:
                book.apply_outcome(outcome)
        if not last.is_complete or self.find_differences(last, book, []):
            self.report_violation("market_data_stale", f"the book ends at sequence={last.sequence}")

    def check_book_message(self, message, subscription, book):
        totals = {(side, int(self.pair.parse_price(price))): self.pair.parse_quantity(total)
                  for side, name in ((p.BUY, "bids"), (p.SELL, "asks")) for price, total in message[name]}
        subscription.levels.update(totals)
        if message.get("last"):
            subscription.is_complete, subscription.change_index = True, len(book.changed_levels)
            totals = [*subscription.levels, *book.levels]
        if subscription.is_complete:
            self.findings.counts["market_data.compared_books"] += 1
            if differences := self.find_differences(subscription, book, totals):
                self.report_violation("market_data_book", f"sequence={message['sequence']} {differences[:3]}")

    @staticmethod
    def find_differences(subscription, book, received_levels):
        """Compares the levels that either side has changed since the previous call."""
        levels = {*received_levels, *book.changed_levels[subscription.change_index:]}
        subscription.change_index = len(book.changed_levels)
        return [f"{level=} total={subscription.levels.get(level, 0)} expected={book.levels[level]}"
                for level in levels if subscription.levels.get(level, 0) != book.levels[level]]

    def check_trades(self, subscriptions):
        fills = [outcome for outcome in self.streams.iterate_outcomes(self.pair.pair_id)
                 if outcome.outcome_type == p.FILL and outcome.placement]
        for subscription in subscriptions:
            expected = [(fill.sequence, fill.timestamp_nanos, "buy" if fill.side == p.SELL else "sell", fill.price, fill.quantity)
                        for fill in fills if subscription.start_sequence < fill.sequence <= subscription.sequence]
            actual = [(trade["sequence"], int(trade["timestamp_nanos"]), trade["taker_side"],
                       self.pair.parse_price(trade["price"]), self.pair.parse_quantity(trade["quantity"]))
                      for message in subscription.messages for trade in message["trades"]]
            self.findings.counts["market_data.compared_trades"] += len(actual)
            if actual != expected:
                self.report_violation("market_data_trades", f"differing trades: {sorted(set(actual) ^ set(expected))[:3]}")
        if any(fill.sequence > subscriptions[-1].sequence and fill.timestamp_nanos < self.deadline_nanos for fill in fills):
            self.report_violation("market_data_stale", f"the trades end at sequence={subscriptions[-1].sequence}")

"""A matcher written from docs/matching-rules.md. An entry is an Outcome that has only the entry's fields."""
from bisect import bisect_left, insort
from collections import defaultdict
from dataclasses import dataclass

import protocol as p
from auction import Uncross
from deadlines import EXPIRING_CONTROL_TYPES, Deadlines, skips_grace_periods
from funds import INSUFFICIENT_FUNDS, FUNDS_NOT_RECONCILED, Funds
from price_band import BandReference
from protocol import Outcome
from rejection import Rejection, require_condition
from scans import MAX_STEP_COUNT, ScanScheduler
from text_identifiers import NO_TEXTS, create_continuations

(INVALID_ENTRY_TYPE, PAIR_NOT_CONFIGURED, PAIR_HALTED, PAIR_CANCEL_ONLY, INVALID_SIDE, INVALID_ORDER_TYPE,
 INVALID_SELF_TRADE_PREVENTION, INVALID_CLIENT_ORDER_ID, INVALID_PRICE, INVALID_QUANTITY, NOTIONAL_OVERFLOW,
 DUPLICATE_CLIENT_ORDER_ID, UNKNOWN_ORDER, QUANTITY_NOT_ABOVE_FILLED, ACCOUNT_ORDER_LIMIT, BOOK_FULL,
 POST_ONLY_WOULD_TRADE, ACCOUNT_MISMATCH, REQUESTED, UNFILLED, SELF_TRADE, MASS_CANCEL, DISCONNECTED,
 OPERATOR, KEY_REVOKED, PAIR_DELISTED, PRICE_BAND, PRICE_INCREMENT, QUANTITY_INCREMENT, REPORTS_PENDING,
 ACCOUNT_DISABLED) = range(1, 32)
PAIR_AUCTION, PAIR_UNCROSSING, INVALID_TIMEOUT, CANCEL_ALL_AFTER = range(45, 49)
OPEN, CANCEL_ONLY, HALTED, DELISTED, AUCTION = range(5)
LAST_STATUSES_BY_VERSION = {1: HALTED, 2: DELISTED, 3: DELISTED, 4: AUCTION, 5: AUCTION, 6: AUCTION}
MAX_CANCEL_TIMEOUT_MILLIS = 3_600_000
MAX_CHECKED_ORDER_COUNT = 4096
LAST_ENTRY_TYPES_BY_VERSION = {1: p.CANCEL_ACCOUNT, 2: p.TRADING_RULES, 3: p.ACCESS_REVISION, 4: p.CANCEL_ALL_AFTER, 5: p.CANCEL_ALL_AFTER, 6: p.CANCEL_ALL_AFTER}
SESSION_ENTRY_TYPES = {*range(p.NEW_ORDER, p.LIST_ORDERS + 1), *p.FUNDS_COMMAND_TYPES, p.SESSION_FENCE, p.SESSION_END,
                       p.CANCEL_ALL_AFTER}
# What a disabled session may send.
DISABLED_SESSION_TYPES = (p.CANCEL, p.MASS_CANCEL, p.LIST_ORDERS, p.QUERY_FUNDS, p.CANCEL_ALL_AFTER)
RESTING_TYPES = (p.GOOD_TILL_CANCELLED, p.POST_ONLY)
FIELD_INDEXES = {name: index for index, name in enumerate(Outcome._fields)}


@dataclass
class SessionState:
    account_id: int
    request_sequence: int = 0
    gateway_id: int = 0
    cancel_on_disconnect: bool = False
    chain_end: int = 0
    chain_end_timestamp_nanos: int = 0
    is_revoked: bool = False
    is_disabled: bool = False


@dataclass
class Order:
    order_id: int
    session_id: int
    account_id: int
    client_order_id: int
    side: int
    order_type: int
    self_trade_prevention: int
    price: int
    quantity: int
    filled_quantity: int = 0
    quote_amount: int = 0  # The remaining budget of a QUOTE_MARKET order.
    priority: tuple = ()
    pending_cancellation: tuple = ()  # Its reason and entryType.
    cancellation_rank: tuple[int, bool, bool] = 0, False, False
    listing_session_id: int = 0  # The session that has a pending OPEN_ORDER.
    text: str = ""

    @property
    def remaining_quantity(self):
        return self.quantity - self.filled_quantity

    def get_fields(self, **overrides):
        return dict(order_id=self.order_id, client_order_id=self.client_order_id, side=self.side,
                    order_type=self.order_type, self_trade_prevention=self.self_trade_prevention, price=self.price,
                    quantity=self.quantity, remaining_quantity=self.remaining_quantity,
                    filled_quantity=self.filled_quantity) | overrides


class Matcher:
    def __init__(self):
        self.sequence = self.entry_sequence = 0
        self.configuration, self.status, self.rules_version = None, OPEN, 1
        self.price_increment, self.quantity_increment, self.band_basis_points, self.last_trade_price = 1, 1, 0, 0
        self.band_reference, self.trading_rules_revision = None, 0
        self.sessions = {}
        self.highest_nanos = self.largest_decrease_nanos = self.highest_before_decrease_nanos = 0
        self.account_orders = defaultdict(dict)  # accountId: {orderId: Order}, in the order of entering the book
        self.client_orders = {}  # (accountId, clientOrderId): Order
        self.books = {p.BUY: [], p.SELL: []}  # (priority, Order), best last
        self.entry, self.texts, self.outcomes = None, NO_TEXTS, []
        self.scans = ScanScheduler(
            self.account_orders.__getitem__,
            lambda account_id, order_id: self.emit_pending_reports(self.account_orders[account_id][order_id]))
        self.funds = Funds(lambda account_id: self.scans.run_scan_while(account_id, lambda: True, lambda: True))
        self.deadlines, self.uncross, self.auction_end_nanos = Deadlines(), Uncross(self), 0

    def apply_entry(self, entry, entry_sequence, texts=NO_TEXTS):
        """Returns the entry's outcomes. `texts` are those of its continuations."""
        self.entry, self.entry_sequence, self.texts, self.outcomes = entry, entry_sequence, texts, []
        self.scans.start_entry(has_step_limit=self.rules_version >= 2)
        if entry.entry_type in SESSION_ENTRY_TYPES:
            self.apply_session_entry(entry)
        else:
            self.apply_control_entry(entry)
        return self.outcomes

    def emit_continuations(self, session_id: int, texts: tuple[str, ...]) -> int:
        """Returns the sequence of the last one, or 0."""
        session, last_sequence = self.sessions[session_id], 0
        for continuation in create_continuations(texts) if any(texts) else ():
            self.emit_outcome(continuation, False, entry_type=p.CONTINUATION, session_id=session_id, account_id=session.account_id,
                              gateway_id=session.gateway_id, previous_session_sequence=last_sequence or session.chain_end)
            last_sequence = self.sequence
        return last_sequence

    def emit_outcome(self, template, is_chained, continuation_sequence=0, **fields):
        self.sequence += 1
        if continuation_sequence:
            fields["cancel_on_disconnect"] = template.cancel_on_disconnect + 2 * (self.sequence - continuation_sequence)
        self.record_timestamp()
        if is_chained:
            session = self.sessions[fields.get("session_id", template.session_id)]
            fields["previous_session_sequence"], session.chain_end = session.chain_end, self.sequence
            session.chain_end_timestamp_nanos = self.entry.timestamp_nanos
        fields.setdefault("entry_type", self.entry.entry_type)
        fields.update(sequence=self.sequence, entry_sequence=self.entry_sequence, timestamp_nanos=self.entry.timestamp_nanos)
        values = list(template)  # Faster than _replace.
        for name, value in fields.items():
            values[FIELD_INDEXES[name]] = value
        self.outcomes.append(Outcome._make(values))

    def record_timestamp(self):
        if self.entry.timestamp_nanos < self.highest_nanos:
            self.largest_decrease_nanos = max(self.largest_decrease_nanos, self.highest_nanos - self.entry.timestamp_nanos)
            self.highest_before_decrease_nanos = self.highest_nanos
        else:
            self.highest_nanos = self.entry.timestamp_nanos

    def emit_ack(self, texts=None, outcome_type=p.ACCEPTED, **fields):
        continuation_sequence = self.emit_continuations(self.entry.session_id, texts or self.texts)
        self.emit_outcome(self.entry, True, continuation_sequence, outcome_type=outcome_type, **fields)

    def emit_report(self, outcome_type, order, placement, session_id=None, continuation_sequence=0, **overrides):
        session_id = order.session_id if session_id is None else session_id
        continuation_sequence = continuation_sequence or self.emit_continuations(session_id, (order.text,))
        self.emit_outcome(Outcome(), True, continuation_sequence, outcome_type=outcome_type, placement=placement, session_id=session_id,
                          account_id=order.account_id, gateway_id=self.sessions[session_id].gateway_id,
                          **order.get_fields(**overrides))

    def expire_deadlines(self, nanos: int) -> None:
        for account_id, session_id in self.deadlines.expire_deadlines(nanos):
            if session_id is None:
                self.cancel_orders(account_id, CANCEL_ALL_AFTER, lambda order: True)
            else:
                self.cancel_session_orders(session_id)

    def expire_before_entry(self, entry: Outcome) -> None:
        if self.rules_version >= 5 and self.deadlines.find_due_keys(entry.timestamp_nanos):
            self.entry = entry._replace(entry_type=p.SESSION_TIMEOUT)
            self.expire_deadlines(entry.timestamp_nanos)
            self.entry = entry
            self.scans.start_entry(has_step_limit=True)

    def apply_control_entry(self, entry):
        if entry.entry_type in EXPIRING_CONTROL_TYPES:
            self.expire_before_entry(entry)
        is_known = p.NEW_ORDER <= entry.entry_type <= LAST_ENTRY_TYPES_BY_VERSION[max(1, self.rules_version)]
        self.emit_outcome(entry, False, outcome_type=p.CONTROL, reason=0 if is_known else INVALID_ENTRY_TYPE)
        if entry.entry_type == p.PAIR_CONFIGURATION:
            self.rules_version = entry.side
            self.configuration = dict(
                max_price=entry.request_sequence, min_quantity=entry.client_order_id, max_quantity=entry.price,
                max_account_order_count=entry.quantity & 0xFFFFFFFF, max_resting_order_count=entry.quantity >> 32)
            self.update_band_reference()
        elif entry.entry_type == p.TRADING_STATUS and self.status != DELISTED:
            if entry.side <= LAST_STATUSES_BY_VERSION[max(1, self.rules_version)]:
                self.auction_end_nanos = entry.client_order_id
                self.set_status(entry.side)
        elif entry.entry_type == p.UNCROSS:
            self.uncross.take_steps()
        elif entry.entry_type == p.SESSION_TIMEOUT and is_known:
            self.deadlines.shift_deadlines(entry.quantity if self.rules_version >= 5 else 0)
            self.expire_deadlines(entry.price)
        elif entry.entry_type == p.TRADING_RULES and is_known:
            self.price_increment, self.quantity_increment = max(1, entry.request_sequence), max(1, entry.client_order_id)
            self.band_basis_points = entry.price & 0xFFFFFFFF
            self.update_band_reference()
            if self.band_reference and entry.quantity > 0 and entry.related_id & 0xFFFFFFFF > self.trading_rules_revision:
                self.band_reference.price, self.band_reference.period = entry.quantity, None
            self.trading_rules_revision = entry.price >> 32
        elif entry.entry_type == p.FUNDS_RULES and is_known:
            self.funds.apply_rules(entry, {order.order_id for order in self.client_orders.values()})
            self.uncross.is_running &= not self.funds.unfunded_order_ids
        elif entry.entry_type == p.EPOCH_START:
            self.funds.apply_epoch_start(entry)
            self.uncross.is_running &= self.funds.is_reconciled
        elif entry.entry_type == p.CANCEL_ACCOUNT:
            self.cancel_orders(entry.account_id, OPERATOR, lambda order: True)
        elif entry.entry_type == p.GATEWAY_LOST:
            for session_id, session in self.sessions.items():
                if session.gateway_id == entry.gateway_id and session.cancel_on_disconnect:
                    if session.chain_end and self.rules_version >= 2:
                        session.request_sequence |= p.MAX_COUNTER
                        self.emit_login_end(session_id)
                    session.cancel_on_disconnect = False
                    if not session.chain_end and self.deadlines.get_grace_nanos(session_id, session.request_sequence):
                        continue
                    if skips_grace_periods(entry, self.rules_version) or (
                            self.deadlines.start_deadline(session_id, session.request_sequence, entry.timestamp_nanos, bool(session.chain_end))
                            if self.rules_version >= 5 else self.deadlines.end_login(session_id, session.request_sequence, entry)):
                        self.cancel_session_orders(session_id)
        elif entry.entry_type == p.REVOKE_SESSION and is_known:
            session = self.get_or_add_session(entry)
            session.is_revoked, session.cancel_on_disconnect = True, False
            self.cancel_session_orders(entry.session_id, KEY_REVOKED)
        elif entry.entry_type in (p.DISABLE_SESSION, p.ENABLE_SESSION) and is_known:
            session = self.get_or_add_session(entry)
            session.is_disabled = entry.entry_type == p.DISABLE_SESSION
        elif entry.entry_type == p.CONTINUE_SCANS and is_known:
            while self.is_emptying_book() and self.scans.remaining_step_count:
                self.scans.remaining_step_count -= 1
                _, order = (self.books[p.BUY] or self.books[p.SELL])[-1]
                if not order.listing_session_id and not order.pending_cancellation:
                    order.pending_cancellation = PAIR_DELISTED if self.status == DELISTED else INSUFFICIENT_FUNDS, p.CONTINUE_SCANS
                self.emit_pending_reports(order)
            self.scans.continue_scans()

    def get_or_add_session(self, entry: Outcome) -> SessionState:
        self.deadlines.add_session(entry.session_id, entry.account_id)
        return self.sessions.setdefault(entry.session_id, SessionState(entry.account_id))

    def set_status(self, status: int) -> None:
        self.status = status
        if status == OPEN:
            self.uncross.open_pair()
            self.uncross.take_steps()
        else:
            self.uncross.is_running = False

    def has_auction_ended(self, nanos: int) -> bool:
        return self.status == AUCTION and 1 <= self.auction_end_nanos <= nanos

    def is_emptying_book(self) -> bool:
        return bool(self.client_orders if self.status == DELISTED else self.funds.unfunded_order_ids)

    def update_band_reference(self) -> None:
        is_enabled = self.rules_version >= 4 and 1 <= self.band_basis_points <= 10_000
        self.band_reference = (self.band_reference or BandReference(self.last_trade_price)) if is_enabled else None

    def emit_login_end(self, session_id):
        self.emit_outcome(Outcome(), False, outcome_type=p.SESSION_SUPERSEDED, reason=DISCONNECTED, session_id=session_id,
                          gateway_id=self.entry.gateway_id, request_sequence=self.sessions[session_id].request_sequence)

    def apply_session_entry(self, entry):
        session = self.get_or_add_session(entry)
        generation = session.request_sequence >> p.GENERATION_SHIFT
        if entry.request_sequence >> p.GENERATION_SHIFT < generation:
            self.emit_outcome(Outcome(), False, outcome_type=p.SESSION_SUPERSEDED, session_id=entry.session_id,
                              gateway_id=entry.gateway_id, request_sequence=generation << p.GENERATION_SHIFT)
            return
        is_repeated_fence = (self.rules_version >= 5 and entry.entry_type == p.SESSION_FENCE and entry.price == 1
                             and entry.request_sequence == session.request_sequence
                             and session.request_sequence & p.MAX_COUNTER != p.MAX_COUNTER)
        if entry.request_sequence <= session.request_sequence and not is_repeated_fence:
            if session.request_sequence & p.MAX_COUNTER == p.MAX_COUNTER and self.rules_version >= 2:
                self.emit_login_end(entry.session_id)
            return
        self.expire_before_entry(entry)
        previous_login = session.request_sequence, session.cancel_on_disconnect
        session.request_sequence, session.gateway_id = entry.request_sequence, entry.gateway_id
        session.cancel_on_disconnect = entry.cancel_on_disconnect == 1
        if entry.entry_type == p.SESSION_FENCE:
            self.record_timestamp()
            fence_data = dict(remaining_quantity=self.largest_decrease_nanos, filled_quantity=self.highest_before_decrease_nanos,
                              order_id=session.chain_end_timestamp_nanos,
                              quantity=int(bool(self.account_orders[session.account_id])))
            if self.rules_version >= 5:
                cancels_orders = self.deadlines.apply_login_entry(entry, *previous_login, bool(session.chain_end))
                fence_data["client_order_id"] = int(self.deadlines.is_running(entry.session_id))
            else:
                cancels_orders = self.deadlines.apply_fence(entry if self.rules_version >= 4 else entry._replace(related_id=0), *previous_login)
            self.emit_outcome(entry, False, outcome_type=p.CONTROL, previous_session_sequence=session.chain_end,
                              **(fence_data if self.rules_version >= 3 else {}))
            if cancels_orders:
                self.cancel_session_orders(entry.session_id)
        elif entry.entry_type == p.SESSION_END:
            self.emit_outcome(entry, False, outcome_type=p.CONTROL)
            if self.rules_version >= 5:
                cancels_orders = self.deadlines.apply_login_entry(entry, *previous_login, bool(session.chain_end))
            else:
                cancels_orders = session.cancel_on_disconnect and self.deadlines.end_login(entry.session_id, entry.request_sequence, entry)
            if cancels_orders:
                self.cancel_session_orders(entry.session_id)
            session.cancel_on_disconnect = False
        else:
            try:
                require_condition(not session.is_revoked, KEY_REVOKED)
                require_condition(not session.is_disabled or entry.entry_type in DISABLED_SESSION_TYPES, ACCOUNT_DISABLED)
                if entry.entry_type in p.FUNDS_COMMAND_TYPES:
                    self.emit_ack(**self.funds.apply_command(entry._replace(entry_sequence=self.entry_sequence), session.account_id,
                                                             self.status in (OPEN, AUCTION), self.status == DELISTED))
                elif entry.entry_type == p.CANCEL_ALL_AFTER:
                    require_condition(self.rules_version >= 4, PAIR_NOT_CONFIGURED)
                    require_condition(0 <= entry.quantity <= MAX_CANCEL_TIMEOUT_MILLIS, INVALID_TIMEOUT)
                    self.deadlines.set_cancel_deadline(entry)
                    self.emit_ack()
                else:
                    self.emit_preceding_reports(entry, session.account_id)
                    self.apply_command(entry, session.account_id)
            except Rejection as rejection:
                self.emit_ack(outcome_type=p.REJECTED, reason=rejection.args[0])

    def emit_pending_reports(self, order):
        """Returns whether the order is still open. `order` may be None."""
        if order and order.listing_session_id:
            self.emit_report(p.OPEN_ORDER, order, 1, session_id=order.listing_session_id, entry_type=p.LIST_ORDERS)
            order.listing_session_id = 0
        if order and order.pending_cancellation:
            reason, entry_type = order.pending_cancellation
            self.cancel_resting_order(order, reason, entry_type=entry_type)
        return bool(order) and not order.pending_cancellation

    def emit_preceding_reports(self, entry, account_id):
        """Emits the pending reports that precede the checks of a command."""
        order = self.client_orders.get((account_id, entry.client_order_id))
        side = entry.side if entry.entry_type == p.NEW_ORDER else 0
        if self.emit_pending_reports(order) and entry.entry_type == p.REPLACE:
            self.emit_pending_reports(self.client_orders.get((account_id, entry.related_id)))
            side = order.side
        if side in (p.BUY, p.SELL) and entry.price >= (0 if self.rules_version >= 3 else 1):
            while (maker := self.find_maker(side, entry.price)) and maker.pending_cancellation:
                self.emit_pending_reports(maker)
        if entry.entry_type == p.NEW_ORDER and self.configuration:
            self.scans.run_scan_while(account_id, lambda: self.is_account_full(account_id), lambda: self.rules_version >= 3)
            if not self.is_account_full(account_id):
                self.scans.run_queued_scans_while(self.is_book_full, self.rules_version >= 3)
        elif entry.entry_type == p.LIST_ORDERS and not entry.client_order_id:
            self.scans.run_scan_while(account_id, lambda: True,
                                      lambda: self.rules_version >= 3 and len(self.account_orders[account_id]) <= MAX_STEP_COUNT)
        if self.funds.is_enabled and side in (p.BUY, p.SELL):
            self.scans.run_scan_while(account_id, lambda: not self.funds.covers_entry(entry, account_id, side), lambda: True)

    def is_account_full(self, account_id):
        return len(self.account_orders[account_id]) >= self.configuration["max_account_order_count"]

    def is_book_full(self):
        return len(self.client_orders) >= self.configuration["max_resting_order_count"]

    def apply_command(self, entry, account_id):
        require_condition(self.configuration, PAIR_NOT_CONFIGURED)
        require_condition(self.status != DELISTED or entry.entry_type == p.LIST_ORDERS, PAIR_DELISTED)
        require_condition(self.status != HALTED or entry.entry_type == p.LIST_ORDERS, PAIR_HALTED)
        require_condition(not self.uncross.is_running or entry.entry_type == p.LIST_ORDERS, PAIR_UNCROSSING)
        if entry.entry_type in (p.NEW_ORDER, p.REPLACE):
            require_condition(self.status in (OPEN, AUCTION) and not self.funds.unfunded_order_ids, PAIR_CANCEL_ONLY)
            require_condition(self.funds.is_reconciled, FUNDS_NOT_RECONCILED)
        handlers = self.place_order, self.cancel_order, self.replace_order, self.cancel_all_orders, self.list_orders
        handlers[entry.entry_type - p.NEW_ORDER](entry, account_id)

    def validate_amounts(self, entry: Outcome, order_type: int) -> None:
        limits, price, quantity = self.configuration, entry.price, entry.quantity
        is_market = order_type in (p.MARKET, p.QUOTE_MARKET)
        require_condition(price == 0 if is_market else 1 <= price <= limits["max_price"], INVALID_PRICE)
        require_condition(max(1, limits["min_quantity"]) <= quantity <= limits["max_quantity"], INVALID_QUANTITY)
        require_condition(price % self.price_increment == 0, PRICE_INCREMENT)
        require_condition(quantity % self.quantity_increment == 0, QUANTITY_INCREMENT)
        require_condition(price * quantity < 1 << 63, NOTIONAL_OVERFLOW)
        self.funds.check_notional(entry, order_type)

    def find_order(self, account_id, client_order_id):
        require_condition((account_id, client_order_id) in self.client_orders, UNKNOWN_ORDER)
        order = self.client_orders[account_id, client_order_id]
        require_condition(self.texts[0] in ("", order.text), UNKNOWN_ORDER)
        return order

    def is_scoped(self, entry):
        return entry.side and self.rules_version >= 3

    def get_unscoped_related_id(self, entry):
        return 0 if self.is_scoped(entry) else entry.related_id

    def find_order_to_change(self, entry, account_id):
        order = self.find_order(account_id, entry.client_order_id)
        if self.is_scoped(entry):
            require_condition(entry.related_id in (0, order.order_id), UNKNOWN_ORDER)
            require_condition((order.side, order.session_id) == (entry.side, entry.session_id), UNKNOWN_ORDER)
        return order

    def iterate_makers(self, side, price):
        """Yields the opposite orders within the limit, best first. A price of 0 has no limit."""
        for _, maker in reversed(self.books[p.BUY + p.SELL - side]):
            if price and (maker.price > price if side == p.BUY else maker.price < price):
                return
            yield maker

    def find_maker(self, side, price):
        return next(self.iterate_makers(side, price), None)

    def find_quote(self, taker_side):
        """Returns the best opposite order that counts for the reference price."""
        account_id = self.sessions[self.entry.session_id].account_id
        return next((maker for maker in self.iterate_makers(taker_side, 0)
                     if self.rules_version < 3 or not (maker.pending_cancellation or maker.account_id == account_id)), None)

    def compute_reference_price(self) -> int:
        """Returns 0 if no band applies."""
        if self.band_reference and self.band_reference.price:
            return self.band_reference.price
        bid, ask = self.find_quote(p.SELL), self.find_quote(p.BUY)
        if not (self.last_trade_price or bid or ask):
            return 0
        reference = self.last_trade_price or ((bid or ask).price + (ask or bid).price) // 2
        return max(bid.price if bid else 0, min(reference, ask.price if ask else reference))

    def compute_band(self, side, price):
        """Returns the prices at which an incoming order may trade. Rejects one that crosses only at other prices."""
        band = range(1 << 63)
        if (maker := self.find_maker(side, price)) and 1 <= self.band_basis_points <= 10_000:
            if self.band_reference:
                self.band_reference.end_due_period(self.entry.timestamp_nanos, self.band_basis_points)
            if not (reference := self.compute_reference_price()):
                return band
            width = reference * self.band_basis_points // 10_000
            band = range(reference + width + 1) if side == p.BUY else range(reference - width, 1 << 63)
            require_condition(maker.price in band, PRICE_BAND)
        return band

    def check_crossing(self, side: int, price: int, order_type: int) -> tuple[bool, range]:
        """Returns whether the order is applied as one that crosses, and the prices at which it may trade."""
        crosses = self.find_maker(side, price) is not None
        require_condition(not (crosses and order_type == p.POST_ONLY), POST_ONLY_WOULD_TRADE)
        if self.status == AUCTION:
            require_condition(order_type in RESTING_TYPES, PAIR_AUCTION)
            return False, range(0)
        return crosses, self.compute_band(side, price)

    def insert_order(self, order):
        order.priority = (order.price if order.side == p.BUY else -order.price, -self.entry_sequence)
        insort(self.books[order.side], (order.priority, order))
        self.account_orders[order.account_id][order.order_id] = order
        self.client_orders[order.account_id, order.client_order_id] = order
        self.funds.update_reservation(order, order.remaining_quantity)

    def remove_order(self, order):
        self.funds.update_reservation(order, 0)
        book = self.books[order.side]
        del book[bisect_left(book, (order.priority,))]
        del self.account_orders[order.account_id][order.order_id]
        del self.client_orders[order.account_id, order.client_order_id]
        self.scans.remove_order(order.account_id, order.order_id)

    def cancel_resting_order(self, order, reason, **overrides):
        self.remove_order(order)
        self.emit_report(p.CANCELLED, order, 1, reason=reason, remaining_quantity=0, **overrides)

    def cancel_orders(self, account_id, reason, is_selected):
        for order in filter(is_selected, self.account_orders[account_id].values()):
            # Within one entry, a cancel deadline outranks a grace period, which outranks the entry's own reason.
            rank = self.entry_sequence, self.entry.entry_type == p.SESSION_TIMEOUT, reason == CANCEL_ALL_AFTER
            if rank >= order.cancellation_rank:
                order.pending_cancellation, order.cancellation_rank = (reason, self.entry.entry_type), rank
        self.scans.request_pass(account_id)

    def cancel_session_orders(self, session_id, reason=DISCONNECTED):
        self.cancel_orders(self.sessions[session_id].account_id, reason, lambda order: order.session_id == session_id)

    def place_order(self, entry, account_id):
        require_condition(entry.side in (p.BUY, p.SELL), INVALID_SIDE)
        is_quote_market = (entry.order_type, entry.side) == (p.QUOTE_MARKET, p.BUY) and self.rules_version >= 4
        require_condition(p.GOOD_TILL_CANCELLED <= entry.order_type <= p.MARKET or is_quote_market, INVALID_ORDER_TYPE)
        require_condition(entry.self_trade_prevention <= p.CANCEL_BOTH, INVALID_SELF_TRADE_PREVENTION)
        require_condition(entry.client_order_id > 0, INVALID_CLIENT_ORDER_ID)
        self.validate_amounts(entry, entry.order_type)
        require_condition((account_id, entry.client_order_id) not in self.client_orders, DUPLICATE_CLIENT_ORDER_ID)
        self.funds.check_new_order(entry, account_id)
        can_rest = entry.order_type in RESTING_TYPES
        if can_rest:
            require_condition(not self.is_account_full(account_id), ACCOUNT_ORDER_LIMIT)
            require_condition(not self.is_book_full(), BOOK_FULL)
        crosses, band = self.check_crossing(entry.side, entry.price, entry.order_type)
        order = Order(self.entry_sequence, entry.session_id, account_id, entry.client_order_id, entry.side,
                      entry.order_type, entry.self_trade_prevention, entry.price, entry.quantity, quote_amount=entry.related_id,
                      text=self.texts[0])
        rests = can_rest and not crosses
        self.emit_ack(order_id=order.order_id, remaining_quantity=order.quantity, placement=int(rests))
        if rests:
            self.insert_order(order)
        else:
            self.match_order(order, band)

    def can_fill_order(self, taker, band):
        available_quantity = 0
        has_count_limit = self.rules_version == 2 and (
            len(self.account_orders[taker.account_id]) > MAX_CHECKED_ORDER_COUNT or self.scans.queued_account_ids)
        for index, maker in enumerate(self.iterate_makers(taker.side, taker.price)):
            if maker.price not in band or (has_count_limit and index == MAX_CHECKED_ORDER_COUNT):
                break
            if maker.pending_cancellation:
                continue
            if maker.account_id != taker.account_id:
                available_quantity += maker.remaining_quantity
                if available_quantity >= taker.quantity:
                    return True
            elif taker.self_trade_prevention != p.CANCEL_MAKER:
                break
        return False

    def match_order(self, taker, band):
        can_trade = taker.order_type != p.FILL_OR_KILL or self.can_fill_order(taker, band)
        while can_trade and taker.remaining_quantity and (maker := self.find_maker(taker.side, taker.price)):
            if not self.emit_pending_reports(maker):
                continue
            if maker.price not in band:
                self.emit_report(p.CANCELLED, taker, 0, reason=PRICE_BAND, remaining_quantity=0)
                return
            if maker.account_id == taker.account_id:
                if taker.self_trade_prevention != p.CANCEL_TAKER:
                    self.cancel_resting_order(maker, SELF_TRADE)
                if taker.self_trade_prevention != p.CANCEL_MAKER:
                    self.emit_report(p.CANCELLED, taker, 0, reason=SELF_TRADE, remaining_quantity=0)
                    return
                continue
            quantity = min(maker.remaining_quantity, taker.remaining_quantity,
                           self.funds.compute_affordable_quantity(taker, maker.price, self.quantity_increment))
            if not quantity:
                reason = INSUFFICIENT_FUNDS if taker.order_type == p.MARKET else UNFILLED
                self.emit_report(p.CANCELLED, taker, 0, reason=reason, remaining_quantity=0)
                return
            if self.band_reference:
                self.band_reference.add_trade(maker.price, quantity, self.entry.timestamp_nanos)
            self.execute_trade(maker, taker, maker.price, quantity)
        if taker.remaining_quantity and taker.order_type == p.GOOD_TILL_CANCELLED:
            self.insert_order(taker)
            self.emit_report(p.RESTED, taker, 1)
        elif taker.remaining_quantity:
            self.emit_report(p.CANCELLED, taker, 0, reason=UNFILLED, remaining_quantity=0)

    def execute_trade(self, maker: Order, taker: Order, price: int, quantity: int, reason: int = 0) -> None:
        self.last_trade_price = price
        maker.filled_quantity += quantity
        taker.filled_quantity += quantity
        fees = self.funds.settle_trade(maker, taker, price, quantity, self.rules_version)
        maker_sequence, taker_sequence = (self.emit_continuations(order.session_id, (order.text,)) for order in (maker, taker))
        for order, other, placement, continuation_sequence in ((maker, taker, 1, maker_sequence), (taker, maker, 0, taker_sequence)):
            self.emit_report(p.FILL, order, placement, price=price, quantity=quantity, related_id=other.order_id, reason=reason,
                             request_sequence=fees[order.order_id], continuation_sequence=continuation_sequence)
        if not maker.remaining_quantity:
            self.remove_order(maker)

    def cancel_order(self, entry, account_id):
        order = self.find_order_to_change(entry, account_id)
        self.remove_order(order)
        self.emit_ack((order.text,), placement=1, related_id=self.get_unscoped_related_id(entry), **order.get_fields(remaining_quantity=0))
        if order.session_id != entry.session_id:
            self.emit_report(p.CANCELLED, order, 1, reason=REQUESTED, remaining_quantity=0)

    def replace_order(self, entry, account_id):
        order = self.find_order_to_change(entry, account_id)
        related_id = self.get_unscoped_related_id(entry)
        new_id = related_id or entry.client_order_id
        enters_fix_range = new_id != order.client_order_id and new_id >> 32 == 1 << 30 | order.session_id
        require_condition(new_id >= 0 and not (enters_fix_range and self.rules_version >= 3), INVALID_CLIENT_ORDER_ID)
        self.validate_amounts(entry, order.order_type)
        require_condition(entry.quantity > order.filled_quantity, QUANTITY_NOT_ABOVE_FILLED)
        require_condition(self.client_orders.get((account_id, new_id), order) is order, DUPLICATE_CLIENT_ORDER_ID)
        self.funds.check_replace(entry, order)
        crosses, band = self.check_crossing(order.side, entry.price, order.order_type)
        keeps_priority = entry.price == order.price and entry.quantity <= order.quantity
        if keeps_priority:
            self.client_orders[account_id, new_id] = self.client_orders.pop((account_id, order.client_order_id))
        else:
            self.remove_order(order)
        ack_texts = order.text, self.texts[1]
        order.text = self.texts[1] or (order.text if new_id == order.client_order_id else "")
        order.client_order_id, order.price, order.quantity = new_id, entry.price, entry.quantity
        self.emit_ack(ack_texts, placement=int(not crosses), related_id=related_id,
                      **order.get_fields(client_order_id=entry.client_order_id))
        if order.session_id != entry.session_id:
            self.emit_report(p.REPLACED, order, int(not crosses), related_id=entry.client_order_id)
        if crosses:
            self.match_order(order, band)
        elif keeps_priority:
            self.funds.update_reservation(order, order.remaining_quantity)
        else:
            self.insert_order(order)

    def cancel_all_orders(self, entry, account_id):
        require_condition(entry.side <= p.SELL, INVALID_SIDE)
        self.emit_ack()
        self.cancel_orders(account_id, MASS_CANCEL, lambda order: entry.side in (0, order.side))

    def list_orders(self, entry, account_id):
        if entry.client_order_id:
            order = self.find_order(account_id, entry.client_order_id)
            self.emit_ack(remaining_quantity=1)
            self.emit_report(p.OPEN_ORDER, order, 1, session_id=entry.session_id)
            return
        require_condition(not self.scans.is_running(account_id), REPORTS_PENDING)
        self.emit_ack(remaining_quantity=len(self.account_orders[account_id]))
        for order in self.account_orders[account_id].values():
            order.listing_session_id = entry.session_id
        self.scans.request_pass(account_id)

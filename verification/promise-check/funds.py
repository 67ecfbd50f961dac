"""The section "Rules" of docs/funds.md."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Callable
from typing import TYPE_CHECKING

import protocol as p
from rejection import require_condition

if TYPE_CHECKING:
    from matcher import Order

(INSUFFICIENT_FUNDS, MIN_NOTIONAL, INVALID_AMOUNT, INVALID_ACCOUNT, FUNDS_CHECK_OFF, FUNDS_NOT_RECONCILED,
 FUNDS_OVERFLOW, INVALID_TRANSFER_NUMBER, TRANSFER_EXPIRED, TRANSFER_MISMATCH, HISTORY_MISMATCH, PAIR_OPEN) = range(32, 44)
FEE_ACCOUNT_ID = 0
STORED_TRANSFER_COUNT = 4096
MILLION = 1_000_000
# An asset has the value of the side that spends it.
QUOTE, BASE = p.BUY, p.SELL


def compute_cost(side: int, price: int, quantity: int) -> int:
    return price * quantity if side == p.BUY else quantity


class Funds:
    """`finish_scan` runs the scan of an accountId to its end."""

    def __init__(self, finish_scan: Callable[[int], None]) -> None:
        self.finish_scan = finish_scan
        self.is_enabled, self.is_reconciled = False, True
        self.maker_fee_ppm = self.taker_fee_ppm = self.min_notional = self.history_generation = 0
        self.totals: Counter[tuple[int, int]] = Counter()  # By accountId and asset.
        self.reserved: Counter[tuple[int, int]] = Counter()
        self.fee_remainders: Counter[tuple[int, int]] = Counter()
        self.reserved_by_order_id: dict[int, int] = {}
        self.unfunded_order_ids: set[int] = set()
        # The list of accounts. Each has the request and the ack's fields of the transfers that it has issued.
        self.transfers: dict[int, list[tuple[tuple[int, ...], dict[str, int]]]] = {FEE_ACCOUNT_ID: []}

    def apply_rules(self, entry: p.Outcome, resting_order_ids: set[int]) -> None:
        if entry.side == 1 and not self.is_enabled:
            self.is_enabled, self.unfunded_order_ids = True, resting_order_ids
            self.is_reconciled = entry.price >= self.history_generation  # The field is enabledEpochNanos.
        self.maker_fee_ppm, self.taker_fee_ppm = entry.request_sequence & 0xFFFFFFFF, entry.request_sequence >> 32
        self.min_notional = entry.client_order_id

    def apply_epoch_start(self, entry: p.Outcome) -> None:
        if entry.price >> 32 & 0xFF in (1, 2) and entry.quantity > self.history_generation:
            self.history_generation, self.is_reconciled = entry.quantity, not self.is_enabled

    def get_free(self, account_id: int, asset: int) -> int:
        return self.totals[account_id, asset] - self.reserved[account_id, asset]

    def update_reservation(self, order: Order, resting_quantity: int) -> None:
        self.unfunded_order_ids.discard(order.order_id)
        if self.is_enabled:
            amount = compute_cost(order.side, order.price, resting_quantity)
            self.reserved[order.account_id, order.side] += amount - self.reserved_by_order_id.pop(order.order_id, 0)
            if amount:
                self.reserved_by_order_id[order.order_id] = amount

    def require_free(self, account_id: int, asset: int, amount: int) -> None:
        require_condition(not self.is_enabled or self.get_free(account_id, asset) >= amount, INSUFFICIENT_FUNDS)

    def check_new_order(self, entry: p.Outcome, account_id: int) -> None:
        cost = max(1, compute_cost(entry.side, entry.price, entry.quantity))
        self.require_free(account_id, entry.side, entry.related_id if entry.order_type == p.QUOTE_MARKET else cost)

    def check_replace(self, entry: p.Outcome, order: Order) -> None:
        cost = compute_cost(order.side, entry.price, entry.quantity - order.filled_quantity)
        self.require_free(order.account_id, order.side, cost - self.reserved_by_order_id.get(order.order_id, 0))

    def check_notional(self, entry: p.Outcome, order_type: int) -> None:
        if order_type == p.QUOTE_MARKET:
            require_condition(entry.related_id > 0, INVALID_AMOUNT)
            require_condition(entry.related_id >= self.min_notional, MIN_NOTIONAL)
        elif order_type != p.MARKET:
            require_condition(entry.price * entry.quantity >= self.min_notional, MIN_NOTIONAL)

    def covers_entry(self, entry: p.Outcome, account_id: int, side: int) -> bool:
        free = self.get_free(account_id, side)
        return free >= entry.quantity if side == p.SELL else entry.price > 0 and free // entry.price >= entry.quantity

    def compute_affordable_quantity(self, taker: Order, price: int, quantity_increment: int) -> float:
        if taker.order_type == p.QUOTE_MARKET:
            budget = taker.quote_amount
        elif self.is_enabled and (taker.order_type, taker.side) == (p.MARKET, p.BUY):
            budget = self.get_free(taker.account_id, QUOTE)
        else:
            return math.inf
        return budget // price // quantity_increment * quantity_increment

    def settle_trade(self, maker: Order, taker: Order, price: int, quantity: int, rules_version: int) -> Counter[int]:
        """Returns the fees by orderId."""
        taker.quote_amount -= price * quantity
        fees: Counter[int] = Counter()
        if not self.is_enabled:
            return fees
        self.update_reservation(maker, maker.remaining_quantity)
        for payer, payee, fee_ppm in ((maker, taker, self.taker_fee_ppm), (taker, maker, self.maker_fee_ppm)):
            amount = compute_cost(payer.side, price, quantity)
            millionths = amount * fee_ppm if 0 <= fee_ppm <= MILLION else 0
            if rules_version >= 5:
                millionths += self.fee_remainders[payee.account_id, payer.side]
                self.fee_remainders[payee.account_id, payer.side] = millionths % MILLION
            fee = fees[payee.order_id] = millionths // MILLION
            self.totals[payer.account_id, payer.side] -= amount
            self.totals[payee.account_id, payer.side] += amount - fee
            self.totals[FEE_ACCOUNT_ID, payer.side] += fee
        return fees

    def apply_command(self, entry: p.Outcome, issuer_id: int, is_open: bool, is_delisted: bool) -> dict[str, int]:
        """Returns the fields that the ack adds or replaces."""
        require_condition(self.is_enabled, FUNDS_CHECK_OFF)
        if entry.entry_type == p.QUERY_FUNDS:
            return self.query_allowance(entry)
        if entry.entry_type == p.RECONCILE_FUNDS:
            require_condition(entry.related_id == self.history_generation, HISTORY_MISMATCH)
            require_condition(self.is_reconciled or not is_open, PAIR_OPEN)
            self.is_reconciled = True
            return {}
        return self.apply_transfer(entry, issuer_id, is_delisted)

    def apply_transfer(self, entry: p.Outcome, issuer_id: int, is_delisted: bool) -> dict[str, int]:
        is_grant, number, account_id = entry.entry_type == p.GRANT_FUNDS, entry.client_order_id, entry.related_id
        amounts, transfers = {BASE: entry.quantity, QUOTE: entry.price}, self.transfers.get(issuer_id, [])
        request = entry.entry_type, account_id, entry.quantity, entry.price
        require_condition(self.is_reconciled, FUNDS_NOT_RECONCILED)
        require_condition(int(is_grant) <= account_id < 1 << 31, INVALID_ACCOUNT)
        require_condition(min(amounts.values()) >= 0 and any(amounts.values()), INVALID_AMOUNT)
        require_condition(1 <= number <= len(transfers) + 1, INVALID_TRANSFER_NUMBER)
        require_condition(number > len(transfers) - STORED_TRANSFER_COUNT, TRANSFER_EXPIRED)
        if number <= len(transfers):
            require_condition(transfers[number - 1][0] == request, TRANSFER_MISMATCH)
            return transfers[number - 1][1]
        if is_grant:
            require_condition(not is_delisted, p.REASON_NAMES.index("PAIR_DELISTED"))
            require_condition(all(self.sum_totals(asset) + amounts[asset] < 1 << 63 for asset in amounts), FUNDS_OVERFLOW)
        else:
            self.finish_scan(account_id)
            amounts = {asset: min(amount, self.get_free(account_id, asset)) for asset, amount in amounts.items()}
        for asset, amount in amounts.items():
            self.totals[account_id, asset] += amount if is_grant else -amount
        fields = {"filled_quantity": amounts[BASE], "remaining_quantity": amounts[QUOTE], "order_id": entry.entry_sequence}
        self.transfers.setdefault(issuer_id, []).append((request, fields))
        if is_grant:
            self.transfers.setdefault(account_id, [])
        return fields

    def sum_totals(self, asset: int) -> int:
        return sum(total for (_, total_asset), total in self.totals.items() if total_asset == asset)

    def query_allowance(self, entry: p.Outcome) -> dict[str, int]:
        require_condition(0 <= entry.client_order_id <= len(self.transfers), INVALID_ACCOUNT)
        account_id = [entry.related_id, *self.transfers][entry.client_order_id]
        require_condition(0 <= account_id < 1 << 31, INVALID_ACCOUNT)
        self.finish_scan(account_id)
        return {
            "related_id": account_id,
            "quantity": self.get_free(account_id, BASE),
            "price": self.get_free(account_id, QUOTE),
            "filled_quantity": self.reserved[account_id, BASE],
            "remaining_quantity": self.reserved[account_id, QUOTE],
            "client_order_id": len(self.transfers.get(account_id, [])),
            "order_id": 0 if self.is_reconciled else self.history_generation,
        }

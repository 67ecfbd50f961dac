"""The section "Auctions" of docs/matching-rules.md."""

from __future__ import annotations

from collections import Counter
from typing import TYPE_CHECKING

import protocol as p
from scans import MAX_STEP_COUNT

if TYPE_CHECKING:
    from matcher import Matcher, Order

SELF_TRADE, AUCTION_FILL = map(p.REASON_NAMES.index, ("SELF_TRADE", "AUCTION"))


def compute_price_range(bid_totals: Counter[int], ask_totals: Counter[int]) -> tuple[int, int, int]:
    """Returns the low price, the high price and the volume of a crossed book. The totals are by price."""
    bids, asks = sorted(map(list, bid_totals.items())), sorted(map(list, ask_totals.items()), reverse=True)
    low = high = volume = 0
    while bids and asks and bids[-1][0] >= asks[-1][0]:
        low, high, quantity = asks[-1][0], bids[-1][0], min(bids[-1][1], asks[-1][1])
        volume += quantity
        for levels in bids, asks:
            levels[-1][1] -= quantity
            if not levels[-1][1]:
                levels.pop()
    return max(low, bids[-1][0]) if bids else low, min(high, asks[-1][0]) if asks else high, volume


class Uncross:
    def __init__(self, matcher: Matcher) -> None:
        self.matcher, self.is_running, self.price = matcher, False, 0

    def is_crossed(self) -> bool:
        bid = self.matcher.find_maker(p.SELL, 0)
        return bool(bid and self.matcher.find_maker(p.BUY, bid.price))

    def open_pair(self) -> None:
        if not self.is_running and self.matcher.funds.is_reconciled and not self.matcher.funds.unfunded_order_ids:
            self.is_running, self.price = self.is_crossed(), 0

    def take_steps(self) -> None:
        matcher, step_count = self.matcher, 0
        while self.is_running and self.is_crossed():
            if step_count == MAX_STEP_COUNT:
                return
            step_count += 1
            bid, ask = matcher.find_maker(p.SELL, 0), matcher.find_maker(p.BUY, 0)
            if order := next((order for order in (bid, ask) if order.pending_cancellation or order.listing_session_id), None):
                matcher.emit_pending_reports(order)
                continue
            if not ask.price <= self.price <= bid.price:
                self.price = self.compute_price()
            self.match_orders(*sorted((bid, ask), key=lambda order: (order.order_type != p.POST_ONLY, order.order_id)))
        self.is_running = False

    def compute_price(self) -> int:
        matcher = self.matcher
        totals: dict[int, Counter[int]] = {p.BUY: Counter(), p.SELL: Counter()}
        for order in matcher.client_orders.values():
            if not order.pending_cancellation:
                totals[order.side][order.price] += order.remaining_quantity
        low, high, _ = compute_price_range(totals[p.BUY], totals[p.SELL])
        target = (matcher.band_reference and matcher.band_reference.price) or matcher.last_trade_price or (low + high) // 2
        return min(high, max(low, target - target % matcher.price_increment))

    def match_orders(self, maker: Order, taker: Order) -> None:
        matcher, quantity = self.matcher, min(maker.remaining_quantity, taker.remaining_quantity)
        if maker.account_id == taker.account_id:
            for order in sorted((maker, taker), key=lambda order: order.remaining_quantity > quantity):
                if order.remaining_quantity == quantity:
                    matcher.cancel_resting_order(order, SELF_TRADE)
                else:
                    order.quantity -= quantity
                    matcher.funds.update_reservation(order, order.remaining_quantity)
                    matcher.emit_report(p.REPLACED, order, 1, reason=SELF_TRADE, related_id=order.client_order_id)
            return
        if matcher.band_reference:
            matcher.band_reference.price, matcher.band_reference.period = self.price, None
        matcher.execute_trade(maker, taker, self.price, quantity, AUCTION_FILL)
        matcher.funds.update_reservation(taker, taker.remaining_quantity)
        if not taker.remaining_quantity:
            matcher.remove_order(taker)

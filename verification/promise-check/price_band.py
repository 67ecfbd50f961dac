"""The reference price of version 4 of docs/matching-rules.md#price-band."""

from __future__ import annotations

from dataclasses import dataclass

PERIOD_NANOS = 10_000_000_000
MAX_QUANTITY = (1 << 63) - 1


@dataclass
class Period:
    start_nanos: int
    lowest_price: int
    highest_price: int
    quantity: int = 0


@dataclass
class BandReference:
    """`price` is 0 until a trade or an operator sets it."""

    price: int
    required_quantity: int = 0
    period: Period | None = None

    def add_trade(self, price: int, quantity: int, timestamp_nanos: int) -> None:
        self.price = self.price or price
        period = self.period = self.period or Period(timestamp_nanos, price, price)
        period.lowest_price, period.highest_price = min(period.lowest_price, price), max(period.highest_price, price)
        period.quantity = min(period.quantity + quantity, MAX_QUANTITY)

    def end_due_period(self, timestamp_nanos: int, basis_points: int) -> None:
        if not (period := self.period):
            return
        period.start_nanos = min(period.start_nanos, timestamp_nanos)
        if timestamp_nanos - period.start_nanos < PERIOD_NANOS or period.quantity < self.required_quantity:
            return
        max_step = max(1, self.price * basis_points // 10_000)
        target_price = max(period.lowest_price, min(self.price, period.highest_price))
        self.price += max(-max_step, min(max_step, target_price - self.price))
        self.required_quantity = min(period.quantity // 100, 2 * self.required_quantity or MAX_QUANTITY)
        self.period = None

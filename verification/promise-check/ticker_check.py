"""Checks a subscriber's tickers, candles and top levels on one pair against the outcome stream."""

from __future__ import annotations

import json
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable
from decimal import Decimal
from itertools import accumulate, islice
from typing import Any

import protocol as p
from auction import compute_price_range
from findings import Findings
from market_data_check import StreamBook
from matcher import AUCTION
from recording import RECEIVED
from session_check import DELIVERY_TIMEOUT_SECONDS
from stream_check import Streams

DEPTH, CANDLE_NANOS = 10, 60 * 10**9
Message = dict[str, Any]


class TickerCheck:
    def __init__(self, name: str, pair: p.Pair, end_time: float, streams: Streams, findings: Findings) -> None:
        self.name, self.pair, self.streams, self.findings = name, pair, streams, findings
        self.deadline_nanos = (end_time - DELIVERY_TIMEOUT_SECONDS) * 1e9
        self.trades = [outcome for outcome in streams.iterate_outcomes(pair.pair_id)
                       if outcome.outcome_type == p.FILL and outcome.placement]
        self.sequences = [trade.sequence for trade in self.trades]
        # By the start and length of a period: the summary of its first trade, of its first two, and so on.
        self.summaries: dict[tuple[int, int], list[tuple[int, ...]]] = {}
        self.last_trade_sequences: dict[str, int] = {}  # By message type.
        self.candle_trade_counts: dict[int, int] = {}  # By start_nanos, of the last version of each candle.

    def compare_values(self, kind: str, actual: object, expected: object) -> None:
        self.findings.counts[f"market_data.compared_{kind}"] += 1
        if actual != expected:
            detail = f"{self.name} pair_id={self.pair.pair_id} {actual=} {expected=}"
            self.findings.report_violation(f"market_data_{kind}", detail)

    def check_records(self, records: Iterable[tuple[int, float, bytes]]) -> None:
        symbol, book_messages = json.dumps(self.pair.symbol).encode(), []
        for message in (json.loads(text) for direction, _, text in records if direction == RECEIVED and symbol in text):
            if message["type"] in ("ticker", "depth", "auction"):
                book_messages.append(message)
            for ticker in [message] if message["type"] == "ticker" else message.get("tickers", ()):
                if ticker["symbol"] == self.pair.symbol and not ticker.get("unavailable"):
                    self.check_ticker(message["type"], ticker)
            for candle in message.get("candles", ()):
                self.check_candle("candles", candle, CANDLE_NANOS)
                self.candle_trade_counts[int(candle["start_nanos"])] = candle["trade_count"]
        self.check_top_levels(book_messages)
        self.check_candles_complete()
        due_sequence = max((trade.sequence for trade in self.trades if trade.timestamp_nanos < self.deadline_nanos), default=0)
        for kind in ("ticker", "tickers"):
            if (sequence := self.last_trade_sequences.get(kind, -1)) < due_sequence:
                detail = f"{self.name} pair_id={self.pair.pair_id} {kind} ends at {sequence=}, {due_sequence=}"
                self.findings.report_violation("market_data_stale", detail)

    def check_candles_complete(self) -> None:
        due_counts = Counter(trade.timestamp_nanos // CANDLE_NANOS * CANDLE_NANOS
                             for trade in self.trades if trade.timestamp_nanos < self.deadline_nanos)
        if missing_counts := due_counts - Counter(self.candle_trade_counts):
            self.findings.report_violation("market_data_stale", f"{self.name} pair_id={self.pair.pair_id} candles {missing_counts=}")

    def check_ticker(self, kind: str, ticker: Message) -> None:
        """Assumes that the cluster is less than a day old."""
        last_trade = ticker.get("last_trade", {})
        sequence = self.last_trade_sequences[kind] = last_trade.get("sequence", 0)
        trade_count = bisect_right(self.sequences, sequence)
        self.compare_values("tickers", (sequence, ticker.get("day", {}).get("trade_count", 0)), (sequence, trade_count))
        if last_trade:
            actual = self.pair.parse_price(last_trade["price"]), self.pair.parse_quantity(last_trade["quantity"])
            trades = self.trades[bisect_left(self.sequences, sequence):trade_count]
            self.compare_values("tickers", [actual], [(trade.price, trade.quantity) for trade in trades])
        if ticker.get("day", {}).get("trade_count"):
            self.check_candle("tickers", ticker["day"], 1 << 63)
        else:
            nonzero_keys = [key for key, value in ticker.get("day", {}).items() if key != "start_nanos" and Decimal(value)]
            self.compare_values("tickers", nonzero_keys, [])

    def check_candle(self, kind: str, candle: Message, length_nanos: int) -> None:
        pair, trade_count = self.pair, candle["trade_count"]
        actual = (*(pair.parse_price(candle[key]) for key in ("open", "high", "low", "close")),
                  pair.parse_quantity(candle["volume"]), pair.parse_quantity(candle["quote_volume"]) / Decimal(pair.tick_size))
        summaries = self.summarize_period(int(candle["start_nanos"]), length_nanos)
        self.compare_values(kind, [actual], summaries[trade_count - 1:trade_count])

    def summarize_period(self, start_nanos: int, length_nanos: int) -> list[tuple[int, ...]]:
        if (start_nanos, length_nanos) not in self.summaries:
            self.summaries[start_nanos, length_nanos] = list(accumulate(
                ((*[trade.price] * 4, trade.quantity, trade.price * trade.quantity)
                 for trade in self.trades if 0 <= trade.timestamp_nanos - start_nanos < length_nanos), merge_summaries))
        return self.summaries[start_nanos, length_nanos]

    def check_indicative_price(self, message: Message, book: StreamBook) -> None:
        """The price may be anywhere from low to high, because `book` has no band reference."""
        self.compare_values("auctions", message["phase"] == "collecting", book.status == AUCTION)
        if book.status == AUCTION:
            low, high, volume = compute_price_range(*(
                Counter({price: total for (level_side, price), total in book.levels.items() if total and level_side == side})
                for side in (p.BUY, p.SELL)))
            price = self.pair.parse_price(message.get("price", 0))
            self.compare_values("auctions", (message["sequence"], price, self.pair.parse_quantity(message.get("volume", 0))),
                                (message["sequence"], volume and min(high, max(low, price)), volume))

    def check_top_levels(self, messages: list[Message]) -> None:
        book, outcomes, sequence = StreamBook(), self.streams.iterate_outcomes(self.pair.pair_id), 0
        for message in sorted(messages, key=lambda message: message["sequence"]):
            for outcome in islice(outcomes, message["sequence"] - sequence):
                book.apply_outcome(outcome)
            sequence = message["sequence"]
            if message["type"] == "auction":
                self.check_indicative_price(message, book)
                continue
            for side, key in ((p.BUY, "bid"), (p.SELL, "ask")):
                best_levels = [(message[key]["price"], message[key]["quantity"])] if key in message else []
                actual = [(self.pair.parse_price(price), self.pair.parse_quantity(total))
                          for price, total in message.get(f"{key}s", best_levels)]
                expected = sorted(((price, total) for (level_side, price), total in book.levels.items()
                                   if total and level_side == side), reverse=side == p.BUY)
                level_count = DEPTH if message["type"] == "depth" else 1
                self.compare_values("top_levels", (sequence, actual), (sequence, expected[:level_count]))


def merge_summaries(earlier: tuple[int, ...], later: tuple[int, ...]) -> tuple[int, ...]:
    """A summary has the open, high, low and close prices, the volume and the quote volume."""
    return (earlier[0], max(earlier[1], later[1]), min(earlier[2], later[2]), later[3],
            earlier[4] + later[4], earlier[5] + later[5])

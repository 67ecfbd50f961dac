"""Auctions and deadlines. Each test asserts the documented outcomes, or that the check rejects other ones."""

import protocol as p
from deadlines import NANOS_PER_MILLI
from market_data_check import StreamBook
from matcher import AUCTION, CANCEL_ALL_AFTER, DISCONNECTED, OPEN, PAIR_UNCROSSING
from scans import MAX_STEP_COUNT
from stream_check import TICK_NANOS, recover_entry
from test_matcher import MAKER, TAKER, MatcherTestCase, get_outcome_types


class AuctionTest(MatcherTestCase):
    rules_version = 4

    def setUp(self) -> None:
        super().setUp()
        self.apply_entry(p.TRADING_STATUS, side=AUCTION)

    def test_documented_example_trades_at_the_mean(self) -> None:
        for session_id, side, price in (MAKER, p.BUY, 105), (MAKER, p.BUY, 101), (TAKER, p.SELL, 98), (TAKER, p.SELL, 104):
            self.place_order(session_id, side, price)
        fills = self.apply_entry(p.TRADING_STATUS, side=OPEN)[1:]
        self.assertEqual([(p.FILL, 102)] * 2, [(fill.outcome_type, fill.price) for fill in fills])
        self.assert_violations()
        self.stream[-1] = self.stream[-1]._replace(price=101)
        self.assert_violations("matching")

    def test_rest_of_an_order_stays_at_its_own_price(self) -> None:
        self.place_order(MAKER, p.SELL, 90)
        self.place_order(TAKER, p.SELL, 90)
        self.apply_command(TAKER, p.NEW_ORDER, side=p.BUY, order_type=p.GOOD_TILL_CANCELLED, client_order_id=99, price=100, quantity=5)
        outcomes = self.apply_entry(p.TRADING_STATUS, side=OPEN)
        self.assertEqual([p.CONTROL, p.FILL, p.FILL, p.CANCELLED, p.REPLACED], get_outcome_types(outcomes))
        book = StreamBook()
        for outcome in self.stream:
            book.apply_outcome(outcome)
        self.assertEqual({(p.BUY, 100): 3}, +book.levels)

    def test_owner_does_not_continue_the_uncross(self) -> None:
        for _ in range(MAX_STEP_COUNT + 1):
            self.place_order(MAKER, p.BUY, 100)
            self.place_order(TAKER, p.SELL, 100)
        self.apply_entry(p.TRADING_STATUS, side=OPEN)
        self.assertEqual(PAIR_UNCROSSING, self.place_order(MAKER, p.BUY, 100)[0].reason)
        for tick in range(30):
            self.apply_entry(p.CONTINUE_SCANS, timestamp_nanos=tick * TICK_NANOS)
        self.assert_violations("stalled_uncross")


class DeadlineTest(MatcherTestCase):
    rules_version = 4

    def expire_deadlines(self, millis: int) -> list[int]:
        """Returns the reasons of the reports."""
        nanos = millis * NANOS_PER_MILLI
        return [outcome.reason for outcome in self.apply_entry(p.SESSION_TIMEOUT, price=nanos, timestamp_nanos=nanos)[1:]]

    def test_orders_end_at_their_deadlines(self) -> None:
        self.apply_command(MAKER, p.SESSION_FENCE, related_id=200)
        self.place_order(MAKER, p.SELL, 100)
        self.apply_command(MAKER, p.SESSION_END)
        self.place_order(TAKER, p.SELL, 100)
        self.apply_command(TAKER, p.CANCEL_ALL_AFTER, quantity=100)
        self.assertEqual([], self.expire_deadlines(99))
        self.assertEqual([CANCEL_ALL_AFTER, DISCONNECTED], self.expire_deadlines(200))
        self.assert_violations()

    def test_shifted_deadline_expires_before_a_command(self) -> None:
        self.apply_entry(**recover_entry(self.stream[0])._replace(side=5)._asdict())
        self.place_order(MAKER, p.SELL, 100)
        self.apply_command(MAKER, p.CANCEL_ALL_AFTER, quantity=100)
        self.apply_entry(p.SESSION_TIMEOUT, quantity=NANOS_PER_MILLI)
        for millis, expected_reasons in (100, [0]), (101, [CANCEL_ALL_AFTER, 0]):
            outcomes = self.apply_command(TAKER, p.MASS_CANCEL, timestamp_nanos=millis * NANOS_PER_MILLI)
            self.assertEqual(expected_reasons, [outcome.reason for outcome in outcomes])
        self.assert_violations()

    def test_only_an_accepted_fence_stops_a_grace_period(self) -> None:
        self.apply_entry(**recover_entry(self.stream[0])._replace(side=5)._asdict())
        for session_id in MAKER, TAKER:
            self.apply_command(session_id, p.SESSION_FENCE, related_id=200)
            self.place_order(session_id, p.SELL, 100)
            for price in (0, 1) if session_id == MAKER else (0,):
                fence, = self.apply_entry(p.SESSION_FENCE, session_id=session_id, account_id=session_id, cancel_on_disconnect=1,
                                          request_sequence=2 << p.GENERATION_SHIFT, related_id=200, price=price)
                self.assertEqual(1 - price, fence.client_order_id)
        self.assertEqual([DISCONNECTED], self.expire_deadlines(200))
        self.assertEqual(TAKER, self.stream[-1].session_id)
        self.assert_violations()

    def test_owner_ignores_a_deadline(self) -> None:
        self.apply_command(MAKER, p.CANCEL_ALL_AFTER, quantity=100)
        for tick in range(30):
            self.apply_entry(p.CONTINUE_SCANS, timestamp_nanos=tick * TICK_NANOS)
        self.assert_violations("late_timeout")

    def test_owner_expires_a_future_deadline(self) -> None:
        self.apply_entry(p.SESSION_TIMEOUT, price=2, timestamp_nanos=1)
        self.assert_violations("early_timeout")

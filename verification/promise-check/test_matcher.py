"""The rules of version 2. Each test asserts the documented outcomes, and that the check rejects other ones."""

import unittest

import protocol as p
from example_history import STREAM, create_stream_records
from findings import Findings
from market_data_check import StreamBook
from matcher import (
    DELISTED,
    DISCONNECTED,
    KEY_REVOKED,
    PAIR_DELISTED,
    PRICE_BAND,
    PRICE_INCREMENT,
    REPORTS_PENDING,
    Matcher,
)
from pair_settings import SettingChange, check_setting_changes
from price_band import PERIOD_NANOS
from scans import MAX_STEP_COUNT
from stream_check import TICK_NANOS, Streams, check_matching, recover_entry

MAKER, TAKER = 1, 2
DEFERRED_COUNT = 6


def get_outcome_types(outcomes):
    return [outcome.outcome_type for outcome in outcomes]


class MatcherTestCase(unittest.TestCase):
    rules_version = 2

    def setUp(self):
        self.matcher, self.stream = Matcher(), []
        self.apply_entry(**recover_entry(STREAM[1])._replace(side=self.rules_version, quantity=9999 << 32 | 9999)._asdict())

    def apply_entry(self, entry_type, **fields):
        outcomes = self.matcher.apply_entry(p.Outcome(entry_type, **fields), self.matcher.entry_sequence + 1)
        self.stream += outcomes
        return outcomes

    def apply_command(self, session_id, entry_type, **fields):
        fields.update(session_id=session_id, account_id=session_id, cancel_on_disconnect=1)
        return self.apply_entry(entry_type, request_sequence=(1 << p.GENERATION_SHIFT) + len(self.stream), **fields)

    def place_order(self, session_id, side, price):
        fields = {"order_type": p.GOOD_TILL_CANCELLED, "client_order_id": len(self.stream), "quantity": 1}
        return self.apply_command(session_id, p.NEW_ORDER, side=side, price=price, **fields)

    def place_ladder(self):
        """The newest order has the best price, 100."""
        for price in [200] * (MAX_STEP_COUNT + DEFERRED_COUNT - 1) + [100]:
            self.place_order(MAKER, p.SELL, price)

    def assert_violations(self, *kinds, setting_changes=()):
        streams = Streams(Findings())
        streams.add_subscriber("first", create_stream_records(self.stream))
        streams.check_streams([])
        check_matching(streams, 1, streams.findings)
        check_setting_changes(setting_changes, streams, streams.findings)
        self.assertEqual(set(kinds), set(streams.findings.violation_counts))


class GatewayLostTest(MatcherTestCase):
    """The maker's login has a grace period and one order."""

    rules_version = 5

    def lose_gateway(self, quantity: int) -> tuple[list[int], int]:
        """Returns the outcome types after the head, and the order count of the market data check's book."""
        self.apply_command(MAKER, p.SESSION_FENCE, related_id=1000, price=1)
        self.place_order(MAKER, p.SELL, 100)
        outcomes = self.apply_entry(p.GATEWAY_LOST, quantity=quantity)[1:]
        book = StreamBook()
        for outcome in self.stream:
            if outcome.outcome_type != p.CANCELLED:  # The book must not depend on a report, which may be pending.
                book.apply_outcome(outcome)
        self.assert_violations()
        return get_outcome_types(outcomes), len(book.orders)

    def test_quantity_0_starts_grace_period(self) -> None:
        self.assertEqual(([p.SESSION_SUPERSEDED], 1), self.lose_gateway(0))
        self.assertTrue(self.matcher.deadlines.is_running(MAKER))

    def test_quantity_1_cancels_orders_without_deadline(self) -> None:
        self.assertEqual(([p.SESSION_SUPERSEDED, p.CANCELLED], 0), self.lose_gateway(1))
        self.assertFalse(self.matcher.deadlines.is_running(MAKER))

    def test_version_4_ignores_quantity(self) -> None:
        self.apply_entry(**recover_entry(STREAM[1])._replace(side=4, quantity=9999 << 32 | 9999)._asdict())
        self.assertEqual(([p.SESSION_SUPERSEDED], 1), self.lose_gateway(1))


class MatcherTest(MatcherTestCase):
    def test_revocation_cancels_orders_and_rejects_commands(self):
        self.place_order(MAKER, p.SELL, 100)
        outcomes = self.apply_entry(p.REVOKE_SESSION, session_id=MAKER)[1:] + self.place_order(MAKER, p.SELL, 100)
        self.assertEqual([p.CANCELLED, p.REJECTED], get_outcome_types(outcomes))
        self.assertEqual({KEY_REVOKED}, {outcome.reason for outcome in outcomes})
        self.assert_violations()
        self.matcher.sessions[MAKER].is_revoked = False
        self.place_order(MAKER, p.SELL, 100)
        self.assert_violations("matching")

    def test_only_trades_move_the_reference_in_version_4(self):
        self.apply_entry(**recover_entry(STREAM[1])._replace(side=4, quantity=9999 << 32 | 9999)._asdict())
        self.apply_entry(p.TRADING_RULES, price=1 << 32 | 1000, quantity=100, related_id=1)
        for side, price in ((p.SELL, 110), (p.SELL, 121), (p.SELL, 122)):
            self.place_order(MAKER, side, price)
        self.place_order(TAKER, p.BUY, 110)
        self.place_order(MAKER, p.BUY, 120)
        fields = {"side": p.BUY, "order_type": p.MARKET, "client_order_id": 999, "quantity": 2}
        early_outcomes = self.apply_command(TAKER, p.NEW_ORDER, timestamp_nanos=PERIOD_NANOS - 1, **fields)
        self.assertEqual([PRICE_BAND], [outcome.reason for outcome in early_outcomes])
        outcomes = self.apply_command(TAKER, p.NEW_ORDER, timestamp_nanos=PERIOD_NANOS, **fields)
        self.assertEqual([p.ACCEPTED, p.FILL, p.FILL, p.CANCELLED], get_outcome_types(outcomes))
        self.assert_violations()
        self.matcher.band_reference.price = 120
        self.place_order(TAKER, p.BUY, 122)
        self.assert_violations("matching")

    def test_gateway_loss_ends_login(self):
        self.place_order(MAKER, p.SELL, 100)
        outcomes = self.apply_entry(p.GATEWAY_LOST)[1:] + self.place_order(MAKER, p.SELL, 100)
        self.assertEqual([p.SESSION_SUPERSEDED, p.CANCELLED, p.SESSION_SUPERSEDED], get_outcome_types(outcomes))
        self.assertEqual({DISCONNECTED}, {outcome.reason for outcome in outcomes})
        self.assert_violations()
        self.matcher.sessions[MAKER].request_sequence = 0
        self.place_order(MAKER, p.SELL, 100)
        self.assert_violations("matching")

    def test_large_mass_cancel_is_deferred(self):
        self.place_ladder()
        self.assertEqual(1 + MAX_STEP_COUNT, len(self.apply_command(MAKER, p.MASS_CANCEL)))
        self.assertEqual([p.CANCELLED, p.ACCEPTED], get_outcome_types(self.place_order(TAKER, p.BUY, 100)))
        reports = self.apply_entry(p.CONTINUE_SCANS)[1:]
        self.assertEqual([p.MASS_CANCEL] * (DEFERRED_COUNT - 1), [report.entry_type for report in reports])
        self.assert_violations()

    def test_cancelled_order_trades(self):
        self.place_ladder()
        self.apply_command(MAKER, p.MASS_CANCEL)
        self.matcher.find_maker(p.BUY, 100).pending_cancellation = ()
        self.place_order(TAKER, p.BUY, 100)
        self.assert_violations("matching")

    def test_large_list_shows_order_before_its_fill(self):
        self.place_ladder()
        self.apply_command(MAKER, p.LIST_ORDERS)
        outcomes = self.place_order(TAKER, p.BUY, 100)
        self.assertEqual([p.ACCEPTED, p.OPEN_ORDER, p.FILL, p.FILL], get_outcome_types(outcomes))
        self.assert_violations()
        next(reversed(self.matcher.account_orders[MAKER].values())).listing_session_id = 0
        self.apply_entry(p.CONTINUE_SCANS)
        self.apply_entry(p.TRADING_STATUS)
        self.assert_violations("matching")

    def test_owner_does_not_continue_scan(self):
        self.place_ladder()
        self.apply_command(MAKER, p.MASS_CANCEL)
        for tick in range(30):
            self.apply_entry(p.TRADING_STATUS, timestamp_nanos=tick * TICK_NANOS)
        self.assert_violations("stalled_scan")

    def test_list_is_rejected_while_scan_runs(self):
        self.place_ladder()
        self.place_ladder()
        self.apply_command(MAKER, p.LIST_ORDERS)
        outcomes = self.apply_command(MAKER, p.LIST_ORDERS)
        self.assertEqual([p.OPEN_ORDER] * MAX_STEP_COUNT + [p.REJECTED], get_outcome_types(outcomes))
        self.assertEqual(REPORTS_PENDING, outcomes[-1].reason)
        self.assert_violations()

    def test_trading_rules_reject_orders(self):
        self.apply_entry(p.TRADING_RULES, request_sequence=5, price=1000)  # An increment of 5 ticks, and a band of 10%.
        for session_id, side, price in ((MAKER, p.SELL, 100), (MAKER, p.SELL, 115), (TAKER, p.BUY, 100)):
            self.place_order(session_id, side, price)
        reasons = [self.place_order(TAKER, p.BUY, price)[0].reason for price in (101, 115)]
        self.assertEqual([PRICE_INCREMENT, PRICE_BAND], reasons)
        self.assert_violations()
        self.matcher.band_basis_points = 0
        self.place_order(TAKER, p.BUY, 115)
        self.assert_violations("matching")

    def test_delisting_cancels_orders(self):
        self.place_order(MAKER, p.SELL, 100)
        self.apply_entry(p.TRADING_STATUS, side=DELISTED)
        outcomes = self.place_order(TAKER, p.BUY, 100) + self.apply_entry(p.CONTINUE_SCANS)[1:]
        self.assertEqual([p.REJECTED, p.CANCELLED], get_outcome_types(outcomes))
        self.assertEqual({PAIR_DELISTED}, {outcome.reason for outcome in outcomes})
        self.assert_violations()

    def test_owner_does_not_cancel_delisted_orders(self):
        self.place_order(MAKER, p.SELL, 100)
        for tick in range(30):
            self.apply_entry(p.TRADING_STATUS, side=DELISTED, timestamp_nanos=tick * TICK_NANOS)
        self.assert_violations("stalled_scan")

    def test_setting_is_confirmed_before_its_entry(self):
        self.apply_entry(p.TRADING_RULES, request_sequence=5, timestamp_nanos=10 * 10**9)
        change = SettingChange(pair_id=1, response_time=10, settings={"price_increment_ticks": 5})
        self.assert_violations(setting_changes=[change])
        self.assert_violations("setting_not_applied", setting_changes=[change._replace(response_time=9)])

"""The checks of elapsed time. Session 1 has a grace period of 1 s and one order. Every outcome has the timestamp 0."""

import unittest

import protocol as p
from elapsed_time_check import CANCEL_ALL_AFTER, DISCONNECTED, AckTime, check_elapsed_times
from example_history import PAIR, create_stream_records, describe_session
from findings import Findings
from stream_check import Streams


class ElapsedTimeCheckTest(unittest.TestCase):
    def setUp(self):
        self.findings = Findings()
        self.streams, self.ack_times, self.sequence = Streams(self.findings), [], 0
        self.records = []
        self.add_outcome(0, p.CONTROL, p.PAIR_CONFIGURATION, side=5)
        self.add_outcome(0, p.ACCEPTED, p.NEW_ORDER, order_id=1)

    def append_outcome(self, outcome, delivery_time):
        self.sequence += 1
        direction, _, payload = create_stream_records([outcome._replace(sequence=self.sequence)])[0]
        self.records.append((direction, delivery_time, payload))

    def add_outcome(self, seconds, outcome_type, entry_type, generation=1, delay_seconds=0.001, **fields):
        """Session 2 sends a command at `seconds`, just before this entry. Both are delivered after `delay_seconds`."""
        self.append_outcome(p.Outcome(p.CANCEL, outcome_type=p.REJECTED, session_id=2), seconds + delay_seconds)
        self.ack_times.append(AckTime(self.sequence, seconds, seconds + delay_seconds))
        fields = {"session_id": 1, "cancel_on_disconnect": 1, "request_sequence": generation << p.GENERATION_SHIFT, **fields}
        self.append_outcome(p.Outcome(entry_type, outcome_type=outcome_type, **fields), seconds + delay_seconds)

    def set_timeout(self, seconds, millis=1000, **fields):
        self.add_outcome(seconds, p.ACCEPTED, p.CANCEL_ALL_AFTER, quantity=millis, **fields)

    def end_login(self, seconds, **fields):
        self.add_outcome(seconds, p.CONTROL, p.SESSION_END, **fields)

    def resume_session(self, seconds, is_accepted, **fields):
        self.add_outcome(seconds, p.CONTROL, p.SESSION_FENCE, generation=2, price=int(is_accepted), **fields)

    def fill_order(self, seconds, order_id=1, **fields):
        self.add_outcome(seconds, p.FILL, p.NEW_ORDER, order_id=order_id, **fields)

    def cancel_order(self, seconds, reason):
        self.add_outcome(seconds, p.CANCELLED, p.SESSION_TIMEOUT, order_id=1, reason=reason)

    def assert_violations(self, *kinds):
        self.streams.add_subscriber("first", self.records)
        sessions = [describe_session(1, True)._replace(grace_millis=1000), describe_session(2)]
        check_elapsed_times(sessions, {PAIR.pair_id: self.ack_times}, self.streams, self.findings)
        self.assertEqual(set(kinds), set(self.findings.violation_counts))

    def test_timeout_ends_on_time(self):
        self.set_timeout(1)
        self.fill_order(1.99)
        self.cancel_order(2, CANCEL_ALL_AFTER)
        self.assert_violations()

    def test_timeout_ends_early(self):
        self.set_timeout(1)
        self.cancel_order(1.99, CANCEL_ALL_AFTER)
        self.assert_violations("shortened_cancel_all_after")

    def test_order_trades_after_timeout(self):
        self.set_timeout(1)
        self.fill_order(2.03)
        self.assert_violations("trade_after_cancel_all_after")

    def test_renewed_timeout_ends_at_its_first_deadline(self):
        self.set_timeout(1)
        self.set_timeout(1.5)
        self.cancel_order(2, CANCEL_ALL_AFTER)
        self.assert_violations("shortened_cancel_all_after")

    def test_late_renewal_keeps_order(self):
        self.set_timeout(1)
        self.set_timeout(2.5)
        self.fill_order(2.6)
        self.assert_violations("trade_after_cancel_all_after")

    def test_order_after_expiry_may_trade(self):
        self.set_timeout(1)
        self.add_outcome(3, p.ACCEPTED, p.NEW_ORDER, order_id=2)
        self.fill_order(4, order_id=2)
        self.assert_violations()

    def test_delayed_delivery_is_no_late_trade(self):
        self.set_timeout(1)
        self.fill_order(1.9, delay_seconds=5)
        self.assert_violations()

    def test_grace_period_ends_on_time(self):
        self.end_login(1)
        self.fill_order(1.99)
        self.cancel_order(2, DISCONNECTED)
        self.assert_violations()

    def test_abandoned_login_shortens_grace_period(self):
        self.end_login(1)
        self.end_login(1.2, generation=2, related_id=1)
        self.cancel_order(1.2, DISCONNECTED)
        self.assert_violations("shortened_grace_period")

    def test_waiting_login_suspends_grace_period(self):
        self.add_outcome(1, p.SESSION_SUPERSEDED, p.GATEWAY_LOST)
        self.resume_session(1.5, False)
        self.fill_order(2.03)
        self.assert_violations("trade_after_grace_period")

    def lose_gateway_after_restore(self, seconds: float) -> None:
        self.add_outcome(seconds, p.CONTROL, p.GATEWAY_LOST, session_id=0, quantity=1)
        self.add_outcome(seconds, p.SESSION_SUPERSEDED, p.GATEWAY_LOST)

    def test_gateway_loss_after_restore_cancels_order(self) -> None:
        self.lose_gateway_after_restore(1)
        self.cancel_order(1, DISCONNECTED)
        self.assert_violations()

    def test_order_trades_after_gateway_loss_after_restore(self) -> None:
        self.lose_gateway_after_restore(1)
        self.fill_order(1.5)
        self.assert_violations("trade_after_grace_period")

    def test_accepted_login_keeps_order(self):
        self.end_login(1)
        self.resume_session(1.5, True)
        self.fill_order(5)
        self.assert_violations()

    def test_accepted_login_loses_order(self):
        self.end_login(1)
        self.resume_session(1.5, True)
        self.cancel_order(2, DISCONNECTED)
        self.assert_violations("shortened_grace_period")

    def test_accepted_login_without_grace_period_cancels_order(self):
        self.end_login(1)
        self.resume_session(1.5, True, cancel_on_disconnect=0)
        self.cancel_order(1.5, DISCONNECTED)
        self.assert_violations()

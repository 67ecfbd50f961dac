"""The checks of cancel-on-disconnect, on the maker's two orders. Its login ends at time 1."""
from unittest import mock

import protocol as p
from disconnect_check import DISCONNECTED, check_cancel_on_disconnect
from example_history import FIRST_REQUEST, STREAM, HistoryTestCase, describe_session
from stream_check import TICK_NANOS


class DisconnectCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.cancel_on_disconnect, self.login_end_times = True, [1]
        self.grace_millis, self.absences = 0, []

    def append_outcome(self, outcome, seconds):
        self.stream.append(outcome._replace(sequence=len(self.stream) + 1, timestamp_nanos=round(seconds * 1e9)))

    def cancel_orders(self, seconds, acks=STREAM[2:4]):
        for ack in acks:
            self.append_outcome(ack._replace(entry_type=p.GATEWAY_LOST, outcome_type=p.CANCELLED, reason=DISCONNECTED,
                                             remaining_quantity=0), seconds)

    def append_mass_cancel(self, seconds, request_sequence=FIRST_REQUEST + 2):
        self.append_outcome(STREAM[2]._replace(entry_type=p.MASS_CANCEL, order_id=0, request_sequence=request_sequence), seconds)

    def check_clients(self, streams, findings):
        findings.violation_counts.clear()  # The appended outcomes have only the fields that this check reads.
        session = describe_session(1, self.cancel_on_disconnect)._replace(grace_millis=self.grace_millis)
        check_cancel_on_disconnect(session, self.login_end_times, {(1, 3): 0, (1, 4): 0}, streams, findings, self.absences)

    def test_cancellation_after_outage_is_correct(self):
        self.cancel_orders(30)
        self.assert_no_violation()

    def test_deferred_report_of_a_prompt_cancellation_is_correct(self):
        self.cancel_orders(1.1, STREAM[2:3])
        for tick in range(12, 100):
            self.append_outcome(STREAM[1], tick * TICK_NANOS / 1e9)
        self.cancel_orders(10, STREAM[3:4])
        self.assert_no_violation()

    def test_order_trades_between_two_reports_of_a_cancellation(self):
        self.cancel_orders(1.1, STREAM[3:4])
        self.append_outcome(STREAM[5], 9)
        self.cancel_orders(10, STREAM[2:3])
        self.assert_violation("not_cancelled")

    def test_grace_period_covers_only_the_start_of_an_absence(self):
        self.grace_millis, self.absences = 1500, [(1, 7)]
        for tick in range(12, 100):
            self.append_outcome(STREAM[1], tick * TICK_NANOS / 1e9)
        self.cancel_orders(10)
        self.assert_no_violation()
        self.absences = [(1, 8)]
        self.assert_violation("late_cancellation")

    def test_only_cancels_without_a_quorum_are_no_trading_time(self):
        for entry_type, is_delivery_late, expected_kinds in (
                (p.CANCEL, True, set()), (p.CANCEL, False, {"late_cancellation"}), (p.NEW_ORDER, True, {"late_cancellation"})):
            self.setUp()
            for tick in range(12, 100):
                self.append_outcome(STREAM[1]._replace(entry_type=entry_type), tick * TICK_NANOS / 1e9)
            self.cancel_orders(10)
            with mock.patch("stream_check.Streams.find_delivery_time", return_value=20 if is_delivery_late else 0):
                self.assertEqual(expected_kinds, self.find_violations())

    def test_order_stays_open(self):
        self.cancel_orders(1.1, STREAM[2:3])
        self.assert_violation("not_cancelled")

    def test_pending_cancellation_during_next_login_is_correct(self):
        self.append_mass_cancel(1.1, 2 << p.GENERATION_SHIFT)
        self.cancel_orders(1.2)
        self.assert_no_violation()

    def test_order_is_open_during_next_login(self):
        self.append_mass_cancel(1.1, 2 << p.GENERATION_SHIFT)
        self.append_outcome(STREAM[5], 1.1)
        self.cancel_orders(1.2)
        self.assert_violation("not_cancelled")

    def test_pair_trades_for_seconds_before_cancellation(self):
        for tick in range(10, 70):
            self.append_outcome(STREAM[1], tick * TICK_NANOS / 1e9)
        self.cancel_orders(7)
        self.assert_violation("late_cancellation")

    def test_login_trades_after_cancellation(self):
        self.cancel_orders(0.5)
        self.append_mass_cancel(0.6)
        self.assert_violation("command_after_login_end")

    def test_late_command_of_closed_connection(self):
        self.cancel_orders(1.1)
        self.append_mass_cancel(1.2)
        self.assert_violation("command_after_login_end")

    def test_login_outlasts_cancellation(self):
        self.cancel_orders(0.5)
        for self.login_end_times in ([6], []):
            self.assert_violation("cancelled_while_connected")

    def test_cancellation_without_flag(self):
        self.cancel_on_disconnect = False
        self.cancel_orders(1.1)
        self.assert_violation("unrequested_cancellation")

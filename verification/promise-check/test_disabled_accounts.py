"""The checks of a disabled account, on the maker's two orders."""

import struct

import protocol as p
from binary_check import BinarySessionCheck
from disabled_accounts import ACCOUNT_DISABLED, DisabledInterval, check_disabled_account
from example_history import STREAM, HistoryTestCase, create_record, describe_session
from recording import RECEIVED
from test_binary_check import create_command, create_session_records

INTERVAL = DisabledInterval(1, 2, 5, 6)
LATER_ACK = STREAM[3]._replace(order_id=9, request_sequence=STREAM[3].request_sequence + 1)


class DisabledAccountTest(HistoryTestCase):
    def check_clients(self, streams, findings):
        findings.violation_counts.clear()  # The appended outcomes have only the fields that these checks read.
        check_disabled_account(describe_session(1)._replace(disabled_intervals=[INTERVAL]), streams, findings)

    def cancel_orders(self, seconds):
        for ack in STREAM[2:4]:
            self.append_outcome(ack._replace(outcome_type=p.CANCELLED, remaining_quantity=0), seconds)

    def test_order_after_enable_is_correct(self):
        self.cancel_orders(1)
        self.append_outcome(LATER_ACK, 5)
        self.assert_no_violation()

    def test_orders_stay_open(self):
        self.assert_violation("open_after_disable")

    def test_order_is_accepted_while_disabled(self):
        self.cancel_orders(1)
        self.append_outcome(LATER_ACK, 3)
        self.assert_violation("active_after_disable")

    def test_earlier_order_trades_after_enable(self):
        self.append_outcome(STREAM[5], 7)
        self.cancel_orders(8)
        self.assert_violation("active_after_disable")

    def test_order_is_rejected_after_enable(self):
        self.cancel_orders(1)
        rejection = LATER_ACK._replace(outcome_type=p.REJECTED, reason=ACCOUNT_DISABLED)
        self.append_outcome(rejection, 6)
        self.assert_no_violation()
        self.append_outcome(rejection, 7)
        self.assert_violation("unrequested_disable")


class DisabledRefusalTest(HistoryTestCase):
    def check_clients(self, streams, findings):
        refusal = struct.pack("<qBB", LATER_ACK.request_sequence, p.REFUSAL_ACCOUNT_DISABLED, 0)
        records = create_session_records(1)
        for direction, _, frame in create_command(LATER_ACK), create_record(RECEIVED, p.REFUSAL, refusal):
            records.append((direction, self.command_time, frame))
        self.check_session(BinarySessionCheck, 1, records, streams)

    def test_order_is_refused_outside_the_interval(self):
        self.disabled_intervals, self.command_time = [INTERVAL], 3
        self.assert_no_violation()
        for command_time in 0, 7:
            self.command_time = command_time
            self.assert_violation("permanent_refusal")

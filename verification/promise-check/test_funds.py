"""The funds rules. The seller has 100 of base and offers 60 at 50. The buyer has 10,000 of quote, and takes 40."""

import unittest

import protocol as p
from example_history import STREAM, create_stream_records
from findings import Findings
from funds import FEE_ACCOUNT_ID, INSUFFICIENT_FUNDS, TRANSFER_MISMATCH
from matcher import Matcher
from stream_check import Streams, check_matching, recover_entry

SELLER, BUYER, ISSUER = 1, 2, 3


class FundsTest(unittest.TestCase):
    def setUp(self):
        self.matcher, self.stream = Matcher(), []
        self.apply_entry(recover_entry(STREAM[1])._replace(side=4))
        self.apply_entry(p.Outcome(p.FUNDS_RULES, side=1, request_sequence=60_000 << 32 | 1999))
        self.apply_command(ISSUER, p.GRANT_FUNDS, client_order_id=1, related_id=SELLER, quantity=100)
        self.apply_command(ISSUER, p.GRANT_FUNDS, client_order_id=2, related_id=BUYER, price=10_000)
        self.place_order(SELLER, side=p.SELL, price=50, quantity=60)
        self.place_order(BUYER, side=p.BUY, price=55, quantity=40)

    def apply_entry(self, entry):
        outcomes = self.matcher.apply_entry(entry, self.matcher.entry_sequence + 1)
        self.stream += outcomes
        return outcomes[-1]

    def apply_command(self, account_id, entry_type, **fields):
        fields.update(session_id=account_id, account_id=account_id, request_sequence=len(self.stream))
        return self.apply_entry(p.Outcome(entry_type, **fields))

    def place_order(self, account_id, order_type=p.GOOD_TILL_CANCELLED, **fields):
        return self.apply_command(account_id, p.NEW_ORDER, order_type=order_type, client_order_id=len(self.stream), **fields)

    def query_allowance(self, account_id):
        ack = self.apply_command(ISSUER, p.QUERY_FUNDS, related_id=account_id)
        return ack.quantity, ack.price, ack.filled_quantity, ack.remaining_quantity

    def find_violations(self, **last_outcome_fields):
        findings = Findings()
        streams = Streams(findings)
        streams.add_subscriber("first", create_stream_records([*self.stream[:-1], self.stream[-1]._replace(**last_outcome_fields)]))
        check_matching(streams, 1, findings)
        return set(findings.violation_counts)

    def test_trade_moves_funds_less_fees(self):
        self.assertEqual((40, 1997, 20, 0), self.query_allowance(SELLER))
        self.assertEqual((38, 8000, 0, 0), self.query_allowance(BUYER))
        self.assertEqual((2, 3, 0, 0), self.query_allowance(FEE_ACCOUNT_ID))
        self.assertEqual(set(), self.find_violations())
        self.assertEqual({"matching"}, self.find_violations(price=4))

    def test_reserved_funds_are_not_spent_again(self):
        self.assertEqual(INSUFFICIENT_FUNDS, self.place_order(SELLER, side=p.SELL, price=50, quantity=41).reason)
        ack = self.apply_command(ISSUER, p.RECALL_FUNDS, client_order_id=3, related_id=SELLER, quantity=100)
        self.assertEqual(40, ack.filled_quantity)
        self.assertEqual({"matching"}, self.find_violations(filled_quantity=60))

    def test_transfer_number_is_applied_once(self):
        fields = {"client_order_id": 1, "related_id": SELLER}
        self.assertEqual(TRANSFER_MISMATCH, self.apply_command(ISSUER, p.GRANT_FUNDS, quantity=99, **fields).reason)
        ack = self.apply_command(ISSUER, p.GRANT_FUNDS, quantity=100, **fields)
        self.assertEqual((p.ACCEPTED, 3), (ack.outcome_type, ack.order_id))
        self.assertEqual({"matching"}, self.find_violations(order_id=ack.entry_sequence))

    def test_quote_market_order_stays_within_its_amount(self):
        report = self.place_order(BUYER, p.QUOTE_MARKET, side=p.BUY, quantity=20, related_id=549)
        self.assertEqual((p.CANCELLED, 10), (report.outcome_type, report.filled_quantity))

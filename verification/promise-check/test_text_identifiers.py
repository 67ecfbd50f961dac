"""Orders with text identifiers, in the stream and in binary sessions."""

import protocol as p
from binary_check import BinarySessionCheck
from example_history import FIRST_REQUEST, SESSION_FIELDS, STREAM, HistoryTestCase, create_record
from matcher import Matcher
from recording import RECEIVED, SENT
from stream_check import recover_entry
from text_identifiers import apply_numbers, compute_number, encode_texts, find_texts

MAKER_TEXT, NEW_TEXT, TAKER_TEXT = "maker/1", "m" * 36, "007"
ORDER_FIELDS = {"order_type": p.GOOD_TILL_CANCELLED, "self_trade_prevention": 0, "price": 100, "quantity": 4}
COMMANDS = (
    (1, p.Command(1, p.NEW_ORDER, ORDER_FIELDS | {"side": p.SELL}), (MAKER_TEXT, "")),
    (1, p.Command(1, p.REPLACE, {"price": 100, "quantity": 9}), (MAKER_TEXT, NEW_TEXT)),
    (2, p.Command(1, p.NEW_ORDER, ORDER_FIELDS | {"side": p.BUY}), (TAKER_TEXT, "")),
)


def create_report(outcome, texts):
    block = p.EMITTER.pack(1, 0, 1 << 32) + p.OUTCOME.pack(*outcome)
    return create_record(RECEIVED, p.EXECUTION_REPORT, block, b"".join(map(p.encode_string, texts)))


class TextIdentifierTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        matcher, self.records = Matcher(), {1: [], 2: []}
        self.stream = matcher.apply_entry(recover_entry(STREAM[1])._replace(side=6, request_sequence=1000), 1)
        for index, (session_id, command, texts) in enumerate(COMMANDS):
            request_sequence = FIRST_REQUEST + index
            self.records[session_id].append((SENT, 0.0, p.encode_command(request_sequence, *encode_texts(command, texts))))
            fields = apply_numbers(command, texts).fields | SESSION_FIELDS[session_id]
            entry = p.Outcome(command.entry_type, request_sequence=request_sequence, **fields)
            self.stream += matcher.apply_entry(entry, 3 * index + 4, texts)
        for outcome in self.stream:
            if outcome.outcome_type != p.CONTROL:
                self.records[outcome.session_id].append(create_report(outcome, find_texts(outcome, self.stream)))

    def check_clients(self, streams, findings):
        for session_id, records in self.records.items():
            self.check_session(BinarySessionCheck, session_id, records, streams)

    def test_both_continuations_precede_the_fills(self):
        self.assert_no_violation()
        self.assertEqual([p.CONTROL, p.CONTROL, p.FILL, p.FILL], [outcome.outcome_type for outcome in self.stream[-4:]])
        self.assertEqual([(NEW_TEXT, ""), (TAKER_TEXT, "")], [find_texts(fill, self.stream) for fill in self.stream[-2:]])
        self.assertEqual(compute_number(NEW_TEXT), self.stream[-2].client_order_id)

    def test_report_with_the_text_from_before_the_replace(self):
        self.records[1][-1] = create_report(self.stream[-2], (MAKER_TEXT, ""))
        self.assert_violation("different_text")

    def test_stream_with_the_text_from_before_the_replace(self):
        self.stream[-4] = self.stream[-4]._replace(client_order_id=self.stream[1].client_order_id)
        self.assert_violation("matching")

    def test_ack_with_a_text_that_was_not_sent(self):
        _, command, texts = COMMANDS[2]
        self.records[2][0] = SENT, 0.0, p.encode_command(FIRST_REQUEST + 2, apply_numbers(command, texts))
        self.assert_violation("not_sent")

"""The decoding of WebSocket sessions. test_binary_check.py covers the checks that both protocols share."""
from example_history import OTHER_PAIR, STREAM, HistoryTestCase, create_json_records
from recording import RECEIVED, SENT
from websocket_check import WebSocketSessionCheck

ORDER = dict(symbol="BTC-USD", side="buy", order_type="good_till_cancelled", client_order_id="1", price="50.0", quantity="0.4")
REPORT = dict(ORDER, command="new_order", order_id="5", self_trade_prevention="cancel_taker", entry_sequence=5,
              timestamp_nanos="0", epoch="1.0", partition_id=0, gateway_id=0)
LOGIN_ACCEPTED = dict(type="login_accepted", generation=1, cursors={})
REFUSAL = dict(type="refused", request_id=1, generation=1, code="not_sequenced", retryable=True)


class WebSocketCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.command = dict(ORDER, type="new_order", request_id=1)
        self.ack = dict(REPORT, type="accepted", request_id=1, generation=1, remaining_quantity="0.4", sequence=5,
                        previous_sequence=0)
        self.fill = dict(REPORT, type="fill", counter_order_id="3", filled_quantity="0.4", sequence=7, previous_sequence=5)
        self.received = [self.ack, self.fill]
        self.later_records = []

    def check_clients(self, streams, findings):
        records = [*create_json_records(RECEIVED, LOGIN_ACCEPTED), *create_json_records(SENT, self.command),
                   *create_json_records(RECEIVED, *self.received), *self.later_records]
        self.check_session(WebSocketSessionCheck, STREAM[4].session_id, records, streams)

    def test_correct_history(self):
        self.assert_no_violation()

    def test_price_differs_by_less_than_one_tick(self):
        self.fill["price"] = "50.1"
        self.assert_violation("different_content")

    def test_request_for_all_pairs_needs_each_pairs_result(self):
        self.pairs.append(OTHER_PAIR)
        self.later_records += create_json_records(SENT, dict(type="mass_cancel", request_id=2, pair_count=2))
        self.later_records += create_json_records(RECEIVED, REFUSAL | dict(request_id=2))
        self.assert_violation("unresolved")
        self.later_records += create_json_records(RECEIVED, REFUSAL | dict(request_id=3))
        self.assert_no_violation()

    def test_replay_omits_ack(self):
        self.later_records += create_json_records(SENT, dict(type="login", replay_since_nanos="0"))
        self.later_records += create_json_records(RECEIVED, self.ack, self.fill, LOGIN_ACCEPTED)
        self.assert_no_violation()
        del self.later_records[1]
        self.assert_violation("replay_differs")

    def test_field_is_absent(self):
        del self.fill["counter_order_id"]
        self.assert_violation("different_content")

    def test_sequenced_command_differs_from_sent_command(self):
        self.command["quantity"] = "0.5"
        self.assert_violation("not_sent")

    def test_fill_precedes_ack(self):
        self.received.reverse()
        self.assert_violation("broken_chain")

    def test_two_partitions_emit_in_one_epoch(self):
        self.fill["partition_id"] = 1
        self.assert_violation("two_emitters")

    def test_refused_command_is_sequenced(self):
        self.received = [REFUSAL]
        self.assert_violation("refused_but_sequenced")

    def test_refusal_is_not_retryable(self):
        self.received = [REFUSAL | dict(retryable=False)]
        self.assert_violation("permanent_refusal")

    def test_resume_completes_before_result(self):
        self.received.insert(0, LOGIN_ACCEPTED | dict(generation=2))
        self.assert_violation("unresolved")

    def test_disconnect_is_not_retryable(self):
        self.received.append(dict(type="disconnect", code="protocol_error", retryable=False, message=""))
        self.assert_violation("fatal_disconnect")

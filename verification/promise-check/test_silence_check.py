"""The check of silent subscriptions, on a pair that trades from time 0 to 7."""
import json

import protocol as p
import silence_check
from example_history import FIRST_REQUEST, PAIR, STREAM, HistoryTestCase, create_stream_records
from recording import CONNECTED, RECEIVED
from stream_check import TICK_NANOS


class StreamSilenceTest(HistoryTestCase):
    data, heartbeat = create_stream_records(STREAM)[0][2], p.encode_frame(p.HEARTBEAT)
    classify_message = staticmethod(silence_check.classify_stream_frame)
    delivers_every_entry = True

    def setUp(self):
        super().setUp()
        # Each entry enlarges the second order.
        self.stream += [
            STREAM[3]._replace(entry_type=p.REPLACE, request_sequence=FIRST_REQUEST + 2 + tick, quantity=11 + tick,
                               remaining_quantity=11 + tick, sequence=8 + tick, entry_sequence=6 + tick,
                               previous_session_sequence=7 + tick if tick else 6, timestamp_nanos=tick * TICK_NANOS)
            for tick in range(70)]

    def check_clients(self, streams, findings):
        silence_check.check_silence("subscriber", self.records, self.classify_message, streams, findings)

    def test_only_heartbeats_while_pair_trades(self):
        self.records = [(RECEIVED, 0, self.data), (RECEIVED, 6, self.heartbeat)]
        self.assert_violation("silent_subscription")

    def test_only_heartbeats_while_entries_change_no_order(self):
        self.stream[len(STREAM):] = [
            STREAM[1]._replace(sequence=8 + tick, entry_sequence=6 + tick, timestamp_nanos=tick * TICK_NANOS) for tick in range(70)]
        self.records = [(RECEIVED, 0, self.data), (RECEIVED, 6, self.heartbeat)]
        self.assertEqual({"silent_subscription"} if self.delivers_every_entry else set(), self.find_violations())

    def test_silence_of_idle_pair_is_correct(self):
        self.records = [(RECEIVED, 0, self.data), (RECEIVED, 7, self.data), (RECEIVED, 60, self.heartbeat)]
        self.assert_no_violation()

    def test_time_without_connection_is_not_silence(self):
        self.records = [(RECEIVED, 0, self.data), (CONNECTED, 6, b""), (RECEIVED, 6, self.heartbeat)]
        self.assert_no_violation()


class MarketDataSilenceTest(StreamSilenceTest):
    data, heartbeat = json.dumps(dict(type="update", symbol=PAIR.symbol)), json.dumps(dict(type="heartbeat"))
    classify_message = staticmethod(silence_check.create_market_data_classifier([PAIR]))
    delivers_every_entry = False

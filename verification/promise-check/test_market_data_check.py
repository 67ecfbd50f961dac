"""The checks of market data."""
import protocol as p
from example_history import END_TIME, PAIR, HistoryTestCase, create_json_records
from market_data_check import MarketDataCheck, StreamBook
from recording import RECEIVED, SENT


def create_subscription(channel, sequence, resumed=False):
    request = dict(type="subscribe", symbol=PAIR.symbol, channel=channel, **(dict(after_sequence=sequence) if resumed else {}))
    return [request, request | dict(type="subscribed", resumed=resumed, sequence=sequence)]


class MarketDataCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        self.snapshot = dict(type="snapshot", symbol=PAIR.symbol, sequence=3, bids=[], asks=[["50.0", "1.0"]], last=True)
        self.update = dict(type="update", symbol=PAIR.symbol, sequence=7, previous_sequence=3, bids=[], asks=[["50.0", "1.6"]])
        self.trade = dict(sequence=6, timestamp_nanos="0", taker_side="buy", price="50.0", quantity="0.4")
        self.trades = dict(type="trades", symbol=PAIR.symbol, sequence=7, previous_sequence=0, trades=[self.trade])
        self.messages = [*create_subscription("book", 3), *create_subscription("trades", 3), self.snapshot, self.update, self.trades]

    def check_clients(self, streams, findings):
        records = [record for message in self.messages
                   for record in create_json_records(SENT if message["type"] == "subscribe" else RECEIVED, message)]
        MarketDataCheck("market-data", PAIR, END_TIME, streams, findings).check_records(records)

    def test_correct_history(self):
        self.assert_no_violation()

    def test_repeated_trade_after_resume_is_correct(self):
        self.messages += [*create_subscription("trades", 7, resumed=True), self.trades]
        self.assert_no_violation()

    def test_snapshot_omits_level(self):
        self.snapshot["asks"] = []
        self.assert_violation("market_data_book")

    def test_update_has_wrong_total(self):
        self.update["asks"] = [["50.0", "2.0"]]
        self.assert_violation("market_data_book")

    def test_update_omits_change(self):
        self.update["asks"] = []
        self.assert_violation("market_data_book")

    def test_update_adds_nonexistent_level(self):
        self.update["bids"] = [["50.0", "0.4"]]
        self.assert_violation("market_data_book")

    def test_message_is_missing(self):
        self.update["previous_sequence"] = 4
        self.assert_violation("market_data_gap")

    def test_book_is_ahead_of_stream(self):
        self.update["sequence"] = 8
        self.assert_violation("lost_outcome")

    def test_book_stops(self):
        self.messages.remove(self.update)
        self.assert_violation("market_data_stale")

    def test_trades_stop(self):
        self.messages.remove(self.trades)
        self.assert_violation("market_data_stale")

    def test_trade_is_omitted(self):
        self.trades["trades"] = []
        self.assert_violation("market_data_trades")

    def test_trade_has_wrong_side(self):
        self.trade["taker_side"] = "sell"
        self.assert_violation("market_data_trades")

    def test_orders_leave_book_before_their_reports(self):
        book = StreamBook()
        ack = p.Outcome(outcome_type=p.ACCEPTED, entry_type=p.NEW_ORDER, account_id=1, side=p.BUY, price=9, placement=1)
        for order_id in (1, 2):
            book.apply_outcome(ack._replace(order_id=order_id, session_id=order_id, remaining_quantity=order_id, cancel_on_disconnect=1))
        book.apply_outcome(p.Outcome(outcome_type=p.CONTROL, entry_type=p.SESSION_FENCE, account_id=1, session_id=1))
        self.assertEqual(book.levels[p.BUY, 9], 2)
        book.apply_outcome(ack._replace(entry_type=p.MASS_CANCEL))
        book.apply_outcome(ack._replace(outcome_type=p.CANCELLED, order_id=1))
        self.assertEqual(book.levels[p.BUY, 9], 0)

    def test_only_enabling_the_funds_check_empties_the_book(self):
        book = StreamBook()
        ack = p.Outcome(outcome_type=p.ACCEPTED, entry_type=p.NEW_ORDER, side=p.BUY, price=9, placement=1, remaining_quantity=1)
        rules = p.Outcome(outcome_type=p.CONTROL, entry_type=p.FUNDS_RULES)
        for order_id in (1, 2):
            book.apply_outcome(ack._replace(order_id=order_id, account_id=order_id))
        book.apply_outcome(rules)
        self.assertEqual(book.levels[p.BUY, 9], 2)
        book.apply_outcome(rules._replace(side=1))
        self.assertEqual(book.levels[p.BUY, 9], 0)
        book.apply_outcome(ack._replace(order_id=3, account_id=1))
        book.apply_outcome(rules._replace(side=1))
        self.assertEqual(book.levels[p.BUY, 9], 1)

    def test_no_subscription(self):
        self.messages = []
        self.assert_violation("empty_recording")

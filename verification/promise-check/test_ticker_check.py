"""Tickers, candles and top levels after the example history's only trade."""

from example_history import END_TIME, PAIR, HistoryTestCase, create_json_records
from recording import RECEIVED
from ticker_check import TickerCheck

CANDLE = {"start_nanos": "0", "open": "50", "high": "50", "low": "50", "close": "50", "volume": "0.4",
          "quote_volume": "20", "trade_count": 1}


class TickerCheckTest(HistoryTestCase):
    def setUp(self):
        super().setUp()
        statistics = {"symbol": PAIR.symbol, "last_trade": {"sequence": 6, "price": "50", "quantity": "0.4"}, "day": CANDLE}
        self.ticker = {"type": "ticker", "sequence": 7, "ask": {"price": "50", "quantity": "1.6"}, **statistics}
        self.tickers = {"type": "tickers", "tickers": [statistics]}
        self.candles = {"type": "candles", "symbol": PAIR.symbol, "candles": [CANDLE]}
        self.depth = {"type": "depth", "symbol": PAIR.symbol, "sequence": 4, "bids": [], "asks": [["50", "2"]]}

    def check_clients(self, streams, findings):
        records = create_json_records(RECEIVED, self.ticker, self.tickers, self.candles, self.depth)
        TickerCheck("ticker", PAIR, END_TIME, streams, findings).check_records(records)

    def test_correct_history(self):
        self.assert_no_violation()

    def test_day_counts_a_trade_twice(self):
        self.ticker["day"] = CANDLE | {"volume": "0.8"}
        self.assert_violation("market_data_tickers")

    def test_day_omits_the_last_trade(self):
        del self.ticker["day"]
        self.assert_violation("market_data_tickers")

    def test_candle_has_another_price(self):
        self.candles["candles"] = [CANDLE | {"high": "51"}]
        self.assert_violation("market_data_candles")

    def test_candle_is_missing(self):
        self.candles["candles"] = []
        self.assert_violation("market_data_stale")

    def test_day_without_trades_has_a_volume(self):
        self.tickers["tickers"].insert(0, {"symbol": PAIR.symbol, "day": {"start_nanos": "1", "volume": "0.4", "trade_count": 0}})
        self.assert_violation("market_data_tickers")

    def test_open_pair_is_published_as_an_auction(self):
        self.depth = {"type": "auction", "symbol": PAIR.symbol, "sequence": 4, "phase": "none"}
        self.assert_no_violation()
        self.depth["phase"] = "collecting"
        self.assert_violation("market_data_auctions")

    def test_depth_has_another_sequence(self):
        self.depth["sequence"] = 7
        self.assert_violation("market_data_top_levels")

    def test_all_pairs_ticker_ends_before_the_last_trade(self):
        self.tickers["tickers"] = [{"symbol": PAIR.symbol, "day": {"start_nanos": "0", "trade_count": 0}}]
        self.assert_violation("market_data_stale")

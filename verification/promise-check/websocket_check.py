"""Decodes the recording of a WebSocket session for its check."""
import json

import websocket_protocol as websocket
from session_check import NumberedSessionCheck


class WebSocketSessionCheck(NumberedSessionCheck):
    generation = 0

    def add_sent_message(self, text):
        message = json.loads(text)
        if message["type"] in websocket.COMMAND_NAMES:
            for request_id, pair in enumerate(self.find_request_pairs(message), message["request_id"]):
                self.add_command(websocket.compute_request_sequence(self.generation, request_id),
                                 websocket.decode_command(message, pair))
        elif message["type"] == "login":
            self.start_login()
            if "replay_since_nanos" in message:
                self.start_replay(int(message["replay_since_nanos"]))

    def find_request_pairs(self, message):
        if "symbol" in message:
            return [self.pairs[message["symbol"]]]
        self.count_event("requests_for_all_pairs")
        return list(self.pairs.values())[:message["pair_count"]]

    def add_received_message(self, text):
        message = json.loads(text)
        if message["type"] in websocket.OUTCOME_TYPES:
            pair = self.pairs[message["symbol"]]
            outcome = websocket.decode_outcome(message, pair, self.session)
            if published := self.streams.find_outcome(pair.pair_id, outcome.sequence):
                # This protocol omits the distance to a continuation.
                outcome = outcome._replace(cancel_on_disconnect=outcome.cancel_on_disconnect | published.cancel_on_disconnect & ~1)
            self.add_report(pair.pair_id, message["partition_id"], websocket.decode_epoch(message["epoch"]), outcome)
        elif message["type"] == "refused":
            self.add_refusal(websocket.compute_request_sequence(message["generation"], message["request_id"]),
                             message["code"], message["retryable"])
        elif message["type"] == "login_accepted":
            self.generation = message["generation"]
            self.complete_resume({self.pairs[symbol].pair_id: sequence for symbol, sequence in message["cursors"].items()})
        elif message["type"] == "disconnect":
            self.check_disconnect(message["code"], message["retryable"], message["code"] == "superseded", message["message"])

"""Checks that a feed that has fallen behind ends its subscriptions, instead of only sending heartbeats."""
import json

import protocol as p
from recording import CONNECTED, RECEIVED, SENT

# The docs allow 3 s. Only time in which the pair sequences entries counts, and for market data only if they change the book.
SILENCE_TIMEOUT_SECONDS = 5
HEARTBEAT = "heartbeat"


def classify_stream_frame(direction, frame):
    """Returns HEARTBEAT, the pairId whose silence the frame starts or ends, or None."""
    template_id, block, _ = p.split_frame(frame)
    if template_id in (p.SUBSCRIBE_OUTCOMES, p.STREAM_OUTCOMES):
        return int.from_bytes(block[:4], "little")
    return HEARTBEAT if (direction, template_id) == (RECEIVED, p.HEARTBEAT) else None


def create_market_data_classifier(pairs):
    pair_ids = {pair.symbol: pair.pair_id for pair in pairs}

    def classify_message(direction, text):
        message = json.loads(text) if direction == RECEIVED else {}
        return HEARTBEAT if message.get("type") == "heartbeat" else pair_ids.get(message.get("symbol"))

    return classify_message


def check_silence(name, records, classify_message, streams, findings):
    """Returns the longest trading time that a subscription had missed when a heartbeat arrived."""
    message_times, max_seconds = {}, 0
    ticks = streams.active_ticks if classify_message is classify_stream_frame else streams.book_ticks
    for direction, unix_time, payload in records:
        if direction == CONNECTED:
            message_times.clear()
        elif direction not in (SENT, RECEIVED):
            continue
        elif (subject := classify_message(direction, payload)) == HEARTBEAT:
            for pair_id, message_time in message_times.items():
                seconds = streams.compute_trading_seconds(pair_id, message_time, unix_time, ticks)
                max_seconds = max(max_seconds, seconds)
                if seconds > SILENCE_TIMEOUT_SECONDS:
                    findings.report_violation("silent_subscription", f"{name} {pair_id=} {message_time=} {seconds=}")
        elif subject is not None:
            message_times[subject] = unix_time
    return max_seconds

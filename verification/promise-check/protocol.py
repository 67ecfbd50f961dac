"""The codecs of docs/binary-protocol.md. The other protocols are translated to and from its types."""
import struct
from collections import namedtuple
from decimal import Decimal

LOGIN, LOGIN_ACCEPTED, DISCONNECT, HEARTBEAT, LIST_PAIRS, PAIR_LIST = range(1, 7)
EXECUTION_REPORT, REFUSAL, FEED_LOGIN, SUBSCRIBE_OUTCOMES, STREAM_OUTCOMES = 20, 21, 30, 31, 32
REPLAY_SINCE, SUBSCRIBE_DROP_COPY, DROP_COPY_POSITION = 7, 33, 34
(NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL, LIST_ORDERS, SESSION_LOGIN, SESSION_FENCE, SESSION_END, GATEWAY_LOST,
 EPOCH_START, SEAL, PAIR_CONFIGURATION, TRADING_STATUS, CANCEL_ACCOUNT, REVOKE_SESSION, CONTINUE_SCANS,
 TRADING_RULES, DISABLE_SESSION, ENABLE_SESSION, ACCESS_REVISION, SESSION_USE, GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS,
 RECONCILE_FUNDS, FUNDS_RULES, SESSION_TIMEOUT, UNCROSS, CANCEL_ALL_AFTER, CONTINUATION) = range(1, 31)
FUNDS_COMMAND_TYPES = range(GRANT_FUNDS, FUNDS_RULES)
ACCEPTED, REJECTED, CONTROL, SESSION_SUPERSEDED, FILL, CANCELLED, RESTED, REPLACED, OPEN_ORDER = range(1, 10)
BUY, SELL = 1, 2
GOOD_TILL_CANCELLED, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, POST_ONLY, MARKET = range(1, 6)
QUOTE_MARKET = 7
CANCEL_TAKER, CANCEL_MAKER, CANCEL_BOTH = range(3)
DISCONNECT_SUPERSEDED, DISCONNECT_KEY_REVOKED = 4, 8
REFUSAL_ACCOUNT_DISABLED = 6
GENERATION_SHIFT = 36
MAX_COUNTER = (1 << GENERATION_SHIFT) - 1
# Between an outcome's timestamp and the recorder's clock.
MAX_CLOCK_OFFSET_SECONDS = 0.1
ACK_TYPES = (ACCEPTED, REJECTED)
HEAD_TYPES = (*ACK_TYPES, CONTROL, SESSION_SUPERSEDED)
REASON_NAMES = (
    "NONE INVALID_ENTRY_TYPE PAIR_NOT_CONFIGURED PAIR_HALTED PAIR_CANCEL_ONLY INVALID_SIDE INVALID_ORDER_TYPE "
    "INVALID_SELF_TRADE_PREVENTION INVALID_CLIENT_ORDER_ID INVALID_PRICE INVALID_QUANTITY NOTIONAL_OVERFLOW "
    "DUPLICATE_CLIENT_ORDER_ID UNKNOWN_ORDER QUANTITY_NOT_ABOVE_FILLED ACCOUNT_ORDER_LIMIT BOOK_FULL "
    "POST_ONLY_WOULD_TRADE ACCOUNT_MISMATCH REQUESTED UNFILLED SELF_TRADE MASS_CANCEL DISCONNECTED OPERATOR "
    "KEY_REVOKED PAIR_DELISTED PRICE_BAND PRICE_INCREMENT QUANTITY_INCREMENT REPORTS_PENDING ACCOUNT_DISABLED "
    "INSUFFICIENT_FUNDS MIN_NOTIONAL INVALID_AMOUNT INVALID_ACCOUNT FUNDS_CHECK_OFF FUNDS_NOT_RECONCILED FUNDS_OVERFLOW "
    "INVALID_TRANSFER_NUMBER TRANSFER_EXPIRED TRANSFER_MISMATCH HISTORY_MISMATCH PAIR_OPEN AUCTION PAIR_AUCTION "
    "PAIR_UNCROSSING INVALID_TIMEOUT CANCEL_ALL_AFTER INVALID_CONTINUATION").split()

OUTCOME = struct.Struct("<8B3i12q")
Outcome = namedtuple("Outcome", (
    "entry_type side order_type self_trade_prevention cancel_on_disconnect outcome_type reason placement gateway_id "
    "session_id account_id request_sequence client_order_id price quantity related_id timestamp_nanos sequence "
    "entry_sequence previous_session_sequence order_id remaining_quantity filled_quantity"), defaults=(0,) * 23)
EMITTER = struct.Struct("<iiq")  # pairId, partitionId, epoch

# templateId: entryType, block layout, and the Outcome fields that follow requestSequence and pairId.
COMMANDS = {
    10: (NEW_ORDER, "<qiBBBqqq", "side order_type self_trade_prevention client_order_id price quantity".split()),
    11: (CANCEL, "<qiq", ["client_order_id"]),
    12: (REPLACE, "<qiqqqq", "client_order_id related_id price quantity".split()),
    13: (MASS_CANCEL, "<qiB", ["side"]),
    14: (LIST_ORDERS, "<qiq", ["client_order_id"]),
    17: (CANCEL_ALL_AFTER, "<qii", ["quantity"]),
}
COMMAND_TEMPLATE_IDS = {entry_type: template_id for template_id, (entry_type, _, _) in COMMANDS.items()}
QUOTE_MARKET_ORDER, FUNDS_COMMAND = 15, 16
COMMANDS[QUOTE_MARKET_ORDER] = NEW_ORDER, "<qiBqqq", "self_trade_prevention client_order_id quantity related_id".split()
COMMANDS[FUNDS_COMMAND] = None, "<qiBqqqq", "entry_type client_order_id related_id quantity price".split()
# `fields` maps names of Outcome fields to the values that the command's ack repeats.
Command = namedtuple("Command", "pair_id entry_type fields")


class Pair(namedtuple("Pair", "pair_id symbol tick_size lot_size")):
    """Converts between ticks or lots and decimal text. The sizes are decimal text too."""

    def format_price(self, ticks):
        return f"{ticks * Decimal(self.tick_size):f}"

    def format_quantity(self, lots):
        return f"{lots * Decimal(self.lot_size):f}"

    def parse_price(self, text):
        return Decimal(text) / Decimal(self.tick_size)

    def parse_quantity(self, text):
        return Decimal(text) / Decimal(self.lot_size)


def is_continuation(outcome: Outcome) -> bool:
    return outcome.entry_type == CONTINUATION and outcome.outcome_type == CONTROL


def has_cancel_on_disconnect(outcome: Outcome) -> bool:
    """The byte's other bits are the distance to the outcome's last continuation."""
    return bool(outcome.cancel_on_disconnect & 1)


def encode_frame(template_id, block=b"", rest=b""):
    return struct.pack("<4H", len(block), template_id, 1, 0) + block + rest


def split_frame(frame):
    """Returns templateId, the block, and the bytes after the block."""
    block_length, template_id = struct.unpack_from("<HH", frame)
    return template_id, frame[8:8 + block_length], frame[8 + block_length:]


def encode_string(text):
    return struct.pack("<I", len(text.encode())) + text.encode()


def encode_group(element_length, elements):
    return struct.pack("<HH", element_length, len(elements)) + b"".join(elements)


def decode_group(data):
    element_length, count = struct.unpack_from("<HH", data)
    return [data[4 + index * element_length:4 + (index + 1) * element_length] for index in range(count)]


def encode_command(request_sequence, command, strings=b""):
    fields = dict(command.fields, entry_type=command.entry_type)
    is_quote_market = fields.get("order_type") == QUOTE_MARKET
    template_id = QUOTE_MARKET_ORDER if is_quote_market else COMMAND_TEMPLATE_IDS.get(command.entry_type, FUNDS_COMMAND)
    _, layout, names = COMMANDS[template_id]
    return encode_frame(template_id, struct.pack(layout, request_sequence, command.pair_id, *map(fields.get, names)), strings)


def decode_command(template_id, block):
    """Returns requestSequence and the Command."""
    entry_type, layout, names = COMMANDS[template_id]
    request_sequence, pair_id, *values = struct.unpack_from(layout, block)
    fields = dict(zip(names, values))
    if template_id == QUOTE_MARKET_ORDER:
        fields.update(side=BUY, order_type=QUOTE_MARKET, price=0)
    return request_sequence, Command(pair_id, fields.pop("entry_type", entry_type), fields)


def decode_cursors(data):
    return dict(struct.unpack_from("<iq", cursor) for cursor in decode_group(data))


def decode_outcome(data, offset=0):
    return Outcome._make(OUTCOME.unpack_from(data, offset))


def decode_pairs(data):
    element_length, count = struct.unpack_from("<HH", data)
    pairs, offset = [], 4
    for _ in range(count):
        pair_id, tick, tick_scale, lot, lot_scale = struct.unpack_from("<iibib", data, offset)
        symbol_offset = offset + element_length + 4
        offset = symbol_offset + struct.unpack_from("<I", data, symbol_offset - 4)[0]
        pairs.append(Pair(pair_id, data[symbol_offset:offset].decode(), f"{tick}E{-tick_scale}", f"{lot}E{-lot_scale}"))
    return pairs

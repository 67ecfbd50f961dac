"""The binary protocol of docs/binary-protocol.md, and the format of a recording."""
import struct
from collections import namedtuple

LOGIN, LOGIN_ACCEPTED, DISCONNECT, HEARTBEAT = 1, 2, 3, 4
EXECUTION_REPORT, REFUSAL, FEED_LOGIN, SUBSCRIBE_OUTCOMES, STREAM_OUTCOMES = 20, 21, 30, 31, 32
(NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL, LIST_ORDERS, SESSION_LOGIN, SESSION_FENCE, SESSION_END, GATEWAY_LOST,
 EPOCH_START, SEAL, PAIR_CONFIGURATION, TRADING_STATUS, CANCEL_ACCOUNT) = range(1, 15)
ACCEPTED, REJECTED, CONTROL, SESSION_SUPERSEDED, FILL, CANCELLED, RESTED, REPLACED, OPEN_ORDER = range(1, 10)
BUY, SELL = 1, 2
GOOD_TILL_CANCELLED, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, POST_ONLY, MARKET = range(1, 6)
CANCEL_TAKER, CANCEL_MAKER, CANCEL_BOTH = range(3)
DISCONNECT_SUPERSEDED = 4
GENERATION_SHIFT = 36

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
}
Command = namedtuple("Command", "request_sequence pair_id entry_type fields")

# A recording is a series of records: this header (direction, Unix time, length), then a frame without its length.
RECORD_HEADER = struct.Struct("<BdI")
SENT, RECEIVED, EVENT = range(3)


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


def encode_command(template_id, request_sequence, pair_id, *values):
    return encode_frame(template_id, struct.pack(COMMANDS[template_id][1], request_sequence, pair_id, *values))


def decode_command(template_id, block):
    entry_type, layout, names = COMMANDS[template_id]
    request_sequence, pair_id, *values = struct.unpack_from(layout, block)
    return Command(request_sequence, pair_id, entry_type, dict(zip(names, values)))


def decode_outcome(data, offset=0):
    return Outcome._make(OUTCOME.unpack_from(data, offset))


def read_records(path):
    """Yields (direction, time, payload), and ignores an incomplete last record."""
    with open(path, "rb") as file:
        while len(header := file.read(RECORD_HEADER.size)) == RECORD_HEADER.size:
            direction, unix_time, length = RECORD_HEADER.unpack(header)
            payload = file.read(length)
            if len(payload) == length:
                yield direction, unix_time, payload

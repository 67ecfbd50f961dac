"""FIX 4.4 as docs/fix.md uses it. A message is a dict from tag to text."""
from datetime import datetime, timezone

import protocol as p

AVG_PX, BEGIN_SEQ_NO, BEGIN_STRING, BODY_LENGTH, CHECK_SUM, CL_ORD_ID, CUM_QTY, END_SEQ_NO = 6, 7, 8, 9, 10, 11, 14, 16
EXEC_ID, EXEC_INST, LAST_PX, LAST_QTY, MSG_SEQ_NUM, MSG_TYPE, NEW_SEQ_NO, ORDER_ID = 17, 18, 31, 32, 34, 35, 36, 37
ORDER_QTY, ORD_STATUS, ORD_TYPE, ORIG_CL_ORD_ID, POSS_DUP_FLAG, PRICE, SENDER_COMP_ID = 38, 39, 40, 41, 43, 44, 49
SENDING_TIME, SIDE, SYMBOL, TARGET_COMP_ID, TEXT, TIME_IN_FORCE, TRANSACT_TIME = 52, 54, 55, 56, 58, 59, 60
ENCRYPT_METHOD, HEART_BT_INT, TEST_REQ_ID, ORIG_SENDING_TIME, GAP_FILL_FLAG = 98, 108, 112, 122, 123
EXEC_TYPE, LEAVES_QTY, MASS_CANCEL_REQUEST_TYPE, MASS_CANCEL_RESPONSE, PASSWORD = 150, 151, 530, 531, 554
ORD_STATUS_REQ_ID, LAST_LIQUIDITY_IND, SELF_TRADE_PREVENTION, CANCEL_ON_DISCONNECT = 790, 851, 7928, 8013
COMMISSION, CANCEL_GRACE_MILLIS = 12, 9010
MASS_STATUS_REQ_ID, MASS_STATUS_REQ_TYPE, TOT_NUM_REPORTS, LAST_RPT_REQUESTED = 584, 585, 911, 912
REF_MSG_TYPE, BUSINESS_REJECT_REF_ID = 372, 379
ALL_PAIRS = "7"

HEARTBEAT, TEST_REQUEST, RESEND_REQUEST, REJECT, SEQUENCE_RESET, LOGOUT, LOGON = "012345A"
EXECUTION_REPORT, CANCEL_REJECT, MASS_CANCEL_REPORT = "89r"
MASS_STATUS_REQUEST, BUSINESS_REJECT = "AF", "j"
SESSION_TYPES = (HEARTBEAT, TEST_REQUEST, RESEND_REQUEST, SEQUENCE_RESET, LOGOUT, LOGON)
REQUEST_TYPES = {p.NEW_ORDER: "D", p.CANCEL: "F", p.REPLACE: "G", p.MASS_CANCEL: "q", p.LIST_ORDERS: "H"}
ORDER_TYPE_FIELDS = {
    p.GOOD_TILL_CANCELLED: {ORD_TYPE: "2", TIME_IN_FORCE: "1"},
    p.POST_ONLY: {ORD_TYPE: "2", TIME_IN_FORCE: "1", EXEC_INST: "6"},
    p.IMMEDIATE_OR_CANCEL: {ORD_TYPE: "2", TIME_IN_FORCE: "3"},
    p.FILL_OR_KILL: {ORD_TYPE: "2", TIME_IN_FORCE: "4"},
    p.MARKET: {ORD_TYPE: "1", TIME_IN_FORCE: "3"},
}


def format_current_time():
    return datetime.now(timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def encode_message(message):
    """`message` has MsgType first, and its other header fields before its body."""
    body = "".join(f"{tag}={value}\x01" for tag, value in message.items()).encode()
    data = b"8=FIX.4.4\x019=%d\x01%s" % (len(body), body)
    return data + b"10=%03d\x01" % (sum(data) % 256)


def decode_message(data):
    return {int(tag): value for tag, value in (field.split("=", 1) for field in data.decode().split("\x01")[:-1])}


def encode_amounts(price, quantity, pair):
    return {ORDER_QTY: pair.format_quantity(quantity)} | ({PRICE: pair.format_price(price)} if price else {})


def encode_new_order(order, pair):
    """Returns the fields of a NewOrderSingle that describe `order`, an Outcome."""
    return {SIDE: str(order.side), **ORDER_TYPE_FIELDS[order.order_type], **encode_amounts(order.price, order.quantity, pair),
            SELF_TRADE_PREVENTION: "TMB"[order.self_trade_prevention]}


def encode_request(command, target, new_id, pair):
    """Returns the body of a request. `target` is the KnownOrder that a cancel, replace or status request names."""
    values, body = p.Outcome(**command.fields), {SYMBOL: pair.symbol, TRANSACT_TIME: format_current_time()}
    if command.entry_type == p.NEW_ORDER:
        return {CL_ORD_ID: str(values.client_order_id), **body, **encode_new_order(values, pair)}
    if command.entry_type == p.MASS_CANCEL:
        return {CL_ORD_ID: str(new_id), MASS_CANCEL_REQUEST_TYPE: "1", **body, **({SIDE: values.side} if values.side else {})}
    if command.entry_type == p.LIST_ORDERS:
        return {CL_ORD_ID: str(target.client_order_id), ORD_STATUS_REQ_ID: str(new_id), SYMBOL: pair.symbol, SIDE: target.side}
    body |= {CL_ORD_ID: str(values.related_id or new_id), ORIG_CL_ORD_ID: target.client_order_id, SIDE: target.side}
    if command.entry_type == p.REPLACE:
        body |= ORDER_TYPE_FIELDS[target.order_type] | encode_amounts(values.price, values.quantity, pair)
    return body


def get_request_key(message):
    """Returns what a request and its answer have in common."""
    return message.get(ORD_STATUS_REQ_ID) or message.get(CL_ORD_ID)


def get_covered_sequence_numbers(message):
    first = int(message[MSG_SEQ_NUM])
    return range(first, int(message.get(NEW_SEQ_NO, first + 1)))

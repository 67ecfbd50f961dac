"""Translates between the JSON messages of docs/websocket.md and the types of the binary protocol."""
import protocol as p

# Each tuple is indexed by the binary value.
ENUM_NAMES = dict(
    side=(None, "buy", "sell"),
    order_type=(None, "good_till_cancelled", "immediate_or_cancel", "fill_or_kill", "post_only", "market"),
    self_trade_prevention=("cancel_taker", "cancel_maker", "cancel_both"))
ENTRY_NAMES = (None, "new_order", "cancel", "replace", "mass_cancel", "list_orders", "session_login", "session_fence",
               "session_end", "gateway_lost", "epoch_start", "seal", "pair_configuration", "trading_status", "cancel_account",
               "revoke_session", "continue_scans", "trading_rules", "disable_session", "enable_session", "access_revision",
               "session_use", "grant_funds", "recall_funds", "query_funds", "reconcile_funds", "funds_rules", "session_timeout",
               "uncross", "cancel_all_after")
COMMAND_NAMES = [ENTRY_NAMES[entry_type] for entry_type in p.COMMAND_TEMPLATE_IDS]
OUTCOME_TYPES = dict(accepted=p.ACCEPTED, rejected=p.REJECTED, fill=p.FILL, cancelled=p.CANCELLED, rested=p.RESTED,
                     replaced=p.REPLACED, open_order=p.OPEN_ORDER)
RELATED_ID_NAMES = ("counter_order_id", "new_client_order_id", "previous_client_order_id", "pair_count")


def compute_request_sequence(generation, request_id):
    return (generation << p.GENERATION_SHIFT) + request_id


def encode_command(request_id, command, pair):
    message = dict(type=ENTRY_NAMES[command.entry_type], request_id=request_id, symbol=pair.symbol)
    for name, value in command.fields.items():
        if command.entry_type == p.CANCEL_ALL_AFTER:
            message["timeout_millis"] = value
        elif name == "quantity":
            message[name] = pair.format_quantity(value)
        elif value and name == "price":
            message[name] = pair.format_price(value)
        elif value and name in ENUM_NAMES:
            message[name] = ENUM_NAMES[name][value]
        elif value:
            message["new_client_order_id" if name == "related_id" else name] = str(value)
    return message


def decode_order_fields(message, pair):
    """Returns the Outcome fields that commands and reports share. An absent field is 0."""
    fields = {name: names.index(message[name]) if name in message else 0 for name, names in ENUM_NAMES.items()}
    return dict(fields, client_order_id=int(message.get("client_order_id", 0)),
                related_id=sum(int(message.get(name, 0)) for name in RELATED_ID_NAMES),
                price=pair.parse_price(message.get("price", 0)),
                quantity=message.get("timeout_millis") or pair.parse_quantity(message.get("quantity", 0)))


def decode_command(message, pair):
    entry_type, fields = ENTRY_NAMES.index(message["type"]), decode_order_fields(message, pair)
    names = p.COMMANDS[p.COMMAND_TEMPLATE_IDS[entry_type]][2]
    return p.Command(pair.pair_id, entry_type, {name: fields[name] for name in names})


def decode_fee(message, pair):
    """Returns lots for a buy, and quote units for a sell."""
    lots = pair.parse_quantity(message.get("fee", 0))
    return lots if message.get("side") == "buy" else pair.parse_price(lots)


def decode_outcome(message, pair, session):
    return p.Outcome(
        entry_type=ENTRY_NAMES.index(message["command"]), outcome_type=OUTCOME_TYPES[message["type"]],
        cancel_on_disconnect=int(message.get("cancel_on_disconnect", False)), placement=int(message.get("resting", False)),
        reason=p.REASON_NAMES.index(message.get("reason", message.get("code", "none")).upper()),
        gateway_id=message["gateway_id"], session_id=session.session_id, account_id=session.account_id,
        request_sequence=compute_request_sequence(message.get("generation", 0), message.get("request_id", 0))
        or decode_fee(message, pair),
        timestamp_nanos=int(message["timestamp_nanos"]), sequence=message["sequence"],
        entry_sequence=message["entry_sequence"], previous_session_sequence=message["previous_sequence"],
        order_id=int(message.get("order_id", 0)), filled_quantity=pair.parse_quantity(message.get("filled_quantity", 0)),
        remaining_quantity=message.get("order_count") or pair.parse_quantity(message.get("remaining_quantity", 0)),
        **decode_order_fields(message, pair))


def decode_epoch(text):
    term, handoff_count = map(int, text.split("."))
    return term << 32 | handoff_count

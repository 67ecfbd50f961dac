"""Random commands around the default mid price of `beacon bench`. Some are meant to be rejected."""
from collections import defaultdict, deque, namedtuple

import protocol as p
from text_identifiers import ID_NAMES, compute_number, draw_text

MID_PRICE = 1_000_000
# A ladder is a series of passive orders, enough for a scan of several entries. Commands that start and meet scans follow it.
LADDER_ORDER_COUNTS = range(1100, 5000)
LADDER_PRICE_OFFSETS = range(1, 40)
SCAN_COMMAND_COUNT = 60
# During an auction, a crossing ladder causes an uncross of several entries.
CROSSING_LADDER_FRACTION, CROSSING_PRICE_OFFSETS = 0.25, range(-30, 5)
VISIT_COMMAND_COUNTS = range(1, 5)
# A few orders have distant prices and large quantities, so that takers reach the limit of a price band of 100 ticks.
OUTLIER_FRACTION, OUTLIER_PRICE_OFFSETS, MAX_OUTLIER_QUANTITY = 0.02, range(-400, 401), 1_000_000
CANCEL_TIMEOUTS_MILLIS = (0, 1, 50, 300, 1000, 3000, 8000)
# With `frequent_deadlines`, this share of the commands are additional timeouts.
FREQUENT_TIMEOUT_FRACTION, FREQUENT_TIMEOUTS_MILLIS = 0.02, range(20, 1500)
# The other commands name an order that has a text by its number.
SENT_TEXT_FRACTION = 0.9
KnownOrder = namedtuple("KnownOrder", "client_order_id side order_type")


class Workload:
    def __init__(self, pair_ids, random, frequent_deadlines):
        self.pair_ids, self.random, self.frequent_deadlines = pair_ids, random, frequent_deadlines
        self.known_orders = defaultdict(lambda: deque([KnownOrder(1, p.BUY, p.GOOD_TILL_CANCELLED)], maxlen=200))
        self.visited_pair_ids = deque()  # The pair of each next command, before the session returns to `pair_ids`.
        self.ladder_pair_id = self.ladder_command_count = 0  # The count is that of the remaining commands.
        self.ladder_offsets = LADDER_PRICE_OFFSETS
        self.text_fraction, self.texts_by_number = 0, {}

    def start_ladder(self):
        self.ladder_pair_id = self.random.choice(self.pair_ids)
        self.ladder_command_count = self.random.choice(LADDER_ORDER_COUNTS) + SCAN_COMMAND_COUNT
        self.ladder_offsets = CROSSING_PRICE_OFFSETS if self.random.random() < CROSSING_LADDER_FRACTION else LADDER_PRICE_OFFSETS

    def visit_pair(self, pair_id: int) -> None:
        self.visited_pair_ids.extend([pair_id] * self.random.choice(VISIT_COMMAND_COUNTS))

    def draw_id(self):
        if self.text_fraction and self.random.random() < self.text_fraction:
            text = draw_text(self.random)
            self.texts_by_number[number := compute_number(text)] = text
            return number
        return self.random.getrandbits(62) + 1

    def draw_texts(self, command: p.Command) -> tuple[str, ...]:
        """Returns the texts with which `command` names its order and its new identifier."""
        texts = (self.texts_by_number.get(command.fields.get(name), "") for name in ID_NAMES)
        return tuple(text if text and self.random.random() < SENT_TEXT_FRACTION else "" for text in texts)

    def draw_amounts(self, side, offsets=range(-8, 21)):
        offset = self.random.choice(offsets) * (-1 if side == p.BUY else 1)
        return dict(price=MID_PRICE + offset, quantity=self.random.randint(0, 200))

    def create_command(self, needs_new_ids=False):
        """Returns a Command and the KnownOrder that it may refer to. FIX needs a new identifier for each request."""
        if self.visited_pair_ids:
            return self.create_random_command(self.visited_pair_ids.popleft(), needs_new_ids)
        if not self.ladder_command_count:
            return self.create_random_command(self.random.choice(self.pair_ids), needs_new_ids)
        self.ladder_command_count -= 1
        draw, pair_id = self.random, self.ladder_pair_id
        if self.ladder_command_count >= SCAN_COMMAND_COUNT:
            order = KnownOrder(self.draw_id(), draw.choice((p.BUY, p.SELL)), p.GOOD_TILL_CANCELLED)
            self.known_orders[pair_id].append(order)
            fields = dict(order._asdict(), self_trade_prevention=0, **self.draw_amounts(order.side, self.ladder_offsets))
            return p.Command(pair_id, p.NEW_ORDER, fields), order
        kind = draw.random()
        if kind < 0.03:
            return p.Command(pair_id, p.MASS_CANCEL, dict(side=draw.randrange(3))), None
        if kind < 0.06 and not needs_new_ids:
            return p.Command(pair_id, p.LIST_ORDERS, dict(client_order_id=0)), None
        return self.create_random_command(pair_id, needs_new_ids)

    def create_random_command(self, pair_id, needs_new_ids):
        draw = self.random
        kind = draw.random()
        known_orders = self.known_orders[pair_id]
        target = known_orders[-min(len(known_orders), 1 + int(draw.expovariate(0.1)))]
        if self.frequent_deadlines and not needs_new_ids and draw.random() < FREQUENT_TIMEOUT_FRACTION:
            command = p.CANCEL_ALL_AFTER, dict(quantity=draw.choice(FREQUENT_TIMEOUTS_MILLIS))
        elif kind < 0.6:
            is_duplicate = not needs_new_ids and draw.random() < 0.02
            order = KnownOrder(target.client_order_id if is_duplicate else self.draw_id(), draw.choice((p.BUY, p.SELL)),
                               draw.choices(range(1, 6), (70, 8, 6, 13, 3))[0])
            if order.order_type != p.MARKET:
                known_orders.append(order)
            fields = dict(order._asdict(), self_trade_prevention=draw.randrange(3), **self.draw_amounts(order.side))
            if draw.random() < OUTLIER_FRACTION and pair_id != self.pair_ids[0]:
                fields.update(self.draw_amounts(order.side, OUTLIER_PRICE_OFFSETS))
                if order.order_type in (p.IMMEDIATE_OR_CANCEL, p.FILL_OR_KILL):
                    fields.update(quantity=draw.randint(1, MAX_OUTLIER_QUANTITY))
            command = p.NEW_ORDER, fields | dict(price=0) if order.order_type == p.MARKET else fields
        elif kind < 0.8:
            command = p.CANCEL, dict(client_order_id=target.client_order_id)
        elif kind < 0.98:
            new_id = self.draw_id() if needs_new_ids or draw.random() < 0.5 else 0
            if new_id:
                known_orders.append(target._replace(client_order_id=new_id))
            command = p.REPLACE, dict(self.draw_amounts(target.side), client_order_id=target.client_order_id, related_id=new_id)
        elif kind < 0.985:
            command = p.MASS_CANCEL, dict(side=draw.randrange(3))
        elif kind < 0.986 and not needs_new_ids:
            command = p.CANCEL_ALL_AFTER, dict(quantity=draw.choice(CANCEL_TIMEOUTS_MILLIS))
        else:
            command = p.LIST_ORDERS, dict(client_order_id=target.client_order_id if needs_new_ids or draw.random() < 0.9 else 0)
        return p.Command(pair_id, *command), target

"""An issuer's random transfers and queries. It repeats, skips and misuses transfer numbers on purpose."""

from __future__ import annotations

from collections import Counter
from random import Random

import protocol as p
from binary_clients import BinaryTrader
from client import Environment, TraderOptions
from funds import FEE_ACCOUNT_ID, STORED_TRANSFER_COUNT
from workload import MID_PRICE

QUERY_FRACTION, OLD_NUMBER_FRACTION, MISMATCH_FRACTION, GRANT_FRACTION = 0.2, 0.05, 0.03, 0.4
MAX_BASE_AMOUNT = 20_000


class FundsIssuer(BinaryTrader):
    def __init__(self, environment: Environment, api_key: str, options: TraderOptions, account_ids: list[int]) -> None:
        super().__init__(environment, api_key, False, options)
        self.account_ids = [FEE_ACCOUNT_ID, *account_ids]
        self.last_numbers: Counter[int] = Counter()  # By pairId.
        self.content_seed = self.random.getrandbits(64)

    def create_command(self) -> p.Command:
        draw = self.random
        pair_id = draw.choice(self.environment.pairs).pair_id
        self.workload.ladder_command_count = 0
        if draw.random() < QUERY_FRACTION:
            position = draw.choice((0, draw.randrange(len(self.account_ids))))
            return p.Command(pair_id, p.QUERY_FUNDS, {
                "client_order_id": position, "related_id": draw.choice(self.account_ids), "quantity": 0, "price": 0})
        number = self.last_numbers[pair_id] + draw.choice((0, 1, 1, 1, 1, 2, 3))
        if draw.random() < OLD_NUMBER_FRACTION:
            number -= draw.choice((STORED_TRANSFER_COUNT, draw.randrange(STORED_TRANSFER_COUNT)))
        content = draw if draw.random() < MISMATCH_FRACTION else Random(self.content_seed + number)
        return p.Command(pair_id, p.GRANT_FUNDS if content.random() < GRANT_FRACTION else p.RECALL_FUNDS, {
            "client_order_id": number,
            "related_id": content.choice(self.account_ids),
            "quantity": content.randrange(MAX_BASE_AMOUNT),
            "price": content.randrange(MAX_BASE_AMOUNT * MID_PRICE),
        })

    def handle_ack(self, pair_id: int, ack: p.Outcome) -> None:
        super().handle_ack(pair_id, ack)
        if ack.outcome_type == p.ACCEPTED and ack.entry_type != p.QUERY_FUNDS:
            self.last_numbers[pair_id] = max(self.last_numbers[pair_id], ack.client_order_id)

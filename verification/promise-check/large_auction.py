"""Fills an auction with crossing orders, so that its uncross takes many entries and can meet migrations and faults."""

from __future__ import annotations

import os
import threading
from collections.abc import Iterable
from random import Random

import protocol as p
from binary_clients import encode_login
from client import Client, Environment
from connection import BinaryConnection
from migrate import COMMIT_TIMEOUT_SECONDS, AdminClient
from workload import MID_PRICE

ORDER_COUNT_PER_ACCOUNT = 12_000
MAX_UNRESOLVED_COUNT = 1000
GRANTED_LOTS = 10**8
TIMEOUT_SECONDS = 60


class BatchSender(Client):
    """Sends each command once, and ends when it has sent all and has their results. It never resumes."""

    connection_class = BinaryConnection

    def __init__(self, environment: Environment, api_key: str, commands: Iterable[p.Command]) -> None:
        super().__init__(environment._replace(end=threading.Event()))
        self.api_key, self.commands = api_key, iter(commands)
        self.next_request_sequence = self.unresolved_count = 0

    def draw_connection_seconds(self) -> float:
        return TIMEOUT_SECONDS

    def start_connection(self) -> None:
        self.unresolved_count = 0
        self.connection.send_frame(encode_login(False, 0, (), {}), self.api_key)

    def handle_message(self, message: bytes) -> None:
        template_id, block, _ = p.split_frame(message)
        if template_id == p.LOGIN_ACCEPTED:
            self.next_request_sequence = int.from_bytes(block[12:20], "little")
        elif template_id == p.REFUSAL or (
            template_id == p.EXECUTION_REPORT and p.decode_outcome(block, p.EMITTER.size).outcome_type in p.ACK_TYPES
        ):
            self.unresolved_count -= 1
        else:
            return
        while self.unresolved_count < MAX_UNRESOLVED_COUNT and (command := next(self.commands, None)):
            self.connection.send_frame(p.encode_command(self.next_request_sequence, command))
            self.next_request_sequence += 1
            self.unresolved_count += 1
        if not self.unresolved_count:
            self.environment.end.set()

    def send_commands(self) -> None:
        timer = threading.Timer(TIMEOUT_SECONDS, self.environment.end.set)
        timer.start()
        try:
            self.record_history(os.devnull, self.random.randrange(len(self.environment.addresses)))
        finally:
            timer.cancel()


class LargeAuction:
    """`api_keys` are a transfer key and then trading keys. No recorded session may use their accounts."""

    def __init__(self, environment: Environment, admin: AdminClient, api_keys: list[str]) -> None:
        self.environment, self.admin = environment, admin
        self.transfer_key, *self.trading_keys = api_keys
        self.account_ids = [int(api_key.split(".")[2]) for api_key in self.trading_keys]

    def set_trading_status(self, pair_id: int, status: str) -> None:
        path = f"pairs/{pair_id}/trading-status"
        if not any(self.admin.send_request(path, {"trading_status": status}, "PUT", COMMIT_TIMEOUT_SECONDS) for _ in range(9)):
            raise TimeoutError(f"no coordinator confirmed {status=} for {pair_id=}")

    def collect_orders(self, pair_id: int) -> None:
        """Starts the auction and places the orders. Later calls repeat the grants, which must have no second effect."""
        self.set_trading_status(pair_id, "AUCTION")
        amounts = {"quantity": GRANTED_LOTS, "price": GRANTED_LOTS * MID_PRICE}
        grants = [p.Command(pair_id, p.GRANT_FUNDS, {"client_order_id": number, "related_id": account_id, **amounts})
                  for number, account_id in enumerate(self.account_ids, 1)]
        BatchSender(self.environment, self.transfer_key, grants).send_commands()
        for api_key in self.trading_keys:
            orders = (create_crossing_order(pair_id, self.environment.random) for _ in range(ORDER_COUNT_PER_ACCOUNT))
            BatchSender(self.environment, api_key, [p.Command(pair_id, p.MASS_CANCEL, {"side": 0}), *orders]).send_commands()


def create_crossing_order(pair_id: int, draw: Random) -> p.Command:
    side = draw.choice((p.BUY, p.SELL))
    return p.Command(pair_id, p.NEW_ORDER, {
        "side": side, "order_type": p.GOOD_TILL_CANCELLED, "self_trade_prevention": 0,
        "client_order_id": draw.getrandbits(62) + 1, "quantity": draw.randint(1, 200),
        "price": MID_PRICE + draw.randint(-3, 30) * (1 if side == p.BUY else -1),
    })

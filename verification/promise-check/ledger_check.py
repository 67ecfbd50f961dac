"""Compares the tables of docs/postgres.md with `beacon export`, and recomputes each allowance from the exports."""

from __future__ import annotations

import csv
import os
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterable
from decimal import Decimal
from typing import Any

Row = dict[str, Any]
FEE_ACCOUNT_ID = "0"
TRADE_COLUMNS = ("sequence", "price", "quantity", *(
    f"{role}_{name}" for role in ("maker", "taker") for name in ("account_id", "order_id", "client_order_id", "fee")))


def select_columns(rows: Iterable[Row], *names: str) -> list[tuple[Decimal, ...]]:
    return [tuple(Decimal(row.get(name, 0)) for name in names) for row in rows]


def query_table(table: str, symbol: str, condition: str = "true") -> list[Row]:
    query = f"SELECT t.* FROM beacon.{table} t JOIN beacon.pairs USING (pair_id) WHERE symbol = '{symbol}' AND {condition}"
    output = subprocess.check_output(["psql", os.environ["BEACON_POSTGRES_URL"], "--csv", "--command", query], text=True)
    return list(csv.DictReader(output.splitlines()))


def compute_allowances(transfers: list[Row], trades: list[Row]) -> list[tuple[Decimal, ...]]:
    """Returns the account, base and quote of each nonzero total. `trades` are those under the funds check."""
    totals: dict[str, list[Decimal]] = defaultdict(lambda: [Decimal(0), Decimal(0)])

    def add_amounts(account_id: str, base: Decimal, quote: Decimal) -> None:
        totals[account_id][0] += base
        totals[account_id][1] += quote

    for transfer in transfers:
        sign = 1 if transfer["entry_type"] == "GRANT_FUNDS" else -1
        add_amounts(transfer["account_id"], sign * Decimal(transfer["base_amount"]), sign * Decimal(transfer["quote_amount"]))
    for trade in trades:
        buyer, seller = ("taker", "maker") if trade["taker_side"] == "BUY" else ("maker", "taker")
        price, base, base_fee, quote_fee = select_columns([trade], "price", "quantity", f"{buyer}_fee", f"{seller}_fee")[0]
        add_amounts(trade[f"{buyer}_account_id"], base - base_fee, -price * base)
        add_amounts(trade[f"{seller}_account_id"], -base, price * base - quote_fee)
        add_amounts(FEE_ACCOUNT_ID, base_fee, quote_fee)
    return sorted((Decimal(account_id), *amounts) for account_id, amounts in totals.items() if any(amounts))


def check_tables(symbol: str, trades: list[Row], book: list[Row], run_command: Callable[..., list[str]],
                 compare_rows: Callable[[str, str, list[Any], list[Any]], None]) -> None:
    """Call it once the sink has stored the pair's last outcome."""
    compare_rows("table_trades", symbol, sorted(select_columns(query_table("trades", symbol), *TRADE_COLUMNS)),
                 select_columns(trades, *TRADE_COLUMNS))
    transfers = list(csv.DictReader(run_command("export", "transfers", symbol)))
    columns = "sequence", "issuer_account_id", "transfer_number", "account_id"
    compare_rows("table_transfers", symbol, sorted(select_columns(query_table("transfers", symbol), *columns, "base", "quote")),
                 select_columns(transfers, *columns, "base_amount", "quote_amount"))
    columns = "order_id", "account_id", "client_order_id", "price"
    compare_rows("table_orders", symbol, sorted(select_columns(query_table("orders", symbol, "status = 'OPEN'"), *columns)),
                 sorted(select_columns(book, *columns)))
    if transfers:
        # Under the check, no trade precedes the first grant.
        first_sequence = int(transfers[0]["sequence"])
        expected = compute_allowances(transfers, [trade for trade in trades if int(trade["sequence"]) > first_sequence])
        stored = select_columns(query_table("account_pairs", symbol), "account_id", "base", "quote")
        rows = [[*map(Decimal, line.split()[:5])] for line in run_command("funds", "show", symbol) if line.split()[0].isdigit()]
        shown = [(row[0], row[1] + row[2], row[3] + row[4]) for row in rows]
        for kind, allowances in ("table_allowances", stored), ("conserved_funds", shown):
            compare_rows(kind, symbol, sorted(row for row in allowances if any(row[1:])), expected)

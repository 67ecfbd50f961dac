"""Checks the outcomes that a login with ReplaySince delivers."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import dropwhile, zip_longest

import protocol as p


class ReplayCheck:
    def __init__(self, since_nanos: int, request_time: float) -> None:
        self.since_nanos, self.request_time = since_nanos, request_time
        self.outcomes: dict[int, list[p.Outcome]] = defaultdict(list)

    def find_differences(
        self, chains: Mapping[int, list[p.Outcome]], cursors: Mapping[int, int] | None
    ) -> Iterator[str]:
        """Yields each pair's first difference. `cursors` is None if the connection ended before LoginAccepted."""
        for pair_id in {*chains, *self.outcomes}:
            replayed = self.outcomes[pair_id]
            chain = dropwhile(lambda outcome: outcome.timestamp_nanos < self.since_nanos, chains.get(pair_id, []))
            for actual, expected in zip_longest(replayed, chain):
                if actual != expected:
                    if actual or expected and cursors is not None and self.is_due(expected, cursors.get(pair_id, 0)):
                        yield f"since_nanos={self.since_nanos} {pair_id=} {actual=} {expected=}"
                    break

    def is_due(self, outcome: p.Outcome, cursor: int) -> bool:
        """Returns whether `outcome` precedes the login's fence."""
        is_before_request = outcome.timestamp_nanos / 1e9 < self.request_time - p.MAX_CLOCK_OFFSET_SECONDS
        return is_before_request or outcome.sequence <= cursor

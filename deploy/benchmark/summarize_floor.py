#!/usr/bin/env python3
"""Merges the output files of the gateways of tools/network_floor.c, and prints each step's p50, p99 and worst second in ms."""

from __future__ import annotations

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path


def find_percentile(counts: Counter[float], fraction: float) -> float:
    remaining_count = fraction * sum(counts.values())
    for millis in sorted(counts):
        remaining_count -= counts[millis]
        if remaining_count <= 0:
            return millis
    return math.nan


def summarize_steps(lines: Iterable[str]) -> list[str]:
    """An unanswered command has infinite latency."""
    steps: dict[str, dict[int, Counter[float]]] = defaultdict(lambda: defaultdict(Counter))
    for line in lines:
        if line.startswith("#second "):
            _, step, second, unanswered_count, *fields = line.split()
            counts = steps[step][int(second)]
            counts[math.inf] += int(unanswered_count)
            for field in fields:
                millis, count = field.split("=")
                counts[int(millis)] += int(count)
    summaries = []
    for step, seconds in steps.items():
        total: Counter[float] = sum(seconds.values(), Counter())
        worst_millis, worst_second = max((find_percentile(counts, 0.99), second) for second, counts in seconds.items())
        summaries.append(f"{step} p50={find_percentile(total, 0.5)} p99={find_percentile(total, 0.99)} "
                         f"worst_second_p99={worst_millis}@{worst_second} unanswered={total[math.inf]}")
    return summaries


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path)
    print(*summarize_steps(line for path in parser.parse_args().paths for line in path.read_text().splitlines()), sep="\n")

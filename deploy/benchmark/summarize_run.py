#!/usr/bin/env python3
"""Prints the report's targets, and each role's CPU, traffic and stage latencies, from the results that run_machine.py collected."""

from __future__ import annotations

import argparse
import csv
import json
import lzma
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# The label and divisor of each counter of sample_machine.py.
COUNTERS = {
    "busy_seconds": ("busy cores", 1), "steal_seconds": ("steal cores", 1),
    "sent_bytes": ("sent MB/s", 1e6), "received_bytes": ("received MB/s", 1e6),
    "sent_packets": ("sent packets/ms", 1e3), "retransmissions": ("retransmissions/s", 1),
}
MIN_LISTED_THREAD_CORES = 0.03
SUMMARIZER = Path(__file__).resolve().parents[2] / "tools" / "summarize_report.py"


def read_lines(path: Path) -> list[str]:
    return lzma.decompress(path.read_bytes()).decode(errors="replace").splitlines()


def summarize_samples(path: Path, start_epoch_seconds: float, end_epoch_seconds: float) -> dict[str, float]:
    samples = [json.loads(line) for line in read_lines(path) if line.startswith("{") and line.endswith("}}")]
    samples = [sample for sample in samples if start_epoch_seconds <= sample["epoch_seconds"] <= end_epoch_seconds]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last["epoch_seconds"] - first["epoch_seconds"]
    figures = {label: (last.get(key, 0) - first.get(key, 0)) / seconds / divisor
               for key, (label, divisor) in COUNTERS.items()}
    round_trips = sorted(millis for sample in samples[1:] for millis in sample["round_trips"])
    for percentile in (50, 99) if round_trips else ():
        figures[f"UDP round trip p{percentile} ms"] = round_trips[len(round_trips) * percentile // 100]
    for name, times in last["threads"].items():
        running, waiting = ((end - start) / seconds for end, start in zip(times, first["threads"].get(name, (0, 0))))
        if running >= MIN_LISTED_THREAD_CORES:
            figures.update({f"{name} cores": running, f"{name} run queue": waiting,
                            f"{name} running or waiting": running + waiting})
    return figures


def summarize_latencies(path: Path, start_epoch_seconds: float, end_epoch_seconds: float) -> dict[str, float]:
    """Returns the median over the threads and seconds of each stage's p50 and p99."""
    values = defaultdict(list)
    for row in csv.DictReader(read_lines(path)):
        if start_epoch_seconds <= int(row["epoch_millis"]) / 1e3 - 0.5 <= end_epoch_seconds:
            for percentile in ("p50", "p99"):
                values[f"{row['stage']} {percentile} ms"].append(int(row[f"{percentile}_micros"]) / 1e3)
    return {label: statistics.median(millis) for label, millis in values.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_directory", type=Path, help="has one subdirectory per machine")
    parser.add_argument("start_seconds", type=float, help="in the scenario's time")
    parser.add_argument("end_seconds", type=float)
    arguments = parser.parse_args()
    (report_path,) = arguments.results_directory.glob("*/report.json.xz")
    report_text = "".join(read_lines(report_path))
    subprocess.run([sys.executable, SUMMARIZER, "--targets", "/dev/stdin"], input=report_text, text=True, check=True)
    report = json.loads(report_text)
    origin_epoch_seconds = report["origin_epoch_millis"] / 1e3
    results_per_second = statistics.mean(second["accepted_count"] for second in report["time_series"]
                                         if arguments.start_seconds - 1 < second["second"] < arguments.end_seconds)
    interval = (origin_epoch_seconds + arguments.start_seconds, origin_epoch_seconds + arguments.end_seconds)
    rows: dict[str, dict[str, list[tuple[float, str]]]] = defaultdict(lambda: defaultdict(list))
    for samples_path in sorted(arguments.results_directory.glob("*/sampler.log.xz")):
        directory = samples_path.parent
        roles = {path.name.split(".")[0].split("-")[0] for path in directory.glob("*.log.xz")} - {"sampler"}
        figures = summarize_samples(samples_path, *interval)
        for path in directory.glob("latencies-*.csv.xz"):
            roles.add(path.name.split("-")[1])
            figures.update(summarize_latencies(path, *interval))
        for label, value in figures.items():
            rows[",".join(sorted(roles))][label].append((value, directory.name))
    for role_names, values_by_label in sorted(rows.items()):
        print(f"{role_names}: the median machine, the highest; for cores, also all machines' microseconds per command")
        for label, values in values_by_label.items():
            highest_value, host = max(values)
            micros = 1e6 * sum(value for value, _ in values) / max(1, results_per_second)
            print(f"  {label:<48}{statistics.median(value for value, _ in values):8.2f}{highest_value:9.2f} {host}",
                  *([f"{micros:.2f}"] if label.endswith(" cores") else []))


if __name__ == "__main__":
    main()

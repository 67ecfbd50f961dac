#!/usr/bin/env python3
"""Runs one scenario, and prints where its commands and its nodes' threads spent their time, beside the machine's own limits."""

from __future__ import annotations

import argparse
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from run_scenarios import ROOT_DIRECTORY, format_report, format_slow_seconds
from summarize_report import format_cpu_usage, format_value

PROBE_COUNT = 2000


def format_stages(report: dict[str, Any], first_second: int) -> str:
    rows_by_stage = defaultdict(list)
    for row in report["stage_latencies"]:
        if first_second <= row["second"] < report["duration_seconds"] and row["stage"] != "event_loop":
            rows_by_stage[row["stage"]].append(row)
    return "stage p50/p99, the median second: " + " ".join(
        f"{stage}=" + "/".join(format_value(statistics.median(row[key] for row in rows)) for key in ("p50_ms", "p99_ms"))
        for stage, rows in rows_by_stage.items())


def measure_sync_millis(directory: str) -> list[float]:
    """Overwrites allocated blocks, as the journal does."""
    durations = []
    with tempfile.TemporaryFile(dir=directory) as file:
        os.write(file.fileno(), bytes(4096 * PROBE_COUNT))
        os.fsync(file.fileno())
        for index in range(PROBE_COUNT):
            start_seconds = time.perf_counter()
            os.pwrite(file.fileno(), b"x" * 4096, 4096 * index)
            os.fdatasync(file.fileno())
            durations.append(1000 * (time.perf_counter() - start_seconds))
    return durations


def measure_round_trip_millis() -> list[float]:
    durations = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = socket.create_connection(server.getsockname())
        peer = server.accept()[0]
    with peer, subprocess.Popen(["cat"], stdin=peer.fileno(), stdout=peer.fileno()), client:
        for _ in range(PROBE_COUNT):
            start_seconds = time.perf_counter()
            client.send(b"x")
            client.recv(1)
            durations.append(1000 * (time.perf_counter() - start_seconds))
    return durations


def format_percentiles(durations: list[float]) -> str:
    percentiles = statistics.quantiles(durations, n=100)
    return f"{format_value(percentiles[49])}/{format_value(percentiles[98])}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--launcher", type=Path, default=ROOT_DIRECTORY / "beacon")
    parser.add_argument("--first-second", type=int, default=10, help="the start of the period of the stage latencies")
    arguments = parser.parse_args()
    (ROOT_DIRECTORY / "output").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=ROOT_DIRECTORY / "output") as directory:
        limits = (f"idle p50/p99: fdatasync={format_percentiles(measure_sync_millis(directory))} "
                  f"loopback_round_trip={format_percentiles(measure_round_trip_millis())}")
        subprocess.run([ROOT_DIRECTORY / "beacon", "bench", arguments.scenario, "--launcher", arguments.launcher,
                        "--output", f"{directory}/run"], stdout=subprocess.DEVNULL, check=False)
        report = json.loads(Path(directory, "run", "report.json").read_text(encoding="utf-8"))
    print(format_report(report), limits, format_stages(report, arguments.first_second), sep="\n")
    print("settled p50/p99:", *(f"{name}={format_value(figures['settled_p50_ms'])}/{format_value(figures['settled_p99_ms'])}"
                                for name, figures in report["populations"].items()))
    print(*format_cpu_usage(report), sep="\n")
    for migration in report["migrations"][:3]:
        print(f"migration at {migration['start_seconds']:.1f} s, {(migration['snapshot_bytes'] or 0) >> 20} MiB:",
              *(f"{phase}={format_value(millis)}" for phase, millis in migration["phase_start_ms"].items()))
    worst_millis = sorted(max(population["p99_ms"] or 0 for population in second["populations"].values())
                          for second in report["time_series"])
    print(f"the slowest seconds:{format_slow_seconds(report, worst_millis[-4])}")


if __name__ == "__main__":
    main()

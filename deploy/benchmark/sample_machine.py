#!/usr/bin/env python3
"""Prints one JSON line per second with this Linux machine's cumulative counters, and its UDP round trips to the peers."""

from __future__ import annotations

import argparse
import json
import random
import re
import select
import socket
import struct
import time
from collections import defaultdict
from multiprocessing import Process, SimpleQueue
from pathlib import Path

ECHO_PORT = 9300
PROBE_INTERVAL_SECONDS = 0.02
# Whether the datagram is a response, and the send time of its request.
PROBE = struct.Struct("<?d")


def probe_peers(host: str, peers: list[str], round_trips: SimpleQueue[float]) -> None:
    """Sends probes and answers those of the peers. Puts each round trip, in ms, into round_trips."""
    addresses = [(socket.gethostbyname(peer), ECHO_PORT) for peer in peers]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.bind((host, ECHO_PORT))
        probe_time = time.monotonic()
        while True:
            if select.select([endpoint], [], [], max(0, probe_time - time.monotonic()))[0]:
                datagram, sender = endpoint.recvfrom(PROBE.size)
                if len(datagram) != PROBE.size or sender not in addresses:
                    continue
                is_response, send_time = PROBE.unpack(datagram)
                if is_response:
                    round_trips.put(round((time.monotonic() - send_time) * 1000, 2))
                else:
                    endpoint.sendto(PROBE.pack(True, send_time), sender)
            else:
                endpoint.sendto(PROBE.pack(False, time.monotonic()), random.choice(addresses))
                probe_time = time.monotonic() + PROBE_INTERVAL_SECONDS


def read_machine_counters() -> dict[str, float]:
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    counters: dict[str, float] = defaultdict(float)
    counters["busy_seconds"] = (user + nice + system + interrupt + soft_interrupt) / 100
    counters["steal_seconds"] = steal / 100
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *values = line.replace(":", " ").split()
        # A tunnel's traffic appears on two interfaces, so the busiest one counts instead of the sum.
        if name != "lo":
            for key, index in (("received_bytes", 0), ("received_packets", 1), ("sent_bytes", 8), ("sent_packets", 9)):
                counters[key] = max(counters[key], int(values[index]))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters["retransmissions"] = int(values[names.index("RetransSegs")])
    return counters


def read_thread_times(process_directory: Path) -> dict[str, list[float]]:
    """Returns the seconds of running and of waiting for a core, by process role and thread name without digits."""
    times: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    for pid_file in process_directory.glob("*.pid"):
        for task in Path("/proc", pid_file.read_text()).glob("task/*"):
            try:
                name = re.sub(r"[-#]?\d+", "", f"{pid_file.stem}/{(task / 'comm').read_text().strip()}")
                for index, nanos in enumerate((task / "schedstat").read_text().split()[:2]):
                    times[name][index] = round(times[name][index] + int(nanos) / 1e9, 3)
            except (FileNotFoundError, ProcessLookupError):
                continue  # The thread has ended.
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_directory", type=Path, help="holds a NAME.pid file for each process to sample")
    parser.add_argument("host")
    parser.add_argument("peers", nargs="+")
    arguments = parser.parse_args()
    round_trips: SimpleQueue[float] = SimpleQueue()
    Process(target=probe_peers, args=(arguments.host, arguments.peers, round_trips), daemon=True).start()
    while True:
        time.sleep(1 - time.time() % 1)
        round_trip_millis = []
        while not round_trips.empty():
            round_trip_millis.append(round_trips.get())
        print(json.dumps({"epoch_seconds": time.time(), **read_machine_counters(), "round_trips": round_trip_millis,
                          "threads": read_thread_times(arguments.process_directory)}), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Performs one machine's part of a benchmark on a new cluster. See docs/deployment.md."""

from __future__ import annotations

import argparse
import contextlib
import json
import lzma
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from inventory import Inventory

BARRIER_PORT = 9000
READY_TIMEOUT_SECONDS = 90
# The HTTP port of the first member of a role; see docs/configuration.md.
HTTP_PORTS = {"gateway": 10002, "feed": 10402, "journal": 10802, "spare": 11202, "partition": 11402}
PORTS_PER_MEMBER = 8


class MachineRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.inventory = Inventory(arguments.inventory)
        self.host: str = arguments.host
        self.work_directory: Path = arguments.work_directory.resolve() / arguments.run
        self.data_directory: Path = arguments.data_directory.resolve() / arguments.run
        self.bench_launcher: Path = arguments.bench_beacon or arguments.beacon
        self.cluster_file = self.work_directory / "cluster.yaml"

    def start_run(self) -> int:
        """Starts this machine's processes. On the bench machine, returns the benchmark's exit code when it ends."""
        self.work_directory.mkdir(parents=True)
        self.cluster_file.write_text(json.dumps({
            **self.inventory.create_cluster_settings(self.arguments.run),
            "data_directory": str(self.data_directory),
            "secret_file": str(self.arguments.secret_file.resolve()),
            **json.loads(self.arguments.settings),
        }, indent=1))
        peers = [machine.host for machine in self.inventory.machines if machine.host != self.host]
        self.start_process("sampler", sys.executable, Path(__file__).with_name("sample_machine.py"),
                           self.work_directory, self.host, *peers)
        self.start_members()
        barrier = f"{self.inventory.list_hosts('bench')[0]}:{BARRIER_PORT}"
        generator_hosts = self.inventory.list_hosts("generator")
        for index, host in enumerate(generator_hosts):
            if host == self.host:
                self.start_process(f"generator-{index}", self.bench_launcher, "generate", self.arguments.scenario,
                                   "--cluster", self.cluster_file, "--barrier", barrier, "--index", str(index),
                                   "--output", self.work_directory / f"generator-{index}")
        if self.host not in self.inventory.list_hosts("bench"):
            return 0
        self.wait_until_ready()
        return self.start_process("bench", self.bench_launcher, "bench", self.arguments.scenario,
                                  "--attach", self.cluster_file, "--generators", str(len(generator_hosts)),
                                  "--barrier", barrier, "--scale", self.arguments.scale,
                                  "--output", self.work_directory / "bench").wait()

    def start_members(self) -> int:
        for member in self.inventory.list_members(self.host):
            if self.find_process_id(member) is None:
                self.start_process(member, self.arguments.beacon, "node", member, "--cluster", self.cluster_file)
        return 0

    def kill_members(self) -> int:
        for member in self.inventory.list_members(self.host):
            self.kill_process(member)
        return 0

    def collect_results(self) -> int:
        output_directory = self.arguments.output_directory
        output_directory.mkdir(parents=True, exist_ok=True)
        self.download_latencies()
        for pattern in ("*.log", "*.csv", "bench/report.json"):
            for path in self.work_directory.glob(pattern):
                (output_directory / (path.name + ".xz")).write_bytes(lzma.compress(path.read_bytes(), preset=2))
        return 0

    def remove_run(self) -> int:
        for pid_file in self.work_directory.glob("*.pid"):
            self.kill_process(pid_file.stem)
        for directory in (self.data_directory, self.work_directory):
            if directory.exists():
                shutil.rmtree(directory)
        return 0

    def start_process(self, name: str, *command: str | Path) -> subprocess.Popen[bytes]:
        with open(self.work_directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.work_directory / f"{name}.pid").write_text(str(process.pid))
        return process

    def find_process_id(self, name: str) -> int | None:
        """Returns None if the process has ended, even if another one has its identifier by now."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_id = int((self.work_directory / f"{name}.pid").read_text())
            if bytes(self.work_directory) in Path(f"/proc/{process_id}/cmdline").read_bytes():
                return process_id
        return None

    def kill_process(self, name: str) -> None:
        while (process_id := self.find_process_id(name)) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_id, signal.SIGKILL)
            time.sleep(0.05)

    def run_command(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.arguments.beacon, *words, "--cluster", self.cluster_file],
                              capture_output=True, text=True, check=False)

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while (status := self.run_command("status")).returncode != 0:
            if time.monotonic() > deadline:
                sys.exit(f"the cluster is not ready after {READY_TIMEOUT_SECONDS} s:\n{status.stdout}{status.stderr}")
            time.sleep(1)

    def download_latencies(self) -> None:
        token = self.run_command("key", "monitoring-token").stdout.strip()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for role, first_port in HTTP_PORTS.items():
            for index, host in enumerate(self.inventory.list_hosts(role)):
                if host != self.host:
                    continue
                url = f"http://{self.host}:{first_port + index * PORTS_PER_MEMBER}/latencies"
                request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
                try:
                    with opener.open(request, timeout=5) as response:
                        (self.work_directory / f"latencies-{role}-{index}.csv").write_bytes(response.read())
                except OSError as error:
                    print(f"cannot read {url}: {error}", file=sys.stderr)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--inventory", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine, as the inventory spells it")
    parser.add_argument("--run", required=True, help="a new name for each run, the same on all machines")
    parser.add_argument("--data-directory", type=Path, required=True, help="its subdirectory RUN gets the members' data")
    parser.add_argument("--work-directory", type=Path, required=True, help="its subdirectory RUN gets logs and records")
    parser.add_argument("--beacon", type=Path, default=Path(__file__).resolve().parents[2] / "beacon")
    parser.add_argument("--bench-beacon", type=Path, help="runs the load generators and the benchmark; default: --beacon")
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser("start", help="start the processes; on the bench machine, also wait for the report")
    start.add_argument("scenario", type=Path)
    start.add_argument("--secret-file", type=Path, required=True)
    start.add_argument("--settings", default="{}", help="further keys of the cluster file, as a JSON object")
    start.add_argument("--scale", default="1")
    start.set_defaults(action=MachineRun.start_run)
    commands.add_parser("kill", help="kill the members").set_defaults(action=MachineRun.kill_members)
    commands.add_parser("restart", help="start the members that ended").set_defaults(action=MachineRun.start_members)
    collect = commands.add_parser("collect", help="compress the logs, samples, stage latencies and report")
    collect.add_argument("output_directory", type=Path)
    collect.set_defaults(action=MachineRun.collect_results)
    commands.add_parser("remove", help="kill the run's processes and delete its files").set_defaults(
        action=MachineRun.remove_run)
    arguments = parser.parse_args()
    if not arguments.run.replace("-", "").isalnum():
        parser.error(f"--run must consist of letters, digits and hyphens: run={arguments.run!r}")
    return arguments


if __name__ == "__main__":
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.action(MachineRun(parsed_arguments)))

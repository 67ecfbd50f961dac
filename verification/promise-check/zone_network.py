#!/usr/bin/env python3
"""Creates one network namespace per zone. The current namespace routes between them, and has the clients."""

from __future__ import annotations

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

ZONE_COUNT = 3
ROUTER_ADDRESS = "10.99.0.1"


def get_zone_address(zone: int) -> str:
    return f"10.99.0.{10 + zone}"


def get_member_zone(member: str) -> int:
    return int(member.rpartition("-")[2]) % ZONE_COUNT


def run_ip_commands(commands: Iterable[str], *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def cut_zone(zone: int, inbound: bool, outbound: bool) -> Iterator[None]:
    """Silently drops the packets between `zone` and the other zones. Clients still reach every member."""
    peers = [peer for peer in range(ZONE_COUNT) if peer != zone]
    links = [(peer, zone) for peer in peers if inbound] + [(zone, peer) for peer in peers if outbound]
    rules = [f"iif zone-{source} to {get_zone_address(target)} priority 100 blackhole" for source, target in links]
    run_ip_commands(f"rule add {rule}" for rule in rules)
    try:
        yield
    finally:
        run_ip_commands(f"rule del {rule}" for rule in rules)


def create_network() -> None:
    """Needs new network and mount namespaces, which run-local creates."""
    if subprocess.check_output(["ip", "-oneline", "link", "show", "up"]).strip():
        raise SystemExit("expected a new network namespace, but an interface is up")
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)
    for name, value in (("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")):
        Path("/proc/sys/net/ipv4", name).write_text(value)
    run_ip_commands(["link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"])
    for zone in range(ZONE_COUNT):
        name, address = f"zone-{zone}", get_zone_address(zone)
        run_ip_commands([f"netns add {name}",
                         f"link add name {name} mtu 60000 type veth peer name eth0 mtu 60000 netns {name}",
                         f"link set {name} up", f"route add {address}/32 dev {name} src {ROUTER_ADDRESS}"])
        run_ip_commands([f"address add {address}/32 dev eth0", "link set eth0 up", "link set lo up",
                         f"route add default via {ROUTER_ADDRESS} dev eth0 onlink"], "-netns", name)


if __name__ == "__main__":
    create_network()

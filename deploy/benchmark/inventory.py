"""Reads an inventory, and derives the cluster file from it. Each line of an inventory is HOST ZONE ROLE[,ROLE...]."""

import hashlib
from dataclasses import dataclass
from pathlib import Path

MEMBER_ROLES = ("zookeeper", "coordinator", "journal", "feed", "partition", "spare", "gateway")
ROLES = (*MEMBER_ROLES, "generator", "bench")


@dataclass(frozen=True)
class Machine:
    host: str
    zone: str
    roles: tuple[str, ...]


class Inventory:
    def __init__(self, path: Path) -> None:
        self.machines: list[Machine] = []
        for line_number, line in enumerate(path.read_text(encoding="utf-8").splitlines(), 1):
            fields = line.partition("#")[0].split()
            if not fields:
                continue
            if len(fields) != 3 or not set(fields[2].split(",")) <= set(ROLES):
                raise ValueError(f"{path}:{line_number}: expected HOST ZONE ROLE[,ROLE...] with roles from {ROLES}")
            self.machines.append(Machine(fields[0], fields[1], tuple(fields[2].split(","))))
        if len(self.list_hosts("bench")) != 1:
            raise ValueError(f"{path}: exactly one machine must have the role bench")

    def list_hosts(self, role: str) -> list[str]:
        """Returns the host of each process of the role, in the order of their indexes."""
        return [machine.host for machine in self.machines for name in machine.roles if name == role]

    def list_members(self, host: str) -> list[str]:
        hosts_by_role = {role: self.list_hosts(role) for role in MEMBER_ROLES}
        hosts_by_role["partition"] += hosts_by_role.pop("spare")
        return [f"{role}-{index}" for role, hosts in hosts_by_role.items()
                for index, member_host in enumerate(hosts) if member_host == host]

    def create_cluster_settings(self, run_name: str) -> dict[str, object]:
        """Returns the keys of the cluster file that are the same on every machine. Each run is a new cluster."""
        zones: dict[str, list[str]] = {}
        for machine in self.machines:
            if self.list_members(machine.host):
                zones.setdefault(machine.zone, []).append(machine.host)
        return {
            "cluster_id": hashlib.sha256(run_name.encode()).hexdigest()[:16],
            **{role + "s": self.list_hosts(role) or 0 for role in MEMBER_ROLES},
            **({"zones": zones} if len(zones) > 1 else {}),
        }

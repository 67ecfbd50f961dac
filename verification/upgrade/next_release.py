#!/usr/bin/env python3
"""Builds a successor of this source tree, with another node protocol, snapshot layout and matching rules.

It makes the edits that a real release would, so the product needs no test hook. Usage: next_release.py OUTPUT_DIRECTORY
"""

from __future__ import annotations

import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Callable

ROOT = Path(__file__).resolve().parents[2]
VERSION = "99.0.0"
SOURCE_PATTERNS = ("beacon", "pom.xml", ".mvn", "*/*/pom.xml", "*/*/src/main")
EXTENDED_MESSAGES = {
    "cluster.xml": ("NodeHeartbeat", "PartitionLoad", "CommandBatch", "OutcomeBatch", "Route", "Handoff"),
    "journal.xml": ("JournalAppend", "JournalAcks"),
}
# The new rule rejects about one order in 1,009. It depends on the first order under it, which only the new snapshot stores.
NEW_RULE = """
        if ({rules_version} >= {new_version}) {{
            {state} = {state} == 0 ? {client_order_id} : {state};
            if (Math.floorMod({client_order_id} - {state}, 1009) == 1) {{
                return OutcomeReason.INVALID_CLIENT_ORDER_ID;
            }}
        }}"""


class SourceTree:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def replace_text(
        self, module: str, file_name: str, pattern: str, replace: Callable[[re.Match[str]], str]
    ) -> re.Match[str]:
        """Replaces the only match of pattern in the module's file, and returns that match."""
        paths = list((self.directory / module / "src").rglob(file_name))
        matches = list(re.finditer(pattern, paths[0].read_text(), re.DOTALL)) if len(paths) == 1 else []
        if len(matches) != 1:
            sys.exit(
                f"adapt {__file__} to {module}: file_name={file_name}, pattern={pattern}, match_count={len(matches)}"
            )
        match = matches[0]
        paths[0].write_text(match.string[: match.start()] + replace(match) + match.string[match.end() :])
        return match

    def insert_after(self, module: str, file_name: str, pattern: str, text: str) -> None:
        self.replace_text(module, file_name, pattern, lambda match: match[0] + text)

    def increment_constant(self, module: str, file_name: str, name: str) -> int:
        """Returns the new value."""
        match = self.replace_text(
            module, file_name, rf" {name} = (\d+);", lambda match: f" {name} = {int(match[1]) + 1};"
        )
        return int(match[1]) + 1


def add_feature_level(tree: SourceTree) -> None:
    module = "libraries/catalog"
    protocol_version = tree.increment_constant("libraries/runtime", "ProtocolVersions.java", "NEWEST_VERSION")
    level = tree.increment_constant(module, "Feature.java", "NEWEST_LEVEL")
    tree.insert_after(module, "Feature.java", r"enum Feature \{", f"\n    NEXT_RULES({level}),")
    tree.insert_after(module, "Feature.java", r"switch \(featureLevel\) \{", f" case {level} -> {protocol_version};")
    release = tree.replace_text(module, "Release.java", r'new Release\("([^"]+)"', lambda _: f'new Release("{VERSION}"')
    for pom in (tree.directory / "pom.xml", *tree.directory.glob("*/*/pom.xml")):
        pom.write_text(pom.read_text().replace(f"<version>{release[1]}</version>", f"<version>{VERSION}</version>", 1))


def extend_messages(tree: SourceTree) -> None:
    """Appends a field to each message's fixed block, which moves its groups, strings and payload."""
    module = "libraries/protocol"
    for file_name, message_names in EXTENDED_MESSAGES.items():
        schema = tree.replace_text(
            module,
            file_name,
            r'(<sbe:messageSchema[^>]* version=")(\d+)',
            lambda match: f"{match[1]}{int(match[2]) + 1}",
        )
        field = f'<field name="nextField" id="999" type="int64" sinceVersion="{int(schema[2]) + 1}"/>\n'
        for name in message_names:
            tree.insert_after(
                module, file_name, rf'<sbe:message name="{name}".*?(?=<group |<data |</sbe:message>)', field
            )


def add_matching_rules(tree: SourceTree) -> int:
    """Changes the matcher and the reference matcher alike. Returns the new rules version."""
    version = tree.increment_constant("libraries/protocol", "Records.java", "RULES_VERSION")
    tree.insert_after(
        "server/partition",
        "SettingsReconciler.java",
        r"int allowedRulesVersion =",
        f" catalog.isEnabled(Feature.NEXT_RULES) ? {version} :",
    )
    tree.insert_after("libraries/matching", "PairControls.java", r"class PairControls [^{]*\{", " long firstId;")
    tree.insert_after(
        "libraries/matching",
        "NewOrderHandler.java",
        r"OutcomeReason checkNewOrderFields\(.*?INVALID_CLIENT_ORDER_ID;\s*\}",
        NEW_RULE.format(
            rules_version="controls.getRulesVersion()",
            new_version=version,
            state="controls.firstId",
            client_order_id="EntryRecord.getClientOrderId(entry)",
        ),
    )
    tree.insert_after(
        "verification/reference", "CommandProcessor.java", r"class CommandProcessor [^{]*\{", " long firstId;"
    )
    tree.insert_after(
        "verification/reference",
        "CommandProcessor.java",
        r"OutcomeReason checkNewOrder\(.*?INVALID_CLIENT_ORDER_ID;\s*\}",
        NEW_RULE.format(
            rules_version="rulesVersion", new_version=version, state="firstId", client_order_id="order.clientOrderId"
        ),
    )
    return version


def add_snapshot_version(tree: SourceTree, rules_version: int) -> None:
    module = "libraries/matching"
    previous = tree.replace_text(
        module,
        "SnapshotVersion.java",
        r"(VERSION_\d+\((\d+)(,[^)]*\)));",
        lambda match: f"{match[1]}, VERSION_{int(match[2]) + 1}({int(match[2]) + 1}{match[3]};",
    )
    version = f"SnapshotVersion.VERSION_{int(previous[2]) + 1}"
    for pattern, statement in (
        (r"SnapshotVersion getSnapshotVersion\(\) \{", f"if (getRulesVersion() >= {rules_version}) return {version};"),
        (r"void writeFields\([^)]*\) \{", f"if (version == {version}) fields.putLong(controls.firstId);"),
        (r"void readFields\([^)]*\) \{", f"if (version == {version}) controls.firstId = fields.getLong();"),
    ):
        tree.insert_after(module, "PairState.java", pattern, f"\n        {statement}")


def build_next_release(output_directory: Path) -> Path:
    """Replaces the sources in output_directory, and returns the successor's launcher."""
    for source in (path for pattern in SOURCE_PATTERNS for path in ROOT.glob(pattern)):
        if source.relative_to(ROOT).parts[0] == "output":
            continue
        target = output_directory / source.relative_to(ROOT)
        target.parent.mkdir(parents=True, exist_ok=True)
        if source.is_dir():
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        else:
            shutil.copy2(source, target)
    tree = SourceTree(output_directory)
    add_feature_level(tree)
    extend_messages(tree)
    add_snapshot_version(tree, add_matching_rules(tree))
    launcher = output_directory.resolve() / "beacon"
    subprocess.run([launcher, "--help"], check=True, stdout=subprocess.DEVNULL)
    return launcher


if __name__ == "__main__":
    if len(sys.argv) != 2 or (Path(sys.argv[1]) / ".git").exists() or Path(sys.argv[1]).resolve() == ROOT:
        sys.exit(__doc__)
    print(build_next_release(Path(sys.argv[1])))

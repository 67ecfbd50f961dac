"""The files of a recording: one series of records per client, and a manifest."""
import json
import struct
import time
from collections import namedtuple
from pathlib import Path

from protocol import Pair

# A record is this header (direction, Unix time, length), then one message without its transport framing.
RECORD_HEADER = struct.Struct("<BdI")
# The payload of CONNECTED is the address, and that of CLOSED the cause. RETURNED ends a deliberate absence or
# a pause in reading.
SENT, RECEIVED, CONNECTED, CLOSED, RETURNED = range(5)

# `revocation` is None, or the fields of the Revocation of the session's key. `disabled_intervals` has the fields of
# each DisabledInterval of its account.
SessionDescription = namedtuple(
    "SessionDescription", "name protocol session_id account_id cancel_on_disconnect revocation disabled_intervals grace_millis",
    defaults=[None, (), 0])
Manifest = namedtuple("Manifest", "pairs sessions end_time")
# Sessions trade this many of the first pairs, and as many of the last.
TRADED_PAIR_COUNT = 6


def select_traded_pairs(pairs: list[Pair]) -> list[Pair]:
    return sorted({*pairs[:TRADED_PAIR_COUNT], *pairs[-TRADED_PAIR_COUNT:]})


def write_record(file, direction, payload=b""):
    file.write(RECORD_HEADER.pack(direction, time.time(), len(payload)) + payload)


def read_records(path):
    """Yields (direction, time, payload), and ignores an incomplete last record."""
    with open(path, "rb") as file:
        while len(header := file.read(RECORD_HEADER.size)) == RECORD_HEADER.size:
            direction, unix_time, length = RECORD_HEADER.unpack(header)
            payload = file.read(length)
            if len(payload) == length:
                yield direction, unix_time, payload


def write_manifest(directory, manifest):
    (directory / "manifest.json").write_text(json.dumps(manifest))


def read_manifest(directory):
    pairs, sessions, end_time = json.loads((directory / "manifest.json").read_text())
    return Manifest(list(map(Pair._make, pairs)), list(map(SessionDescription._make, sessions)), end_time)


def write_end_sequences(directory: Path, end_sequences: dict[int, float]) -> None:
    (directory / "end-sequences.json").write_text(json.dumps(list(end_sequences.items())))


def read_end_sequences(directory: Path) -> dict[int, float]:
    """Returns the sequence of each pair's end marker. Only a recording with --until-complete has them."""
    return dict(json.loads((directory / "end-sequences.json").read_text()))

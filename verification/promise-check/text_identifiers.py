"""Text identifiers and their continuation outcomes, as in docs/matching-rules.md#optional-fields."""

from __future__ import annotations

import string
from collections.abc import Iterable
from random import Random

import protocol as p

MAX_LENGTH, CHARACTERS_PER_WORD, CHARACTER_BITS = 36, 9, 7
WORD_NAMES = "client_order_id", "price", "quantity", "related_id"
WORD_MASK, MIN_NUMBER = (1 << 64) - 1, 1 << 61
# The identifier in a command's block that stands for its text.
TEXT_ID = -1
# In the order of the continuation types, and of the strings in a frame.
ID_NAMES = "client_order_id", "related_id"
NO_TEXTS = "", ""


def draw_text(random: Random) -> str:
    """The first character is no digit, so the text is not the decimal form of a number."""
    characters = random.choices(string.ascii_letters + string.digits + "._:/-", k=random.randrange(MAX_LENGTH))
    return random.choice(string.ascii_letters) + "".join(characters)


def encode_words(text: str) -> list[int]:
    parts = (text[index : index + CHARACTERS_PER_WORD] for index in range(0, MAX_LENGTH, CHARACTERS_PER_WORD))
    return [sum(ord(character) << CHARACTER_BITS * index for index, character in enumerate(part)) for part in parts]


def compute_number(text: str) -> int:
    value = 0
    for word in encode_words(text):
        value ^= word
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & WORD_MASK
        value = (value ^ value >> 27) * 0x94D049BB133111EB & WORD_MASK
        value ^= value >> 31
    return MIN_NUMBER + value % MIN_NUMBER


def create_continuations(texts: tuple[str, ...]) -> list[p.Outcome]:
    """Returns the type and the words of each text that is not empty."""
    return [
        p.Outcome(p.CONTINUATION, index + 1, outcome_type=p.CONTROL, **dict(zip(WORD_NAMES, encode_words(text))))
        for index, text in enumerate(texts)
        if text
    ]


def decode_continuation(continuation: p.Outcome) -> str:
    words = (getattr(continuation, name) for name in WORD_NAMES)
    codes = (word >> CHARACTER_BITS * index & 0x7F for word in words for index in range(CHARACTERS_PER_WORD))
    return "".join(map(chr, codes)).rstrip("\0")


def find_texts(outcome: p.Outcome, predecessors: Iterable[p.Outcome | None]) -> tuple[str, ...]:
    """Returns the texts of an ack or report. `predecessors` includes the records of its continuations."""
    records = {record.sequence: record for record in predecessors if record and p.is_continuation(record)}
    texts, distance = {}, outcome.cancel_on_disconnect >> 1
    sequence = outcome.sequence - distance
    while distance and (record := records.pop(sequence, None)):
        texts[record.side], sequence = decode_continuation(record), record.previous_session_sequence
    return texts.get(1, ""), texts.get(2, "")


def encode_texts(command: p.Command, texts: tuple[str, ...]) -> tuple[p.Command, bytes]:
    """Returns the command with TEXT_ID for each text, and the strings that follow its block."""
    if not any(texts):
        return command, b""
    fields = command.fields | {name: TEXT_ID for name, text in zip(ID_NAMES, texts) if text}
    string_count = 2 if command.entry_type == p.REPLACE else 1
    return command._replace(fields=fields), b"".join(map(p.encode_string, texts[:string_count]))


def decode_texts(data: bytes) -> tuple[str, ...]:
    """Takes the bytes after the block of a command or an ExecutionReport."""
    texts = []
    for _ in ID_NAMES:
        end_offset = 4 + int.from_bytes(data[:4], "little")
        texts.append(data[4:end_offset].decode())
        data = data[end_offset:]
    return tuple(texts)


def apply_numbers(command: p.Command, texts: tuple[str, ...]) -> p.Command:
    """Returns the command with the numbers that its ack has."""
    numbers = {name: compute_number(text) for name, text in zip(ID_NAMES, texts) if text}
    return command._replace(fields=command.fields | numbers)

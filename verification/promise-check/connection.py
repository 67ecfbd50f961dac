"""Recorded TCP or TLS connections, with the framing of each protocol. API keys are not recorded."""
import base64
import json
import os
import select
import socket
import struct
import time

import protocol as p
from recording import CONNECTED, RECEIVED, SENT, write_record

SILENCE_TIMEOUT_SECONDS = 2
HEARTBEAT_INTERVAL_SECONDS = 0.5


class Connection:
    """A subclass defines split_message(offset), which returns (message or None, end offset), or None if incomplete."""

    def __init__(self, host, port, tls_context, recording):
        self.socket = socket.create_connection((host, port), timeout=1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket.settimeout(SILENCE_TIMEOUT_SECONDS)
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.host, self.recording, self.buffer = host, recording, b""
        self.silence_timeout_seconds = SILENCE_TIMEOUT_SECONDS
        self.send_time = self.receive_time = time.monotonic()
        write_record(recording, CONNECTED, f"{host}:{port}".encode())

    def send_bytes(self, data, recorded_message=None):
        if recorded_message:
            write_record(self.recording, SENT, recorded_message)
        self.socket.settimeout(SILENCE_TIMEOUT_SECONDS)
        self.socket.sendall(data)
        self.send_time = time.monotonic()

    def read_until_writable(self):
        while not select.select([], [self.socket], [], 0)[1]:
            self.fill_buffer(0.01)

    def is_heartbeat_due(self):
        return time.monotonic() - self.send_time > HEARTBEAT_INTERVAL_SECONDS

    def fill_buffer(self, timeout_seconds):
        self.socket.settimeout(timeout_seconds)
        try:
            data = self.socket.recv(1 << 18)
        except socket.timeout:
            if time.monotonic() - self.receive_time > self.silence_timeout_seconds:
                raise TimeoutError(f"nothing received for {self.silence_timeout_seconds} s") from None
            return
        if not data:
            raise ConnectionError("the server closed the connection")
        self.buffer += data
        self.receive_time = time.monotonic()

    def receive_messages(self, timeout_seconds):
        """Records each message when the caller takes it, so that the recording matches the client's state."""
        self.fill_buffer(timeout_seconds)
        offset = 0
        while split := self.split_message(offset):
            message, offset = split
            if message is not None:
                write_record(self.recording, RECEIVED, message)
                yield message
        self.buffer = self.buffer[offset:]


class BinaryConnection(Connection):
    PORT_OFFSET = 1

    def send_frame(self, frame, api_key=None):
        data = frame + p.encode_string(api_key) if api_key else frame
        self.send_bytes(struct.pack("<I", len(data)) + data, frame)

    def send_heartbeat(self):
        self.send_frame(p.encode_frame(p.HEARTBEAT))

    def split_message(self, offset):
        if len(self.buffer) < offset + 4:
            return None
        end = offset + 4 + struct.unpack_from("<I", self.buffer, offset)[0]
        return (self.buffer[offset + 4:end], end) if end <= len(self.buffer) else None


class WebSocketConnection(Connection):
    """The client side of RFC 6455, for text messages."""
    PORT_OFFSET = 4
    FINAL_BIT, TEXT, CLOSE, PING, PONG = 0x80, 1, 8, 9, 10
    fragments = b""

    def upgrade_protocol(self, path="/"):
        self.send_bytes((f"GET {path} HTTP/1.1\r\nHost: {self.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                         f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                         "Sec-WebSocket-Version: 13\r\n\r\n").encode())
        while b"\r\n\r\n" not in self.buffer:
            self.fill_buffer(0.1)
        response, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
        if not response.startswith(b"HTTP/1.1 101"):
            raise ConnectionError(f"the upgrade failed: {response=}")

    def send_frame(self, opcode, payload, recorded_message=None):
        length, mask = len(payload), os.urandom(4)
        if length < 1 << 16:
            header = bytes([0x80 | length]) if length < 126 else struct.pack(">BH", 0x80 | 126, length)
        else:
            header = struct.pack(">BQ", 0x80 | 127, length)
        masked = int.from_bytes(payload, "big") ^ int.from_bytes((mask * length)[:length], "big")
        self.send_bytes(bytes([self.FINAL_BIT | opcode]) + header + mask + masked.to_bytes(length, "big"), recorded_message)

    def send_json(self, message, **unrecorded_fields):
        self.send_frame(self.TEXT, json.dumps(message | unrecorded_fields).encode(), json.dumps(message).encode())

    def send_heartbeat(self):
        self.send_json(dict(type="heartbeat"))

    def split_message(self, offset):
        if len(self.buffer) < offset + 2:
            return None
        flags, length = self.buffer[offset:offset + 2]
        start = offset + 2 + {126: 2, 127: 8}.get(length, 0)
        end = start + (int.from_bytes(self.buffer[offset + 2:start], "big") if length >= 126 else length)
        if end > len(self.buffer):
            return None
        opcode, payload = flags & 0x0F, self.buffer[start:end]
        if opcode == self.CLOSE:
            raise ConnectionError("the server sent a close frame")
        if opcode == self.PING:
            self.send_frame(self.PONG, payload)
        elif opcode != self.PONG:
            self.fragments += payload
            if flags & self.FINAL_BIT:
                message, self.fragments = self.fragments, b""
                return message, end
        return None, end


class FixConnection(Connection):
    PORT_OFFSET = 5

    def split_message(self, offset):
        trailer_offset = self.buffer.find(b"\x0110=", offset)
        end = trailer_offset + len(b"\x0110=000\x01")
        return (self.buffer[offset:end], end) if trailer_offset >= 0 and end <= len(self.buffer) else None

"""What all clients share: the reconnect loop, and a trader's pacing and deliberate disconnects."""
import math
import multiprocessing
import os
import time
from collections import namedtuple

from recording import CLOSED, RETURNED, write_record
from workload import Workload

MAX_UNRESOLVED_COUNT = 2000
MAX_CLOSE_BURST_COUNT = 100
MEAN_CONNECTION_SECONDS = 20
RESULT_TIMEOUT_SECONDS = 10
RECONNECT_DELAY_SECONDS = 0.1
MAX_ABSENCE_SECONDS = 8
MEAN_FLOOD_INTERVAL_SECONDS = 30
MAX_READ_PAUSE_SECONDS = 4
MEAN_COMMANDS_PER_LADDER = 2500
MEAN_COMMANDS_PER_VISIT = 500
MAX_LADDER_UNRESOLVED_COUNT = 200
# With `frequent_deadlines`, for sessions with a grace period. A short connection often ends before its login is accepted.
MEAN_GRACE_CONNECTION_SECONDS, SHORT_CONNECTION_FRACTION, MAX_SHORT_CONNECTION_SECONDS = 2, 0.5, 0.3
REPLAY_FRACTION, MAX_REPLAY_SECONDS = 0.2, 30
# The share of mass cancels and complete lists that are for all pairs, on the protocols that have such requests.
# It is lower on a large venue, so that one such request stands for at most MAX_MEAN_PAIR_COUNT commands on average.
ALL_PAIRS_FRACTION, MAX_MEAN_PAIR_COUNT = 0.3, 20

# `addresses` are the members' (host, port); each protocol adds its offset. `end` is the event that stops the client.
# `pairs` are those of `all_pairs` that the client trades or follows.
Environment = namedtuple("Environment", "addresses tls_context pairs all_pairs random load_end end")
# `max_absence_seconds` applies to sessions without cancel-on-disconnect.
TraderOptions = namedtuple("TraderOptions", "commands_per_second max_flood_count max_absence_seconds frequent_deadlines text_fraction")


class Client:
    """A subclass defines connection_class, start_connection and handle_message."""
    poll_seconds = 0.05

    def __init__(self, environment):
        self.environment, self.random = environment, environment.random
        self.pairs = {pair.pair_id: pair for pair in environment.pairs}
        self.connection = None

    def record_history(self, path, address_index):
        addresses = self.environment.addresses
        with open(path, "wb" if path == os.devnull else "xb") as recording:
            while not self.environment.end.is_set():
                host, port = addresses[address_index % len(addresses)]
                address_index += 1
                try:
                    self.connection = self.connection_class(
                        host, port + self.connection_class.PORT_OFFSET, self.environment.tls_context, recording)
                    with self.connection.socket:
                        self.use_connection()
                    write_record(recording, CLOSED, b"closed by the client")
                except OSError as error:
                    write_record(recording, CLOSED, str(error).encode())
                if absence_seconds := self.draw_absence_seconds():
                    self.environment.load_end.wait(absence_seconds)
                    write_record(recording, RETURNED)
                time.sleep(RECONNECT_DELAY_SECONDS)

    def use_connection(self):
        """Returns at a random time during the load, so that resume is also exercised without a fault."""
        close_time = time.monotonic() + self.draw_connection_seconds()
        self.start_connection()
        while not self.environment.end.is_set():
            for message in self.connection.receive_messages(self.poll_seconds):
                self.handle_message(message)
            self.send_due_messages()
            if time.monotonic() > close_time and not self.environment.load_end.is_set():
                self.prepare_close()
                return

    def send_due_messages(self):
        if self.connection.is_heartbeat_due():
            self.send_heartbeat()

    def send_heartbeat(self):
        self.connection.send_heartbeat()

    def prepare_close(self):
        pass

    def draw_connection_seconds(self):
        return self.random.expovariate(1 / MEAN_CONNECTION_SECONDS)

    def draw_absence_seconds(self):
        return 0


class Trader(Client):
    """A subclass also defines send_command, and calls start_trading, add_unresolved and resolve_command."""
    poll_seconds = 0.002

    def __init__(self, environment, api_key, cancel_on_disconnect, options, grace_millis=0):
        super().__init__(environment)
        self.grace_millis = grace_millis
        self.api_key, self.cancel_on_disconnect, self.options = api_key, cancel_on_disconnect, options
        self.workload = Workload(list(self.pairs), self.random, options.frequent_deadlines)
        self.pairs = {pair.pair_id: pair for pair in environment.all_pairs}
        self.unresolved = {}  # Key: Unix send time, in submission order.
        # Shared with the recorder's process: the send time of the last command that was resolved without a backlog.
        self.resolved_send_time = multiprocessing.RawValue("d")
        self.next_send_time = self.progress_time = None
        self.flood_time = math.inf

    def use_connection(self):
        self.next_send_time, self.progress_time = None, time.monotonic()
        super().use_connection()

    def start_trading(self):
        self.next_send_time = self.progress_time = time.monotonic()
        self.schedule_flood()

    def schedule_flood(self):
        if self.options.max_flood_count:
            self.flood_time = time.monotonic() + self.random.expovariate(1 / MEAN_FLOOD_INTERVAL_SECONDS)

    def send_flood(self):
        """Sends commands at full speed without reading, and then only heartbeats for up to MAX_READ_PAUSE_SECONDS."""
        for _ in range(self.random.randrange(self.options.max_flood_count) - len(self.unresolved)):
            self.send_command()
        pause_end_time = time.monotonic() + self.random.uniform(0, MAX_READ_PAUSE_SECONDS)
        while time.monotonic() < pause_end_time and not self.environment.load_end.wait(0.1):
            super().send_due_messages()
        write_record(self.connection.recording, RETURNED)
        self.connection.receive_time = time.monotonic()
        self.start_trading()

    def add_unresolved(self, key):
        if not self.unresolved:
            self.progress_time = time.monotonic()
        self.unresolved[key] = time.time()

    def resolve_command(self, key):
        if send_time := self.unresolved.pop(key, None):
            self.progress_time = time.monotonic()
            if not self.is_recovering():
                self.resolved_send_time.value = send_time

    def is_recovering(self):
        return not self.next_send_time

    def should_use_all_pairs(self) -> bool:
        return self.random.random() < min(ALL_PAIRS_FRACTION, MAX_MEAN_PAIR_COUNT / len(self.environment.all_pairs))

    def draw_replay_nanos(self):
        """Returns the time for a login without state that only replays, or None for a resume."""
        if self.environment.load_end.is_set() or self.random.random() >= REPLAY_FRACTION:
            return None
        return time.time_ns() - int(self.random.uniform(0, MAX_REPLAY_SECONDS) * 1e9)

    def send_due_messages(self):
        now = time.monotonic()
        if (self.unresolved or not self.next_send_time) and now - self.progress_time > RESULT_TIMEOUT_SECONDS:
            raise TimeoutError(f"no result for {RESULT_TIMEOUT_SECONDS} s")
        while self.next_send_time and self.next_send_time < now and not self.environment.load_end.is_set():
            self.next_send_time += self.random.expovariate(self.options.commands_per_second)
            if len(self.unresolved) < MAX_UNRESOLVED_COUNT:
                self.send_command()
            if self.random.randrange(MEAN_COMMANDS_PER_LADDER) == 0:
                self.workload.start_ladder()
            if self.random.randrange(MEAN_COMMANDS_PER_VISIT) == 0:
                self.visit_random_pair()
        while (self.next_send_time and self.workload.ladder_command_count
               and len(self.unresolved) < MAX_LADDER_UNRESOLVED_COUNT and not self.environment.load_end.is_set()):
            self.send_command()
        if self.next_send_time and self.flood_time < now and not self.environment.load_end.is_set():
            self.send_flood()
        super().send_due_messages()

    def visit_random_pair(self) -> None:
        """On a large venue, this is usually the session's first use of that pair."""
        self.workload.visit_pair(self.random.choice(self.environment.all_pairs).pair_id)

    def prepare_close(self):
        """Leaves commands in flight, for the resume to resolve."""
        self.visit_random_pair()
        for _ in range(self.random.randrange(MAX_CLOSE_BURST_COUNT) if self.next_send_time else 0):
            self.send_command()

    def draw_connection_seconds(self) -> float:
        if not (self.grace_millis and self.options.frequent_deadlines):
            return super().draw_connection_seconds()
        if self.random.random() < SHORT_CONNECTION_FRACTION:
            return MAX_SHORT_CONNECTION_SECONDS * self.random.random() ** 4
        return self.random.expovariate(1 / MEAN_GRACE_CONNECTION_SECONDS)

    def draw_absence_seconds(self):
        """A resume cancels the orders too, so only an absence shows that the end of the login does."""
        was_trading, self.next_send_time = self.next_send_time, None
        max_seconds = MAX_ABSENCE_SECONDS if self.cancel_on_disconnect else self.options.max_absence_seconds
        if self.grace_millis and self.options.frequent_deadlines:
            max_seconds = 1.5 * self.grace_millis / 1e3
        return self.random.uniform(0, max_seconds) if was_trading else 0

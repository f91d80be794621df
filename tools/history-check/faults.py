"""Injects the campaign's faults and bit flips into a Cluster, and records them."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from cluster import FOLLOWER, GATEWAYS, NODES, SERVERS, Cluster, wait_until
from conditions import CRASH_ACTIONS, DISK_LOSS_ACTIONS, Fault
from proxies import Mode
from recorder import Recorder, get_time_us, log_progress
from tasks import Tasks
from workloads import DURATION_S, FAULT_DURATIONS_S, STALL_ACTIONS, generate_faults

# It never loses its spool, so that even a copy that it alone has spooled must settle.
DURABLE_GATEWAY = GATEWAYS[-1]
NETWORK_MODES = {
    "partition": Mode.STALL,
    "isolate": Mode.STALL_GATEWAY_LINKS,
    "delay": Mode.DELAY_SENT,
}
CUT_COUNT = 8
YEAR_S = 365 * 86_400
CLOCK_STEPS_S = (60, 3600, 8 * 86_400, YEAR_S)
# Longer than P2's 30 s, so that a payment cannot wait for the links to return.
LONG_CUT_S = 35
STORED_FILE_PATTERNS = (
    "*.json",
    "**/*.spool",
    "shard-*/raft/current/vote",
    "shard-*/raft/current/log/*.log",
    "shard-*/raft/current/snapshots/0*/**/*manifest",
    "shard-*/raft/current/snapshots/0*/**/*.segment",
    "shard-*/raft/current/snapshots/0*/files/database/*",
    "shard-*/store/archive-*/*.segment",
    "shard-*/store/database/*.sst",
)


class FaultInjector:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._generator = random.Random(seed)
        self._server_locks = {server: threading.Lock() for server in SERVERS}
        # One node's disk is faulty at a time: without a majority of disks, a shard waits.
        self._disk_lock = threading.Lock()

    def start(self, tasks: Tasks) -> None:
        for server in SERVERS:
            with self._cluster.pause_server(server):
                directory = self._get_data_directory(server)
                shutil.copytree(directory, directory.with_name("old-data"))
        for target, servers in (("node", NODES), ("gateway", GATEWAYS)):
            for fault in generate_faults(self._generator, target, len(servers)):
                arguments = fault["action"], fault["at_s"], fault["duration_s"]
                for server in self._generator.sample(servers, fault["count"]):
                    tasks.start_task(partial(self._inject_fault, server, *arguments))
        for _ in range(CUT_COUNT):
            timing = (
                self._generator.randrange(DURATION_S),
                self._generator.choice(FAULT_DURATIONS_S),
            )
            server = self._generator.choice(SERVERS)
            tasks.start_task(partial(self._inject_fault, server, "cut", *timing))
        tasks.start_loop(self._step_clocks, 3)
        tasks.start_loop(self._damage_node, 1)
        tasks.start_loop(self._damage_gateway, 5)

    def start_transient_faults(self, tasks: Tasks) -> None:
        """Steps clocks and injects faults that lose no disk, until tasks is stopped."""

        def inject_fault() -> None:
            action = self._generator.choice(["kill", "cut", *STALL_ACTIONS])
            self._inject_fault(self._generator.choice(SERVERS), action, 0, 2)

        tasks.start_loop(inject_fault, 0.5)
        tasks.start_loop(self._step_clocks, 1)

    def cut_links_without_excuse(self) -> None:
        """Leaves one node as the only path between the others and the gateways, a year ahead."""
        first, second = self._generator.sample(NODES, 2)
        pairs = [(first, second), *((g, node) for g in GATEWAYS for node in (first, second))]
        with self._offset_clocks(dict.fromkeys(SERVERS, YEAR_S)), self._cut_links(pairs):
            time.sleep(LONG_CUT_S)

    @contextlib.contextmanager
    def _cut_links(self, pairs: list[tuple[str, str]]) -> Iterator[None]:
        """Cuts each pair of servers in one direction or in both."""
        cuts = [
            cut
            for pair in pairs
            for cut in self._generator.choice([[pair], [pair[::-1]], [pair, pair[::-1]]])
        ]
        log_progress(f"cut {', '.join(f'{sender} -> {receiver}' for sender, receiver in cuts)}")
        for sender, receiver in cuts:
            self._cluster.set_cut(sender, receiver, True)
        yield
        for sender, receiver in cuts:
            self._cluster.set_cut(sender, receiver, False)

    @contextlib.contextmanager
    def _offset_clocks(self, offsets_s: dict[str, int]) -> Iterator[None]:
        """A step is not recorded as a fault, because it excuses nothing."""
        log_progress(f"step the clocks by {offsets_s} s")
        for name, offset_s in offsets_s.items():
            self._cluster.set_clock_offset(name, offset_s)
        yield
        for name in offsets_s:
            self._cluster.set_clock_offset(name, 0)

    def _step_clocks(self) -> None:
        names = [*SERVERS, FOLLOWER]
        subset = self._generator.sample(names, self._generator.randint(1, len(names)))
        offset_s = self._generator.choice(CLOCK_STEPS_S) * self._generator.choice([1, 1, -1])
        with self._offset_clocks(dict.fromkeys(subset, offset_s)):
            time.sleep(self._generator.choice([3, 6, 12]))

    def _get_data_directory(self, server: str) -> Path:
        return self._cluster.directory / server / "data"

    def _inject_fault(self, server: str, action: str, at_s: int, duration_s: int) -> None:
        time.sleep(at_s)
        if server == DURABLE_GATEWAY and action in DISK_LOSS_ACTIONS:
            action = "kill"
        with contextlib.ExitStack() as stack:
            if server in NODES and action in DISK_LOSS_ACTIONS:
                stack.enter_context(self._disk_lock)
            with self._server_locks[server]:
                log_progress(f"{action} {server} for {duration_s} s")
                start_us = get_time_us()
                self._apply_action(server, action, duration_s)
                undo_us = get_time_us()
            self._cluster.wait_until_ready(server)
            end_us = get_time_us() if action in CRASH_ACTIONS else undo_us
            self._recorder.faults.append(Fault(server, action, start_us, end_us))

    def _apply_action(self, server: str, action: str, duration_s: int) -> None:
        if action == "pause":
            with self._cluster.pause_server(server):
                time.sleep(duration_s)
        elif action == "stutter":
            for _ in range(round(duration_s / 0.4)):
                with self._cluster.pause_server(server):
                    time.sleep(0.3)
                time.sleep(0.1)
        elif action == "slow_disk":
            self._cluster.set_sync_delay(server, 600)
            time.sleep(duration_s)
            self._cluster.set_sync_delay(server, 0)
        elif action == "cut":
            peers = [peer for peer in (SERVERS if server in NODES else NODES) if peer != server]
            peers = self._generator.sample(peers, self._generator.randrange(1, len(peers)))
            with self._cut_links([(server, peer) for peer in peers]):
                time.sleep(duration_s)
        elif action in NETWORK_MODES:
            self._cluster.set_network_mode(server, NETWORK_MODES[action])
            time.sleep(duration_s)
            self._cluster.set_network_mode(server, Mode.FORWARD)
        else:
            self._cluster.stop_process(server, signal.SIGKILL)
            directory = self._get_data_directory(server)
            if action != "kill":
                shutil.rmtree(directory)
            if action == "rollback":
                shutil.copytree(directory.with_name("old-data"), directory)
            directory.mkdir(exist_ok=True)
            time.sleep(duration_s)
            self._cluster.start_server(server)

    def _damage_node(self) -> None:
        with self._disk_lock:
            node = self._generator.choice(NODES)
            self._damage_files(node, 2)
            self._cluster.wait_until_ready(node)

    def _damage_gateway(self) -> None:
        gateways = [gateway for gateway in GATEWAYS if gateway != DURABLE_GATEWAY]
        self._damage_files(self._generator.choice(gateways), 1)

    def _damage_files(self, server: str, file_count: int) -> None:
        """Waits for the repair. The damage is not recorded, because it excuses nothing."""
        directory = self._get_data_directory(server)
        kinds = [files for item in STORED_FILE_PATTERNS if (files := list_files(directory, item))]
        flipped_bits = []
        for files in self._generator.sample(kinds, min(file_count, len(kinds))):
            path = self._generator.choice(sorted(files.values()))
            # The server may have deleted the file, or written nothing to it.
            with contextlib.suppress(FileNotFoundError, EOFError):
                flipped_bits.append(FlippedBit(path, self._generator))
                log_progress(f"flipped {flipped_bits[-1]}")
        for bit in flipped_bits:
            with contextlib.closing(bit):
                wait_until(partial(bit.is_repaired, directory), f"the repair of {bit}")


def list_files(directory: Path, pattern: str) -> dict[int, Path]:
    """Returns the matching files by inode. Starts again if the server deletes one meanwhile."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            return {path.stat().st_ino: path for path in directory.glob(pattern)}


class FlippedBit:
    """Keeps the file open, so that its inode identifies it under any hard link."""

    def __init__(self, path: Path, generator: random.Random) -> None:
        self._file = path.open("r+b", buffering=0)
        content = self._file.read().rstrip(b"\0")
        if not content:
            self.close()
            raise EOFError(f"{path} is empty")
        self._offset = generator.randrange(len(content))
        self._value = bytes([content[self._offset] ^ 1 << generator.randrange(8)])
        os.pwrite(self._file.fileno(), self._value, self._offset)
        os.fsync(self._file)

    def is_repaired(self, directory: Path) -> bool:
        descriptor = self._file.fileno()
        inode = os.fstat(descriptor).st_ino
        return os.pread(descriptor, 1, self._offset) != self._value or not any(
            inode in list_files(directory, pattern) for pattern in STORED_FILE_PATTERNS
        )

    def close(self) -> None:
        self._file.close()

    def __str__(self) -> str:
        return f"a bit at offset {self._offset} of {self._file.name}"

"""Runs each server on its own Host, and injects reboots, power losses and disk faults."""

import contextlib
import json
import random
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from cluster import GATEWAYS, Cluster, wait_until
from conditions import DISK_LOSS_ACTIONS, Fault
from host import BlockedOperations, Host, build_library
from recorder import Recorder, get_time_us, log_progress

BLOCKED_OPERATIONS = {
    "block_writes": BlockedOperations.WRITES,
    "block_syncs": BlockedOperations.SYNCS,
}
NODE_ACTIONS = ("kill", "reboot", "power_loss", "wipe", "rollback", *BLOCKED_OPERATIONS)
DOWNTIMES_S = (0, 2, 8)
# The longest exceeds P2's 30 s, so that a payment cannot wait for the disk.
BLOCK_DURATIONS_S = (3, 10, 35)


class HostedCluster(Cluster):
    def __init__(self, distribution: Path, directory: Path) -> None:
        super().__init__(distribution, directory)
        self._library = build_library(directory.parent)
        self.hosts: dict[str, Host] = {}

    def start_server(self, server: str) -> None:
        directory = self.directory / server
        if server not in self.hosts:
            self.hosts[server] = Host(self._library, directory / "host", directory / "data")
        host = self.hosts[server]
        arguments = server.split("-")[0], "--directory", directory
        self.start_process(
            server, *arguments, java_option=host.java_option, extra_environment=host.environment
        )

    def get_monitoring_port(self, server: str) -> int:
        """An added node's port does not follow from its id."""
        if server in GATEWAYS:
            return super().get_monitoring_port(server)
        config = json.loads((self.directory / server / "node.json").read_text())
        return int(config["monitoring_address"].rpartition(":")[2])

    def close(self) -> None:
        super().close()
        for host in self.hosts.values():
            host.delete_recovery_directory()


class HostFaultInjector:
    """Its methods may run concurrently. A fault may hit a node that still recovers from another."""

    def __init__(self, cluster: HostedCluster, recorder: Recorder, seed: int) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._generator = random.Random(seed)
        self.nodes: list[str] = []
        self._locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        # One node's disk is lost at a time: without a majority of disks, a shard waits.
        self._disk_lock = threading.Lock()

    def add_node(self, node: str) -> None:
        with self._cluster.pause_server(node):
            self._cluster.hosts[node].save_old_disk()
        self.nodes.append(node)

    def remove_node(self, node: str) -> None:
        self.nodes.remove(node)
        with self._locks[node]:
            self._cluster.processes[node].kill()

    def inject_node_fault(self) -> None:
        node, action = self._generator.choice(self.nodes), self._generator.choice(NODE_ACTIONS)
        if action in BLOCKED_OPERATIONS:
            self.block_disk(node, action, self._generator.choice(BLOCK_DURATIONS_S))
            return
        with self._disk_lock if action in DISK_LOSS_ACTIONS else contextlib.nullcontext():
            self.restart_servers([node], action)

    def inject_gateway_fault(self) -> None:
        self.restart_servers([self._generator.choice(GATEWAYS)], "power_loss")

    def cut_all_power(self) -> None:
        self.restart_servers([*self.nodes, *GATEWAYS], "power_loss")

    def block_disk(
        self, node: str, action: str, duration_s: int, release: threading.Event | None = None
    ) -> None:
        """After duration_s, the disk stays blocked until release is set."""
        with self._locks[node]:
            log_progress(f"{action} {node} for {duration_s} s")
            start_us = get_time_us()
            self._cluster.hosts[node].block_operations(BLOCKED_OPERATIONS[action])
            time.sleep(duration_s)
            if release:
                release.wait()
            self._cluster.hosts[node].block_operations(BlockedOperations.NONE)
            self._recorder.faults.append(Fault(node, action, start_us, get_time_us()))

    def restart_servers(self, servers: list[str], action: str) -> None:
        """Stops all servers at once, and returns when they are ready again."""
        with contextlib.ExitStack() as stack:
            for server in sorted(servers):
                stack.enter_context(self._locks[server])
            servers = list(filter(self._is_member, servers))
            start_us = get_time_us()
            signal_number = signal.SIGTERM if action == "reboot" else signal.SIGKILL
            self._cluster.stop_processes(servers, signal_number)
            for server in servers:
                log_progress(f"{action} {server}: {self._change_host(server, action)}")
            time.sleep(self._generator.choice(DOWNTIMES_S))
            restart_us = get_time_us()
            for server in servers:
                self._cluster.start_server(server)
        for server in servers:
            self._wait_until_ready(server)
            self._recorder.faults.append(Fault(server, action, start_us, get_time_us(), restart_us))
            log_progress(f"{server} is ready after its {action}")

    @contextlib.contextmanager
    def lose_site(self, node: str, gateway: str) -> Iterator[None]:
        """Cuts their power, and starts them again on exit, the node perhaps with an old disk."""
        actions = {node: self._generator.choice(("power_loss", "rollback")), gateway: "power_loss"}
        self.nodes.remove(node)
        start_us = get_time_us()
        self._cluster.stop_processes(list(actions), signal.SIGKILL)
        for server, action in actions.items():
            log_progress(f"lasting {action} {server}: {self._change_host(server, action)}")
        yield
        restart_us = get_time_us()
        for server in actions:
            self._cluster.start_server(server)
        # The gateway comes first, so that the node's recovery does not extend its exemptions.
        for server in (gateway, node):
            self._cluster.wait_until_ready(server)
            fault = Fault(server, actions[server], start_us, get_time_us(), restart_us)
            self._recorder.faults.append(fault)
        self.nodes.append(node)

    def _is_member(self, server: str) -> bool:
        return server in GATEWAYS or server in self.nodes

    def _wait_until_ready(self, server: str) -> None:
        wait_until(
            lambda: not self._is_member(server) or self._cluster.is_ready(server),
            f"{server} is ready",
        )

    def _change_host(self, server: str, action: str) -> str:
        """Returns a description of the variant."""
        host, is_variant = self._cluster.hosts[server], self._generator.random() < 0.5
        if action == "power_loss":
            host.lose_power(keeps_names=is_variant)
            return f"keeps_names={is_variant}"
        if action in DISK_LOSS_ACTIONS:
            host.replace_disk(is_old=action == "rollback")
            if is_variant:
                host.reboot()
            return f"reboots={is_variant}"
        if action == "reboot":
            host.reboot()
        if is_variant:
            host.save_old_disk()
        return f"saves_old_disk={is_variant}"

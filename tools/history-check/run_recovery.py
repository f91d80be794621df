#!/usr/bin/env python3
"""Overlaps topology changes and healing with power losses and disk faults; checks the history."""

import argparse
import json
import math
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from functools import partial
from typing import Any

from client import Client
from cluster import GATEWAYS, NODES, Cluster, get_port, wait_until
from conditions import Placement
from feed_check import FeedConsumer
from host_faults import HostedCluster, HostFaultInjector
from operations import Operations
from recorder import Recorder, get_time_us, log_progress
from scenario import check_history, parse_arguments, report_result, require_equal
from tasks import Tasks
from traffic import Traffic

TOPOLOGY_TIMEOUT_S = 600
FAULTS_PER_CHANGE = 3
HEALING_DELAY = "20s"


def read_topology(cluster: Cluster) -> Any:
    return json.loads((cluster.directory / "cluster.json").read_text())["topology"]


def list_placements(cluster: Cluster, start_us: float, end_us: float) -> list[Placement]:
    return parse_placements(read_topology(cluster)["shards"], start_us, end_us)


def parse_placements(
    shards: list[dict[str, Any]], start_us: float, end_us: float
) -> list[Placement]:
    return [
        Placement(shard["id"], [f"node-{node}" for node in shard["replicas"]], start_us, end_us)
        for shard in shards
    ]


class TopologyChanger:
    """Records the placements. During a change, both the old and the new one need a majority."""

    def __init__(self, cluster: Cluster, recorder: Recorder, injector: HostFaultInjector) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._injector = injector
        self._zones = {node: f"zone-{node}" for node in NODES}
        recorder.placements = list_placements(cluster, -math.inf, math.inf)

    def change_topology(self, *arguments: object) -> None:
        """The manual says to repeat an interrupted change."""
        command = " ".join(map(str, ("topology", *arguments)))

        def try_change() -> bool:
            start_s = time.monotonic()
            result = self._cluster.try_command("topology", *arguments)
            duration_s = time.monotonic() - start_s
            error = result.stderr.strip().rpartition("\n")[2] if result.returncode else "done"
            log_progress(f"`{command}` after {duration_s:.0f} s: {error}")
            return result.returncode == 0

        start_us = get_time_us()
        wait_until(try_change, f"`{command}` succeeds", TOPOLOGY_TIMEOUT_S)
        self._replace_placements(list_placements(self._cluster, start_us, math.inf))

    def wait_for_healing(
        self,
        is_finished: Callable[[dict[str, Any]], bool],
        description: str,
        is_moving: bool = False,
    ) -> None:
        """Polls `status --json` until is_finished, and records each placement that it shows.

        With is_moving, the earlier placements may still be in force afterwards.
        """
        start_us = get_time_us()

        def poll_status() -> bool:
            status = json.loads(self._cluster.try_command("status", "--json").stdout)
            shards = [shard["placement"] for shard in status["shards"]]
            placements = parse_placements(shards, start_us, math.inf)
            known = self._recorder.placements
            known.extend(placement for placement in placements if placement not in known)
            if (has_finished := is_finished(status)) and not is_moving:
                self._replace_placements(placements)
            return has_finished

        wait_until(poll_status, description, TOPOLOGY_TIMEOUT_S, interval_s=2)
        log_progress(f"after {(get_time_us() - start_us) / 1e6:.0f} s, {description}")

    def _replace_placements(self, placements: list[Placement]) -> None:
        self._recorder.placements = [
            placement._replace(end_us=min(placement.end_us, get_time_us()))
            for placement in self._recorder.placements
        ] + placements

    def add_node(self, replaced_node: str) -> str:
        address = f"{self._cluster.host}:{get_port(f'node-{len(self._zones)}')}"
        self.change_topology("add-node", f"{address}@{self._zones[replaced_node]}")
        # A repeated `add-node` may choose the next id.
        nodes = read_topology(self._cluster)["nodes"]
        node = next(f"node-{added['id']}" for added in nodes if added["address"] == address)
        self._zones[node] = self._zones[replaced_node]
        self._cluster.start_server(node)
        self._injector.add_node(node)
        return node

    def remove_node(self, node: str) -> None:
        self.change_topology("remove", node)
        self._injector.remove_node(node)


def cut_all_power(cluster: Cluster, injector: HostFaultInjector) -> None:
    """Only this fault exposes a missing fsync: after any other, some replica has every entry."""
    injector.cut_all_power()
    cluster.wait_until_healthy()


def verify_status_without_majority(cluster: Cluster, injector: HostFaultInjector) -> None:
    """Two of the three nodes answer but cannot write, so no payment can settle."""
    tasks, release = Tasks(), threading.Event()
    for node, action in zip(NODES, ("block_writes", "block_syncs"), strict=False):
        tasks.start_task(partial(injector.block_disk, node, action, 25, release))
    time.sleep(8)
    try:
        exit_status = cluster.try_command("status").returncode
    finally:
        release.set()
    tasks.stop()
    require_equal("the exit status of `status`", exit_status, 1)
    cluster.wait_until_healthy()


def replace_nodes(changer: TopologyChanger, recorder: Recorder, seed: int) -> None:
    """Replaces every founding node, and adds a shard meanwhile."""
    changes: list[Callable[[], object]] = []
    for index, node in enumerate(random.Random(seed).sample(NODES, len(NODES))):
        changes.append(partial(changer.add_node, node))
        if index == seed % len(NODES):
            changes.append(partial(changer.change_topology, "rebalance"))
            changes.append(partial(changer.change_topology, "add-shards", "--total", 4))
        changes.append(partial(changer.remove_node, node))
    for change in changes:
        wait_for_faults(recorder, len(recorder.faults) + FAULTS_PER_CHANGE)
        change()


def heal_lost_site(
    cluster: Cluster,
    changer: TopologyChanger,
    injector: HostFaultInjector,
    recorder: Recorder,
    seed: int,
) -> None:
    """Loses a site and gets it back. No command changes the topology meanwhile."""
    lost_node, *other_nodes = random.Random(seed).sample(injector.nodes, len(injector.nodes))
    lost_id = int(lost_node.split("-")[1])
    spare_node = changer.add_node(other_nodes[0])
    cluster.wait_until_healthy()
    cluster.run_command("healing", "set-delay", HEALING_DELAY)

    def has_begun(status: dict[str, Any]) -> bool:
        return any(lost_id not in shard["placement"]["replicas"] for shard in status["shards"])

    def is_replaced(status: dict[str, Any]) -> bool:
        expected_prefixes = (lost_node, "gateway-", "the loss of zone")
        return all(problem.startswith(expected_prefixes) for problem in status["problems"]) and all(
            lost_id not in shard["placement"]["replicas"] for shard in status["shards"]
        )

    def restart_healer(status: dict[str, Any]) -> bool:
        if is_started := has_begun(status) and "leader_id" in status["shards"][0]:
            injector.restart_servers([f"node-{status['shards'][0]['leader_id']}"], "kill")
            injector.restart_servers([spare_node], "kill")
        return is_started

    fault_tasks = Tasks()
    with injector.lose_site(lost_node, GATEWAYS[seed % len(GATEWAYS)]):
        # Until a member is replaced, the power loss of another stops its shard.
        changer.wait_for_healing(
            restart_healer, "healing has begun, and was interrupted", is_moving=True
        )
        changer.wait_for_healing(is_replaced, f"{lost_node} is replaced")
        for node in other_nodes:
            injector.restart_servers([node], "power_loss")
        fault_tasks.start_loop(injector.inject_node_fault, 8)
        wait_for_faults(recorder, len(recorder.faults) + FAULTS_PER_CHANGE)
    changer.wait_for_healing(
        lambda status: all(lost_id in shard["placement"]["replicas"] for shard in status["shards"]),
        f"{lost_node} has replicas again",
        is_moving=True,
    )
    fault_tasks.stop()
    changer.wait_for_healing(
        lambda status: status["healthy"] and not any("Healing" in n for n in status["notices"]),
        "every shard is in three zones",
    )
    cluster.run_command("healing", "set-delay", "5m")


def wait_for_faults(recorder: Recorder, fault_count: int) -> None:
    wait_until(lambda: len(recorder.faults) >= fault_count, f"{fault_count} faults have ended")


def run_recovery(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    with closing(HostedCluster(arguments.distribution, directory / "cluster")) as cluster:
        cluster.create_servers("init", "--shards", 3)
        recorder = Recorder(directory)
        operations = Operations(Client(cluster), recorder, uses_sync=True)
        traffic = Traffic(operations, arguments.payments_per_s, is_upgraded=True)
        traffic.start()
        consumer, consumer_tasks = FeedConsumer(operations.client), Tasks()
        consumer_tasks.start_loop(consumer.read_new_events, 1)
        injector = HostFaultInjector(cluster, recorder, arguments.seed)
        changer = TopologyChanger(cluster, recorder, injector)
        time.sleep(10)
        for node in NODES:
            injector.add_node(node)
        cut_all_power(cluster, injector)
        verify_status_without_majority(cluster, injector)
        if not arguments.only_healing:
            fault_tasks = Tasks()
            for _ in range(2):
                fault_tasks.start_loop(injector.inject_node_fault, 4)
            fault_tasks.start_loop(injector.inject_gateway_fault, 30)
            replace_nodes(changer, recorder, arguments.seed)
            fault_tasks.stop()
            cluster.wait_until_healthy()
        heal_lost_site(cluster, changer, injector, recorder, arguments.seed)
        cut_all_power(cluster, injector)
        traffic.finish()
        consumer_tasks.stop()
        log_progress(f"faults: {dict(Counter(fault.action for fault in recorder.faults))}")
        is_valid = check_history(recorder)
        consumer.verify_events()
        cluster.run_command("audit", "--full")
        for server in (*injector.nodes, *GATEWAYS):
            require_equal(f"the exit status of {server}", cluster.processes[server].poll(), None)
    return is_valid


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="of the faults; default: %(default)s")
    parser.add_argument("--only-healing", action="store_true", help="replace no node by command")
    return report_result(run_recovery(parse_arguments(parser)))


if __name__ == "__main__":
    sys.exit(main())

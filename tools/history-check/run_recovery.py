#!/usr/bin/env python3
"""Overlaps topology changes with reboots, power losses and disk faults, and checks the history."""

import argparse
import json
import math
import random
import sys
import threading
import time
from collections import Counter
from contextlib import closing
from functools import partial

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


def list_placements(cluster: Cluster, start_us: float, end_us: float) -> list[Placement]:
    shards = json.loads((cluster.directory / "cluster.json").read_text())["topology"]["shards"]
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
        self._next_node_id = len(NODES)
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
        self._recorder.placements = [
            placement._replace(end_us=min(placement.end_us, get_time_us()))
            for placement in self._recorder.placements
        ] + list_placements(self._cluster, start_us, math.inf)

    def add_node(self, replaced_node: str) -> None:
        node = f"node-{self._next_node_id}"
        self._next_node_id += 1
        zone = f"zone-{NODES[int(replaced_node.split('-')[1]) % len(NODES)]}"
        self.change_topology("add-node", f"{self._cluster.host}:{get_port(node)}@{zone}")
        self._cluster.start_server(node)
        self._injector.add_node(node)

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
    changes = []
    for index, node in enumerate(random.Random(seed).sample(NODES, len(NODES))):
        changes.append(partial(changer.add_node, node))
        if index == seed % len(NODES):
            changes.append(partial(changer.change_topology, "rebalance"))
            changes.append(partial(changer.change_topology, "add-shards", "--total", 4))
        changes.append(partial(changer.remove_node, node))
    for change in changes:
        wait_for_faults(recorder, len(recorder.faults) + FAULTS_PER_CHANGE)
        change()


def wait_for_faults(recorder: Recorder, fault_count: int) -> None:
    wait_until(lambda: len(recorder.faults) >= fault_count, f"{fault_count} faults have ended")


def run_recovery(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    with closing(HostedCluster(arguments.distribution, directory / "cluster")) as cluster:
        cluster.create_servers("init")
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
        fault_tasks = Tasks()
        for _ in range(2):
            fault_tasks.start_loop(injector.inject_node_fault, 4)
        fault_tasks.start_loop(injector.inject_gateway_fault, 30)
        replace_nodes(changer, recorder, arguments.seed)
        fault_tasks.stop()
        cluster.wait_until_healthy()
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
    return report_result(run_recovery(parse_arguments(parser)))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Combines faults and damaged files with the bank's features, and then restores the cluster."""

import argparse
import re
import shutil
import signal
import sys
import time
from contextlib import closing
from functools import partial

from client import Client
from cluster import FOLLOWER, GATEWAYS, NODES, SERVERS, Cluster, get_monitoring_port, wait_until
from conditions import SECOND_US, SETTLEMENT_TIMEOUT_US, Fault
from faults import DURABLE_GATEWAY, FaultInjector
from feed_check import read_feed, verify_restored_feed
from operations import Operations
from recorder import Recorder, get_time_us, log_progress
from restore_check import RestoreCheck, read_totals
from scenario import check_history, parse_arguments, report_result, require_equal
from tasks import Tasks
from traffic import OPENING_BALANCE, Traffic
from workloads import DURATION_S

ROTATION = ("keys", "rotate", "signing", "sealing", "address")
FINAL_SHARD_COUNT = 5
SPOOLED_LIFETIME_S = 10
PENDING_LIFETIME_S = 20


def start_follower(cluster: Cluster) -> None:
    address = f"{cluster.host}:{get_monitoring_port(FOLLOWER)}"
    directory = cluster.directory.parent / "backup"
    cluster.start_process(FOLLOWER, "backup", "follow", directory, "--monitoring-address", address)


def read_saved_time(cluster: Cluster) -> int:
    """Returns the time up to which the follower reports that it has saved every receipt."""
    time_us = get_time_us()
    metrics = cluster.fetch_monitoring_page(FOLLOWER, "/metrics") or ""
    match = re.search(r"^offpay_backup_lag_seconds\S* ([\d.E-]+)$", metrics, re.MULTILINE)
    return time_us - int(float(match[1]) * SECOND_US) if match else 0


def wait_for_follower(cluster: Cluster) -> None:
    wait_until(partial(read_saved_time, cluster), "the follower reports its lag")
    time_us = get_time_us()
    wait_until(lambda: read_saved_time(cluster) > time_us, "the follower has caught up")


def repeat_command(cluster: Cluster, *arguments: object) -> None:
    """The manual says to run an interrupted command again."""
    command = " ".join(map(str, arguments))
    wait_until(lambda: cluster.try_command(*arguments).returncode == 0, f"`{command}` succeeds")
    log_progress(f"completed `{command}`")


def administer_cluster(cluster: Cluster) -> None:
    time.sleep(10)
    repeat_command(cluster, *ROTATION)
    time.sleep(20)
    repeat_command(cluster, "topology", "add-shards", "--total", FINAL_SHARD_COUNT - 1)
    cluster.stop_process(FOLLOWER, signal.SIGKILL)
    start_follower(cluster)
    time.sleep(30)
    repeat_command(cluster, *ROTATION)


def spool_past_deadline(cluster: Cluster, traffic: Traffic) -> None:
    """Keeps a gateway down until the upload deadline of the payments in its spool has passed."""
    start_us = get_time_us()
    traffic.fill_spool(cluster, DURABLE_GATEWAY, SPOOLED_LIFETIME_S)
    cluster.stop_process(DURABLE_GATEWAY, signal.SIGKILL)
    cluster.discard_stalled_traffic(DURABLE_GATEWAY)
    time.sleep(SPOOLED_LIFETIME_S)
    cluster.start_server(DURABLE_GATEWAY)
    cluster.wait_until_ready(DURABLE_GATEWAY)
    fault = Fault(DURABLE_GATEWAY, "kill", start_us, get_time_us())
    traffic.operations.recorder.faults.append(fault)


def settle_without_gateway(cluster: Cluster, traffic: Traffic) -> None:
    """A gateway answers `pending` during an outage, loses its disk, and stays down for 30 s."""
    gateway, operations = GATEWAYS[0], traffic.operations
    copies = traffic.create_batches(lifetime_s=0) + traffic.create_batches(PENDING_LIFETIME_S)
    start_us = get_time_us()
    for node in NODES[:2]:
        cluster.set_isolated(node, True)
    traffic.upload_until_pending(gateway, copies)
    kill_us = get_time_us()
    cluster.stop_process(gateway, signal.SIGKILL)
    shutil.rmtree(cluster.directory / gateway / "data")
    for node in NODES[:2]:
        cluster.discard_stalled_traffic(node)
        operations.recorder.faults.append(Fault(node, "partition", start_us, get_time_us()))
    time.sleep(SETTLEMENT_TIMEOUT_US / SECOND_US + 1)
    for wallet in traffic.payers[:6] + traffic.payees:
        operations.read_balance(wallet)
    cluster.start_server(gateway)
    cluster.wait_until_ready(gateway)
    operations.recorder.faults.append(Fault(gateway, "wipe", kill_us, get_time_us()))
    log_progress(f"{gateway} was wiped after it had answered {len(copies)} packets with `pending`")


def change_ledger_without_follower(cluster: Cluster, traffic: Traffic) -> int:
    """Creates keys, a shard, payments and statuses that the backup lacks. Returns its time."""
    wait_for_follower(cluster)
    saved_until_us = read_saved_time(cluster)
    cluster.stop_process(FOLLOWER, signal.SIGKILL)
    repeat_command(cluster, *ROTATION)
    repeat_command(cluster, "topology", "add-shards", "--total", FINAL_SHARD_COUNT)

    def pay_from_new_wallet() -> bool:
        operations = traffic.operations
        payer = operations.create_wallet(OPENING_BALANCE)
        operations.upload_copies(operations.create_payments(payer, traffic.payees))
        return int(payer.wallet_id[:4], 16) == FINAL_SHARD_COUNT - 1

    wait_until(pay_from_new_wallet, "a wallet is registered on the last shard")
    traffic.operations.change_statuses()
    return saved_until_us


def run_features(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    cluster = Cluster(arguments.distribution, directory / "cluster", has_fault_hooks=True)
    with closing(cluster):
        cluster.create_servers("init", "--shards", 3)
        operations = Operations(Client(cluster), Recorder(directory), uses_sync=True)
        traffic = Traffic(operations, arguments.payments_per_s, is_upgraded=True)
        traffic.start()
        start_follower(cluster)
        wait_for_follower(cluster)
        tasks = Tasks()
        injector = FaultInjector(cluster, operations.recorder, arguments.seed)
        injector.start(tasks)
        tasks.start_task(partial(administer_cluster, cluster))
        time.sleep(DURATION_S)
        tasks.stop()
        cluster.wait_until_healthy()
        injector.cut_links_without_excuse()
        cluster.wait_until_healthy()
        spool_past_deadline(cluster, traffic)
        cluster.wait_until_healthy()
        settle_without_gateway(cluster, traffic)
        saved_until_us = change_ledger_without_follower(cluster, traffic)
        traffic.finish()
        is_valid = check_history(operations.recorder)
        cluster.run_command("audit", "--full")
        cluster.run_command("backup", "verify", directory / "backup")
        totals = read_totals(operations.client, operations)
        feed = read_feed(operations.client)
        for server in SERVERS:
            require_equal(f"the exit status of {server}", cluster.processes[server].poll(), None)
    restored = Cluster(arguments.distribution, directory / "restored", has_fault_hooks=True)
    with closing(restored):
        restore_cursor = restored.restore_backup(directory / "backup", cluster)
        restore_check = RestoreCheck(restored, operations, saved_until_us)
        restore_check.verify_saved_answers()
        injector = FaultInjector(restored, operations.recorder, arguments.seed)
        restore_check.verify_recovery(totals, injector.start_transient_faults)
        verify_restored_feed(Client(restored), feed, restore_cursor)
    return is_valid


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="of the faults; default: %(default)s")
    return report_result(run_features(parse_arguments(parser)))


if __name__ == "__main__":
    sys.exit(main())

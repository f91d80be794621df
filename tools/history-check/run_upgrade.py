#!/usr/bin/env python3
"""Upgrades a cluster of the previous release under load, and checks what its clients saw."""

import argparse
import re
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from pathlib import Path

from client import Client
from cluster import FOLLOWER, GATEWAYS, NODES, Cluster, wait_until
from conditions import Fault
from feed_check import read_feed, verify_restored_feed
from operations import Operations
from protocol import WalletKey
from recorder import Recorder, get_time_us, log_progress
from restore_check import RestoreCheck, read_totals
from run_features import read_saved_time, start_follower, wait_for_follower
from scenario import check_history, parse_arguments, parse_distribution, report_result
from terminal_wallets import TerminalWallets
from traffic import OPENING_BALANCE, Traffic

DOWNTIME_S = 5


@contextmanager
def use_distribution(cluster: Cluster, distribution: Path) -> Iterator[None]:
    previous_distribution, cluster.distribution = cluster.distribution, distribution
    try:
        yield
    finally:
        cluster.distribution = previous_distribution


def restart_server(
    cluster: Cluster, traffic: Traffic, server: str, distribution: Path, is_crash: bool = False
) -> None:
    """A gateway stops with payments in its spool."""
    start_us = get_time_us()
    if server in GATEWAYS:
        traffic.fill_spool(cluster, server)
    cluster.stop_process(server, signal.SIGKILL if is_crash else signal.SIGTERM)
    cluster.discard_stalled_traffic(server)
    if is_crash:
        time.sleep(DOWNTIME_S)
    with use_distribution(cluster, distribution):
        cluster.start_server(server)
    cluster.wait_until_ready(server)
    kind = "kill" if is_crash else "upgrade"
    traffic.operations.recorder.faults.append(Fault(server, kind, start_us, get_time_us()))
    cluster.wait_until_healthy()
    log_progress(f"{kind} of {server}: started from {distribution}")


def change_accounts(traffic: Traffic) -> None:
    """Freezes wallets that have allowances and replaces their keys."""
    operations = traffic.operations
    for _ in range(6):
        wallet = operations.client.register_wallet(f"frozen-{get_time_us()}", WalletKey())
        operations.transfer_funds("deposit", wallet, OPENING_BALANCE)
        operations.upload_copies(operations.create_payments(wallet, traffic.payees))
        operations.replace_key(wallet)
        operations.change_status(wallet.wallet_id, "frozen")
        operations.wallets.append(wallet)


def compare_replicas(cluster: Cluster, traffic: Traffic) -> None:
    change_accounts(traffic)
    with traffic.snapshot_lock:
        cluster.run_command("audit", "--full")
    log_progress("the full audit passed, with equal replica digests")


def upgrade_nodes(cluster: Cluster, traffic: Traffic, old: Path, new: Path) -> None:
    """The crashes make each release lead the other's replicas, and catch up from its leaders."""
    for node, crash in zip(NODES, [(NODES[2], old), (NODES[0], new), None], strict=True):
        restart_server(cluster, traffic, node, new)
        if crash:
            restart_server(cluster, traffic, *crash, is_crash=True)
        compare_replicas(cluster, traffic)


def change_gateway_roles(cluster: Cluster, traffic: Traffic, **gateways_by_role: list[str]) -> None:
    """The clients find the gateways that keep their API by retrying."""
    for role, gateways in gateways_by_role.items():
        cluster.run_command("topology", "set-role", role, *gateways)
    for gateway in GATEWAYS:
        start_us = get_time_us()
        cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_server(gateway)
        cluster.wait_until_ready(gateway)
        fault = Fault(gateway, "upgrade", start_us, get_time_us())
        traffic.operations.recorder.faults.append(fault)
        cluster.wait_until_healthy()
    cluster.run_command("tls", "revoke-superseded")
    log_progress(f"changed the gateways' roles to {gateways_by_role}")


def sum_metric(cluster: Cluster, servers: Iterable[str], series_pattern: str) -> float:
    pattern = re.compile(rf"^{series_pattern} (\S+)$", re.MULTILINE)
    pages = (cluster.fetch_monitoring_page(server, "/metrics") or "" for server in servers)
    return sum(float(value) for page in pages for value in pattern.findall(page))


def count_accepted_datagrams(cluster: Cluster) -> float:
    return sum_metric(cluster, GATEWAYS, r'offpay_gateway_datagrams_total\{.*handling="accepted".*')


def share_keys(cluster: Cluster) -> None:
    """From now on nodes sign the copies of payments whose first receipts gateways have signed."""
    cluster.run_command("keys", "share")
    wait_until(
        lambda: all(
            sum_metric(cluster, [node], "offpay_node_verdicts_signed_total") for node in NODES
        ),
        "every node signs verdicts",
    )
    log_progress("shared the keys with the nodes")


def verify_wallets(cluster: Cluster, wallets: TerminalWallets, old: Path) -> None:
    """Uses the wallets with the old program, and then opens their stores with the new one."""
    with use_distribution(cluster, old):
        wallets.verify_synchronization("relay")
        wallets.run_command("buyer", "load", 10)
        wallets.sell_offline()
        wallets.verify_synchronization("seller", "buyer")
        wallets.sell_offline()
        wallets.pass_packets_to_relay()
    wallets.verify_synchronization("relay")
    wallets.sell_offline()
    wallets.refund_first_sale()
    wallets.verify_synchronization("seller", "buyer")
    datagram_count = count_accepted_datagrams(cluster)
    wallets.sell_offline()
    wallets.verify_synchronization("buyer")
    if count_accepted_datagrams(cluster) <= datagram_count:
        raise AssertionError("no gateway accepted a datagram of the upgraded buyer")
    log_progress("the terminal wallets kept their payments, and use datagrams")


def run_upgrade(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    old, new = arguments.old_distribution, arguments.distribution
    with closing(Cluster(old, directory / "cluster")) as cluster:
        cluster.create_servers("init", "--shards", 3)
        start_follower(cluster)
        client = Client(cluster)
        wallets = TerminalWallets(cluster, client)
        wallets.sell_offline()
        wallets.verify_synchronization("seller")
        wallets.sell_offline()
        wallets.pass_packets_to_relay()
        operations = Operations(client, Recorder(directory))
        traffic = Traffic(operations, arguments.payments_per_s, is_upgraded=False)
        traffic.start()
        log_progress("started the load on the old release")
        wait_for_follower(cluster)
        cluster.run_command("keys", "rotate", "signing", "sealing")
        compare_replicas(cluster, traffic)
        with traffic.snapshot_lock:
            cluster.run_command("backup", "create", directory / "old-backup")

        cluster.stop_process(FOLLOWER, signal.SIGTERM)
        with use_distribution(cluster, new):
            start_follower(cluster)
        wait_for_follower(cluster)
        upgrade_nodes(cluster, traffic, old, new)
        for gateway in GATEWAYS:
            restart_server(cluster, traffic, gateway, new)
        traffic.shorten_expiry_margin()
        with use_distribution(cluster, new):
            cluster.run_command("status", "--wait=60")
            cluster.run_command("expiry", "advance", datetime.now(UTC).isoformat())
        operations.recorder.old_release_end_us = get_time_us()
        operations.uses_sync = True
        wait_until(lambda: count_accepted_datagrams(cluster), "a gateway accepts a datagram")
        cluster.distribution = new
        share_keys(cluster)
        separate_roles = {"bank": [GATEWAYS[-1]], "public": list(GATEWAYS[:-1])}
        for roles in separate_roles, {"both": list(GATEWAYS)}, separate_roles:
            change_gateway_roles(cluster, traffic, **roles)
        cluster.run_command("keys", "rotate", "signing", "sealing")
        wait_for_follower(cluster)
        saved_until_us = read_saved_time(cluster)
        cluster.stop_process(FOLLOWER, signal.SIGTERM)
        time.sleep(DOWNTIME_S)
        operations.change_statuses()
        change_accounts(traffic)
        traffic.finish()
        is_valid = check_history(operations.recorder)
        # The history does not record these wallets, so they move no money while it is recorded.
        verify_wallets(cluster, wallets, old)
        cluster.run_command("audit", "--full")
        for name in ("old-backup", "backup"):
            cluster.run_command("backup", "verify", directory / name)
        totals = read_totals(client, operations)
        feed = read_feed(client)
    with closing(Cluster(new, directory / "restored")) as restored:
        restore_cursor = restored.restore_backup(directory / "backup", cluster, GATEWAYS[-1:])
        restore_check = RestoreCheck(restored, operations, saved_until_us)
        restore_check.verify_saved_answers()
        restore_check.verify_recovery(totals)
        verify_restored_feed(Client(restored), feed, restore_cursor)
    return is_valid


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_distribution", type=parse_distribution, help="contains bin/offpay")
    return report_result(run_upgrade(parse_arguments(parser)))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Upgrades a cluster of an earlier release under load, and checks what its clients saw."""

import argparse
import base64
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

from client import Client, Request
from cluster import GATEWAYS, NODES, Cluster
from conditions import Fault
from operations import Operations
from protocol import WalletKey
from recorder import Recorder, get_time_us, log_progress
from restore_check import RestoreCheck
from scenario import (
    check_history,
    parse_arguments,
    parse_distribution,
    report_result,
    require_equal,
)
from terminal_wallets import TerminalWallets
from traffic import OPENING_BALANCE, Traffic

TICKET_REPLY_TYPE = 5


def upgrade_server(cluster: Cluster, traffic: Traffic, server: str) -> None:
    start_us = get_time_us()
    if server in GATEWAYS:
        traffic.fill_spool(cluster, server)
    cluster.stop_process(server, signal.SIGTERM)
    cluster.discard_stalled_traffic(server)
    cluster.start_server(server)
    cluster.wait_until_ready(server)
    traffic.operations.recorder.faults.append(Fault(server, "upgrade", start_us, get_time_us()))
    cluster.wait_until_healthy()
    log_progress(f"upgraded {server}")


def change_accounts(traffic: Traffic) -> None:
    """Freezes wallets that have allowances and replaces their keys, for the replica comparison."""
    operations = traffic.operations
    for _ in range(6):
        wallet = operations.client.register_wallet(f"frozen-{get_time_us()}", WalletKey())
        operations.transfer_funds("deposit", wallet, OPENING_BALANCE)
        operations.upload_copies(operations.create_payments(wallet, traffic.payees))
        wallet.key = WalletKey()
        client, target = operations.client, f"/v1/bank/wallets/{wallet.wallet_id}"
        key_version = client.execute_request(Request("GET", target))["key_version"]
        body = {"expected_key_version": key_version, "public_key": wallet.key.public_key.hex()}
        client.execute_request(Request("POST", f"{target}/key-replacements", body))
        body = {"status": "frozen", "external_reference": "freeze"}
        client.execute_request(Request("POST", f"{target}/status-changes", body))
        operations.wallets.append(wallet)


def compare_replicas(cluster: Cluster, traffic: Traffic) -> None:
    change_accounts(traffic)
    with traffic.snapshot_lock:
        cluster.run_command("audit", "--full")
    log_progress("the full audit passed, with equal replica digests")


def verify_wallets(cluster: Cluster, wallets: TerminalWallets, old_distribution: Path) -> None:
    """Uses the wallets with the old program, and then opens their stores with the new one."""
    new_distribution, cluster.distribution = cluster.distribution, old_distribution
    wallets.run_command("buyer", "load", 10)
    wallets.sell_offline()
    cluster.distribution = new_distribution
    wallets.pass_packets_to_relay()
    wallets.verify_synchronization("relay")
    wallets.verify_synchronization("seller", "buyer")
    reply = wallets.sell_offline().removeprefix("OFFPAY:")
    require_equal("the reply's type", base64.b32decode(reply[:8])[1], TICKET_REPLY_TYPE)
    wallets.refund_first_sale()
    wallets.verify_synchronization("seller", "buyer")
    log_progress("the terminal wallets kept their payments, and use tickets")


def run_upgrade(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    with closing(Cluster(arguments.old_distribution, directory / "cluster")) as cluster:
        cluster.create_servers("init")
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
        time.sleep(5)
        cluster.run_command("keys", "rotate", "signing", "sealing")
        backup_start_us = get_time_us()
        with traffic.snapshot_lock:
            cluster.run_command("backup", "create", directory / "backup")

        cluster.distribution = arguments.distribution
        for node in NODES:
            upgrade_server(cluster, traffic, node)
            compare_replicas(cluster, traffic)
        for gateway in GATEWAYS:
            if cluster.try_command("bank", "policy", "--sealing-tickets").returncode == 0:
                raise AssertionError(f"tickets were turned on before the upgrade of {gateway}")
            upgrade_server(cluster, traffic, gateway)
        traffic.is_upgraded = True
        cluster.run_command("bank", "policy", "--sealing-tickets")
        time.sleep(10)
        cluster.run_command("keys", "rotate", "signing", "sealing")
        time.sleep(10)
        traffic.finish()
        is_valid = check_history(operations.recorder)
        last_allowance = operations.first_copies[-1].payment.allowance
        require_equal("the last allowance has tickets", "ticket_book" in last_allowance, True)
        verify_wallets(cluster, wallets, arguments.old_distribution)
        cluster.run_command("audit", "--full")
    with closing(Cluster(arguments.distribution, directory / "restored")) as restored:
        restored.restore_backup(directory / "backup", cluster)
        RestoreCheck(restored, operations, backup_start_us).verify_saved_answers()
    return is_valid


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_distribution", type=parse_distribution, help="contains bin/offpay")
    return report_result(run_upgrade(parse_arguments(parser)))


if __name__ == "__main__":
    sys.exit(main())

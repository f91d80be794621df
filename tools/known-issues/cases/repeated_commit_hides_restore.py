"""Repeating the feed commits that a restore has lost, as backup.md asks for each bank request,
ends the consumer's cursor_lost. The consumer then books a repeated deposit twice.

CONTROL=1 repeats only the deposit."""

import json
import os
import re

from support.command_support import IS_CONTROL, create_cluster, get_balance, start_with_client
from support.fault_harness import TicketClient, restore_cluster, run_logged
from support.harness import log_message, report_violations

events = []


def read_feed():
    """Appends to events, and returns the output of the command."""
    output = run_logged(cluster, "bank", "feed", "read", "--consumer", "core").stdout
    events.extend(json.loads(line) for line in output.splitlines() if line.startswith("{"))
    return output


def deposit_funds():
    request = {"wallet": wallet.wallet_id, "amount": 5_000, "external_reference": "top-up"}
    client.require_success(0, "POST", "/v1/bank/deposits", request)


cluster = create_cluster("repeated_commit_hides_restore", node_count=1)
backup_directory = cluster.directory.parent / "backup"
client = start_with_client(cluster)
cluster.run_command("bank", "feed", "commit", "core", check=True)
wallet = client.register_wallet("customer", 1_000)
cluster.run_command("backup", "create", backup_directory, check=True)
cursors = [re.search(r"--cursor (\S+)", read_feed())[1]]
deposit_funds()
cursors.append(re.search(r"--cursor (\S+)", read_feed())[1])

cluster = restore_cluster(cluster, backup_directory)
client = TicketClient(cluster, os.devnull)
deposit_funds()
for cursor in [] if IS_CONTROL else cursors:
    run_logged(cluster, "bank", "feed", "commit", "core", cursor)
run_logged(cluster, "bank", "feed", "consumers")
if steps := re.search(
    r"from cursor (\d+) on, then run 'offpay bank feed commit core (\d+)", read_feed()
):
    events[:] = [event for event in events if event["position"] < int(steps[1])]
    cluster.run_command("bank", "feed", "commit", "core", steps[2], check=True)
    read_feed()
total, balance = sum(event["amount"] for event in events), get_balance(client, wallet)
log_message(f"total={total} balance={balance}")
report_violations([f"the consumer has booked {total} for balance={balance}"] * (total != balance))

"""A consumer whose registration a restore lost, and that returns after a second restore, gets
the second restore's lost_from and books payments twice.

CONTROL=1 registers the consumer before the first backup.
"""

import json
import re

from support.backup_support import IS_CONTROL, get_balance, restore_cluster, start_new_cluster
from support.fault_harness import TicketClient
from support.harness import create_run_directory, log_message, report_violations

directory = create_run_directory("lost_consumer_misses_first_restore")
cluster, client = start_new_cluster(directory, node_count=1, shard_count=1)
payer, seller = client.register_wallet("payer", 10_000), client.register_wallet("seller")
allowance = client.issue_allowance(payer, 10_000)
events_by_position = {}


def load_feed():
    """Reads as consumer "core", and follows the instruction in cursor_lost."""
    output = cluster.run_command("bank", "feed", "read", "--consumer", "core").stdout
    if match := re.search(
        r"from cursor (\d+) on, then run 'offpay bank feed commit core (\d+)'", output
    ):
        log_message(output.strip())
        for position in [position for position in events_by_position if position >= int(match[1])]:
            del events_by_position[position]
        cluster.run_command("bank", "feed", "commit", "core", match[2], check=True)
        output = cluster.run_command(
            "bank", "feed", "read", "--consumer", "core", check=True
        ).stdout
    events = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    events_by_position.update({event["position"]: event for event in events})


if IS_CONTROL:
    load_feed()
cluster.run_command("backup", "create", directory / "backup-1", check=True)
payments = [
    client.create_ticket_payment(payer, allowance, offset, seller, 100) for offset in range(10)
]
client.settle_payments(0, payments)
load_feed()
cluster = restore_cluster(cluster, directory / "backup-1", name="first")
TicketClient(cluster, directory / "history.jsonl").settle_payments(0, payments)
cluster.run_command("backup", "create", directory / "backup-2", check=True)
cluster = restore_cluster(cluster, directory / "backup-2", name="second")
client = TicketClient(cluster, directory / "history.jsonl")
client.settle_payments(0, payments)
load_feed()
loaded_total, balance = (
    sum(event["amount"] for event in events_by_position.values() if event["type"] == "payment"),
    get_balance(client, seller),
)
report_violations(
    [f"the loader has booked {loaded_total} for a seller with balance={balance}"]
    if loaded_total != balance
    else []
)

"""A different archive record is damaged on each replica. None is repaired, although two intact
copies of each record exist.

CONTROL=1 leaves node-2 intact.
"""

from support.consensus_support import BASE_PORT, IS_CONTROL, DiskFaultCluster
from support.fault_harness import OFFPAY, TicketClient
from support.harness import (
    create_run_directory,
    flip_bit,
    log_message,
    poll_verdict,
    report_violations,
)

directory = create_run_directory(f"damage_on_all_replicas_{BASE_PORT}")
cluster = DiskFaultCluster(OFFPAY, directory / "cluster", BASE_PORT, gateway_count=1, shard_count=1)
cluster.start_cluster()
client = TicketClient(cluster, directory / "history.jsonl")
payer, seller = client.register_wallet("payer", 10_000), client.register_wallet("seller")
allowance = client.issue_allowance(payer, 10_000)
client.settle_payments(
    0, [client.create_ticket_payment(payer, allowance, offset, seller, 10) for offset in range(20)]
)
cluster.create_snapshots(client, burst_count=2)
cluster.kill_servers(*cluster.nodes)
for index, node in enumerate(cluster.nodes[:2] if IS_CONTROL else cluster.nodes):
    flip_bit(
        sorted(cluster.list_snapshots(node)[-1].glob("files/archive-bodies/*.segment"))[0],
        1000 + 500 * index,
    )
cluster.start_servers(*cluster.nodes)
is_repaired = cluster.run_command("status", "--wait", 60).returncode == 0
log_message(
    "a new payment:",
    poll_verdict(client, client.create_ticket_payment(payer, allowance, 20, seller, 10), 30),
)
status, statement = client.call_api(0, "GET", f"/v1/bank/wallets/{seller.wallet_id}/statement")
log_message(f"the statement has status {status}")
violations = [] if is_repaired else ["the damage is not repaired after 60 s"]
if status == 200 and len(statement["entries"]) != 21:
    violations.append(f"the statement has {len(statement['entries'])} of 21 entries")
report_violations(violations)

"""A member that returns to an export-only shard must not make it decide or look healthy."""

import shutil
import time

from protocol import OUTCOMES
from support.clients import ScriptClient, get_balance, poll_verdict, start_with_client
from support.clusters import create_cluster, delete_recovery_records, restore_cluster, run_logged
from support.harness import IS_CONTROL, report_violations
from support.procedures import export_backup, make_export_only, wait_for_status, wipe_nodes

cluster = create_cluster("returned_node_diverges_after_override")
directory, client = cluster.directory.parent, start_with_client(cluster)
payer, early_seller, late_seller = (
    client.create_wallet("payer", 100_000),
    client.create_wallet("early"),
    client.create_wallet("late"),
)
allowance = client.load_allowance(payer, 100_000)
time.sleep(2)
cluster.kill_servers("node-0")  # The leader, so the other two continue in a new term.
client.settle_payments(
    0,
    [
        client.create_ticket_payment(payer, allowance, offset, early_seller, 100)
        for offset in range(10)
    ],
)
time.sleep(40)
cluster.kill_servers("node-2", "node-1")
wipe_nodes(cluster, "node-2")
cluster.start_servers("node-0", "node-2")
wait_for_status(cluster, "waits for an answer from nodes [1]")


violations = []
make_export_only(cluster, "node-2")
export_backup(cluster, directory / "backup")
if IS_CONTROL:
    shutil.rmtree(cluster.directory / "node-1/data")
delete_recovery_records(cluster, "node-1")
cluster.start_servers("node-1", "gateway-0")
if run_logged(cluster, "status", "--wait", 20).returncode == 0:
    violations.append("status is healthy with an export-only shard")
cluster.kill_servers("node-0")
outcome = poll_verdict(
    client, client.create_ticket_payment(payer, allowance, 10, late_seller, 100), 15
)[0]
if outcome in OUTCOMES.values():
    violations.append(f"the export-only shard decided a payment: {outcome}")
if client.call_api(0, "GET", f"/v1/bank/wallets/{early_seller.wallet_id}")[0] in (200, 404):
    violations.append("the export-only shard answered a balance read")
cluster = restore_cluster(cluster, directory / "backup")
client = ScriptClient(cluster)
client.settle_payments(
    0,
    [
        client.create_ticket_payment(payer, allowance, offset, late_seller, 100)
        for offset in range(11, 21)
    ],
)
if run_logged(cluster, "audit", "--full").returncode:
    violations.append("audit --full fails after the restore")
for node in cluster.nodes:
    cluster.kill_servers(node)
    if (balance := get_balance(client, late_seller)) != 1_000:
        violations.append(f"without {node}, expected balance 1000, got {balance}")
    cluster.start_cluster()
report_violations(violations)

"""After a majority has lost entries, the documented procedure must let payments settle."""

import shutil
import time

from support.clients import ScriptClient, poll_verdict, start_with_client
from support.clusters import create_cluster, restore_cluster
from support.harness import IS_CONTROL, report_violations
from support.procedures import export_backup, make_export_only, wait_for_status

cluster = create_cluster("override_refused_after_majority_loss")
directory, client = cluster.directory.parent, start_with_client(cluster)
payer, seller = client.create_wallet("payer", 100_000), client.create_wallet("seller")
allowance = client.load_allowance(payer, 10_000)
time.sleep(2)
cluster.kill_servers("node-2")
client.settle_payments(0, [client.create_ticket_payment(payer, allowance, 0, seller, 100)])
cluster.kill_servers("node-0", "node-1")
for node in ("node-0", "node-1"):
    shutil.rmtree(cluster.directory / node / "data")
started_nodes = cluster.nodes[1:] if IS_CONTROL else cluster.nodes
cluster.start_servers(*started_nodes)
expected_wait = "waits for an answer from nodes [0]" if IS_CONTROL else "an operator override"
wait_for_status(cluster, expected_wait)


violations = []
make_export_only(cluster, "node-1")
export_backup(cluster, directory / "backup")
cluster = restore_cluster(cluster, directory / "backup")
client = ScriptClient(cluster)
outcome, seconds = poll_verdict(
    client, client.create_ticket_payment(payer, allowance, 1, seller, 100), 40
)
report_violations([f"a payment is '{outcome}' after {seconds} s"] if outcome != "settled" else [])

"""A shard must recover if its only member reboots while the second one is added."""

import time

from support.clients import poll_verdict, start_with_client
from support.clusters import create_cluster, delete_recovery_records, run_logged, start_command
from support.harness import IS_CONTROL, log_message, report_violations, wait_until
from support.procedures import add_node, list_replicas, wait_for_status

cluster = create_cluster("reboot_during_first_growth_stops_shard", node_count=1)
directory, client = cluster.directory.parent, start_with_client(cluster)
payer, seller = client.create_wallet("payer", 10_000), client.create_wallet("seller")
allowance = client.load_allowance(payer, 10_000)
add_node(cluster, "zone1")
cluster.run_command("status", "--wait", 60, check=True)
# Slow fsyncs stand for the download of a large shard.
cluster.set_fault("node-1", fsync_delay_millis=5000)
rebalance = start_command(cluster, "topology", "rebalance")
if not wait_until(lambda: len(list_replicas(cluster, 0)) == 2, 60, 0.05):
    raise RuntimeError("rebalance published no placement with two replicas")
time.sleep(1)
cluster.kill_servers("node-0")
rebalance.kill()
cluster.set_fault("node-1")
if not IS_CONTROL:
    delete_recovery_records(cluster, "node-0")
cluster.start_servers("node-0")
if not IS_CONTROL:  # A rebooted sole member needs the operator's explicit consent.
    wait_for_status(cluster, "names no other member")
    run_logged(cluster, "override-recovery", "node-0", "--accept-data-loss", check=True)
rebalance = start_command(cluster, "topology", "rebalance")
outcome, seconds = poll_verdict(
    client, client.create_ticket_payment(payer, allowance, 0, seller, 100), 35
)
log_message(
    "repeated rebalance:",
    "still running"
    if rebalance.poll() is None
    else (rebalance.returncode, rebalance.stdout.read()),
)
if outcome != "settled":
    run_logged(cluster, "override-recovery", "node-0")
    run_logged(cluster, "override-recovery", "node-0", "--accept-data-loss")
    run_logged(cluster, "status", "--wait", 20)
report_violations(
    []
    if outcome == "settled"
    else [f"a payment is '{outcome}' after {seconds} s with every node running"]
)

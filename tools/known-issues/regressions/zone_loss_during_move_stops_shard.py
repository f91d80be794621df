"""A shard must survive the loss of the zone in which a node is being replaced."""

import re

from support.clients import poll_verdict, start_with_client
from support.clusters import create_cluster, log_problems, run_logged, start_command
from support.harness import IS_CONTROL, report_violations, require_condition
from support.procedures import add_node

cluster = create_cluster("zone-loss-during-move")
client = start_with_client(cluster)
payer, payee = client.create_wallet("payer", 10_000), client.create_wallet("payee")
allowance = client.load_allowance(payer, 10_000)
add_node(cluster, "zone0")
process = start_command(cluster, "topology", "remove", "node-0")
require_condition(
    lambda: any(
        re.search(r"now has members \[[0-2, ]*3\]", (cluster.directory / f"{node}.log").read_text())
        for node in cluster.nodes
    ),
    60,
    "node-3 is a member",
)
if IS_CONTROL:
    process.wait(90)
cluster.kill_servers("node-0", "node-3")
outcome, elapsed_seconds = poll_verdict(
    client, client.create_payment(payer, allowance, 0, payee, 1), 40
)
log_problems(cluster)
if outcome != "settled":
    run_logged(cluster, "override-recovery", "node-1", "--accept-data-loss")
report_violations(
    [f"a payment is {outcome} after {elapsed_seconds} s with two of three zones running"]
    if outcome != "settled"
    else []
)

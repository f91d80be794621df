"""A node that dies before its first replica has caught up must be removable."""

import time

from support.clusters import create_cluster, run_logged, start_command
from support.harness import IS_CONTROL, log_message, report_violations
from support.procedures import add_node

TIMEOUT_SECONDS = 60
cluster = create_cluster("dead_new_node_cannot_be_removed")
cluster.start_cluster()
cluster.kill_servers("node-2")
add_node(cluster, "zone2")
replacement = start_command(cluster, "topology", "remove", "node-2")
first_line = replacement.stdout.readline().strip()
log_message("topology remove node-2:", first_line)
if ", 3]" not in first_line:
    raise RuntimeError(f"expected a move to node 3, got {first_line!r}")
if IS_CONTROL:
    replacement.wait(120)
cluster.kill_servers("node-3")
time.sleep(5)
replacement.terminate()
replacement.wait()

add_node(cluster, "zone2")


def list_dead_nodes() -> list[str]:
    return [
        f"node-{node['id']}"
        for node in cluster.read_config()["topology"]["nodes"]
        if node["id"] in (2, 3)
    ]


for name in reversed(list_dead_nodes()):
    run_logged(cluster, "topology", "remove", name, timeout_seconds=TIMEOUT_SECONDS)
run_logged(cluster, "topology", "rebalance", timeout_seconds=TIMEOUT_SECONDS)
run_logged(cluster, "status", "--wait", 10, max_length=1200)
report_violations(
    [f"{list_dead_nodes()} cannot be removed although node-4 is ready"] if list_dead_nodes() else []
)

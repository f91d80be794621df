"""node-3 starts from a disk image that predates its replicas, the second time while the other nodes
are paused. /ready must not answer 200 before they have caught up. CONTROL=1 uses an empty disk.
"""

import http.client
import shutil
import signal
import time

from support.clusters import start_new_cluster
from support.harness import IS_CONTROL, log_message, report_violations
from support.procedures import add_node

directory, cluster = start_new_cluster("stale_cache_reports_ready", node_count=3, shard_count=2)


def read_readiness() -> int:
    token = (cluster.directory / "monitoring-tokens/probe").read_text().strip()
    try:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.base_port + 7, timeout=3)
        connection.request("GET", "/ready", headers={"Authorization": "Bearer " + token})
        return connection.getresponse().status
    except OSError:
        return 0


add_node(cluster, "zone0")
time.sleep(4)
data_directory = cluster.directory / "node-3/data"
cluster.kill_servers("node-3")
shutil.copytree(data_directory, directory / "image")
cluster.start_servers("node-3")
cluster.run_command("status", "--wait", 60, check=True)
cluster.run_command("topology", "rebalance", check=True)
placed_count = sum(3 in shard["replicas"] for shard in cluster.read_config()["topology"]["shards"])
violations = []
for is_silent in (False, True):
    cluster.kill_servers("node-3")
    shutil.rmtree(data_directory)
    if not IS_CONTROL:
        shutil.copytree(directory / "image", data_directory)
    for node in cluster.nodes[:3] * is_silent:
        cluster.send_signal(node, signal.SIGSTOP)
    cluster.start_servers("node-3")
    early_times, end_time = [], time.time() + 20
    while time.time() < end_time:
        if read_readiness() == 200:
            if (
                sum(
                    value
                    for key, value in cluster.read_metrics("node-3").items()
                    if key.startswith("offpay_shard_caught_up")
                )
                >= placed_count
            ):
                break
            early_times.append(time.time())
        time.sleep(0.02)
    for node in cluster.nodes[:3]:
        cluster.send_signal(node, signal.SIGCONT)
    log_message(f"{is_silent=} {placed_count=} early_count={len(early_times)}")
    if early_times:
        violations.append(f"/ready answered 200 without the replicas, {is_silent=}")
report_violations(violations)

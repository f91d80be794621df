"""Nodes 3 to 5 run, but are cut off from shard 0 while the bank sets its first policy. A gateway
that reaches only them then starts. It must not publish another currency than a running gateway.
CONTROL=1 cuts the nodes off after the update.
"""

import time

from proxies import Mode
from support.clients import ScriptClient
from support.clusters import ProxiedCluster
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    create_run_directory,
    log_message,
    report_violations,
    wait_until,
)

directory = create_run_directory("cut_off_majority") / "cluster"
cluster = ProxiedCluster(OFFPAY, directory, BASE_PORT, node_count=6, gateway_count=2, shard_count=2)
cluster.extra_options = "-Xms128m"
cluster.start_cluster()
client = ScriptClient(cluster)
near = cluster.read_config()["topology"]["shards"][0]["replicas"]
far = [node for node in range(6) if node not in near]
log_message([shard["replicas"] for shard in cluster.read_config()["topology"]["shards"]])


def read_currency(gateway):
    status, response = client.call_api(gateway, "GET", "/v1/keys")
    return response["currency"] if status == 200 else None


def set_links(mode):
    for sender in [*far, 7]:
        for receiver in near:
            cluster.proxies.set_link_mode(sender, receiver, mode)
            cluster.proxies.set_link_mode(receiver, sender, mode)


def set_currency():
    result = cluster.run_command("bank", "policy", "--currency=JPY", "--minor-unit-digits=0")
    log_message(
        "bank policy:", result.returncode, result.stdout[-250:] if result.returncode else ""
    )
    return result.returncode == 0


def compare_gateways():
    client.close_connections()
    cluster.start_servers("gateway-1")
    if not wait_until(lambda: client.call_api(1, "GET", "/v1/keys")[0] in (200, 503), 150):
        raise RuntimeError("gateway-1 does not start")
    wait_until(lambda: read_currency(1), 15)
    actual, expected = read_currency(1), read_currency(0)
    log_message("gateway-1:", actual, "gateway-0:", expected)
    cluster.kill_servers("gateway-1")
    if actual not in (None, expected):
        report_violations([f"gateway-1 gives phones {actual}, not {expected}"])


time.sleep(3)
cluster.kill_servers("gateway-1")
set_links(Mode.FORWARD if IS_CONTROL else Mode.DISCARD)
is_updated = set_currency()
set_links(Mode.DISCARD)
compare_gateways()
if not is_updated:
    set_links(Mode.FORWARD)
    if not set_currency():
        report_violations(["the update fails after the partition has healed"])
    set_links(Mode.DISCARD)
    compare_gateways()
report_violations([])

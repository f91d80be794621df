"""A gateway that first starts while shard 0 is down must not apply the default policy."""

import time

from support.clients import ScriptClient
from support.clusters import FaultCluster, run_logged
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    create_run_directory,
    log_message,
    report_violations,
    wait_until,
)

directory = create_run_directory("default-policy")
cluster = FaultCluster(OFFPAY, directory / "cluster", BASE_PORT, node_count=6, shard_count=2)
cluster.start_servers(*cluster.nodes, "gateway-0")
assert wait_until(lambda: cluster.read_metrics("gateway-0"), 120)
cluster.run_command("status", "--wait", 8)  # Founds the shards; gateway-1 is still down.
time.sleep(5)
client = ScriptClient(cluster)
assert wait_until(lambda: client.call_api(0, "POST", "/v1/bank/snapshots")[0] == 200, 120)
run_logged(
    cluster,
    "bank",
    "policy",
    "--currency",
    "INR",
    "--minor-unit-digits",
    2,
    "--max-ceiling",
    20,
    "--max-payment",
    5,
    "--max-escrow",
    20,
    "--retention",
    "400d",
    check=True,
)
wallet = client.create_wallet_on_shard("customer", 1, 3_000_000)


def start_second_gateway() -> None:
    cluster.start_servers("gateway-1")
    assert wait_until(lambda: client.call_api(1, "GET", "/v1/keys")[0] == 200, 120)


if IS_CONTROL:
    start_second_gateway()
    assert wait_until(
        lambda: client.call_api(1, "GET", "/v1/keys")[1]["currency"]["code"] == "INR", 30
    )
    cluster.kill_servers("gateway-1")
replicas = [set(shard["replicas"]) for shard in cluster.read_config()["topology"]["shards"]]
stopped_nodes = [f"node-{node_id}" for node_id in sorted(replicas[0] - replicas[1])[:2]]
assert len(stopped_nodes) == 2, replicas
cluster.kill_servers(*stopped_nodes)
start_second_gateway()
time.sleep(10)

violations = []
status, keys = client.call_api(1, "GET", "/v1/keys")
if status == 200 and keys["currency"]["code"] != "INR":
    violations.append(f"expected currency INR in GET /v1/keys, got {keys['currency']['code']}")
for sequence in (1, 2):
    status, response = client.call_api(
        1,
        "POST",
        f"/v1/wallets/{wallet.wallet_id}/allowances",
        {"ceiling": 1_000_000},
        wallet,
        sequence,
        timeout_seconds=30,
    )
    log_message(f"load of 1000000 -> {status} {response.get('code', '')}")
    if status == 200:
        violations.append(f"issued ceiling {response['ceiling']}; the policy allows 2000")
report_violations(violations)

"""If the bank never set a policy, a gateway that restarts while all replicas of shard 0 are
down refuses keys and loads on healthy shards.

CONTROL=1 stores a policy first.
"""

import time

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.harness import poll_verdict, report_violations
from support.operations_support import stop_servers

cluster = create_cluster("default_policy_stops_restarted_gateway", node_count=6, shard_count=2)
client = start_with_client(cluster)
if IS_CONTROL:
    client.update_policy()
payer, seller = (
    client.register_wallet_on_shard("payer", 1, 100_000),
    client.register_wallet_on_shard("seller", 1),
)
payment = client.create_payment(payer, client.issue_allowance(payer, 1000), 0, seller, 1)
time.sleep(5)
cluster.kill_servers(
    *[f"node-{node_id}" for node_id in cluster.read_config()["topology"]["shards"][0]["replicas"]]
)
stop_servers(cluster, "gateway-0")
cluster.start_servers("gateway-0")
outcome, _ = poll_verdict(client, payment, 60)
violations = [] if outcome == "settled" else [f"a payment on shard 1 is {outcome}"]
time.sleep(20)
responses = {
    "GET /v1/keys": client.call_api(0, "GET", "/v1/keys"),
    "a load on shard 1": client.call_api(
        0, "POST", f"/v1/wallets/{payer.wallet_id}/allowances", {"ceiling": 10}, payer, 2
    ),
}
report_violations(
    violations
    + [
        f"{name} gets {status}: {response.get('detail')}"
        for name, (status, response) in responses.items()
        if status != 200
    ]
)

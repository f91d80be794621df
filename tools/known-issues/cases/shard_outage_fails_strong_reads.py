"""While one shard is down, the strong balance of a wallet on another shard is
unavailable.
"""

import itertools

from support.clients import start_with_client
from support.clusters import create_cluster
from support.harness import report_violations, require_condition

cluster = create_cluster("shard-outage-fails-strong-reads", node_count=4, shard_count=2)
client = start_with_client(cluster)
wallet = client.create_wallet_on_shard("customer", 0, 1000)
first, second = (set(shard["replicas"]) for shard in cluster.read_config()["topology"]["shards"])
cluster.kill_servers(
    *(
        f"node-{node_id}"
        for node_id in next(
            pair for pair in itertools.combinations(second, 2) if len(first - set(pair)) >= 2
        )
    )
)
path = f"/v1/wallets/{wallet.wallet_id}/balance"
require_condition(
    lambda: client.call_api(0, "GET", path + "?consistency=available", None, wallet)[0] == 200,
    60,
    "the wallet's shard answers",
)
status, _ = client.call_api(0, "GET", path, None, wallet)
report_violations(
    []
    if status == 200
    else [f"the strong balance of a wallet on a healthy shard gets status {status}"]
)

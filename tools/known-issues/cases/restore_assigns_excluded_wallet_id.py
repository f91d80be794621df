"""A write is refused for a wallet id of a shard that does not exist yet, so that id is never
assigned. A restore that loses the refusal assigns it, and the wallet does not get its former id.

CONTROL=1 leaves the refused write out.
"""

import hashlib
import os

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster
from support.harness import report_violations

HASH_BITS = 38

cluster = create_cluster("excluded-id", node_count=1)
client = start_with_client(cluster)
backup_directory = cluster.directory.parent / "backup"
cluster.run_command("backup", "create", backup_directory, check=True)
references = [f"seller-{index}" for index in range(8)]
for reference in [] if IS_CONTROL else references:
    digest = hashlib.sha256(reference.encode()).digest()
    future_id = f"0001{int.from_bytes(digest[8:16], 'big') % (1 << HASH_BITS):012x}"
    deposit = {"wallet": future_id, "amount": 1, "external_reference": "early"}
    status, response = client.call_api(0, "POST", "/v1/bank/deposits", deposit)
    if status != 404:
        raise RuntimeError(f"expected status 404 for wallet {future_id}, got {status}: {response}")
cluster.run_command("topology", "add-shards", "--total", 2, check=True)
sellers = [client.register_wallet(reference) for reference in references]

client = TicketClient(restore_cluster(cluster, backup_directory), os.devnull)
repeated = [client.register_wallet(seller.reference, key=seller.key) for seller in sellers]
report_violations(
    [
        f"{old.reference} was {old.wallet_id} and is {new.wallet_id}"
        for old, new in zip(sellers, repeated, strict=True)
        if old.wallet_id != new.wallet_id
    ]
)

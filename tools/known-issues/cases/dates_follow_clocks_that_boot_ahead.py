"""After the nodes boot with clocks one hour ahead, a payment is dated an hour in the future.
CONTROL=1 boots them with correct clocks.
"""

import time

from support.clients import start_scenario
from support.clusters import FaultCluster, assign_boot_id, delete_recovery_records
from support.harness import IS_CONTROL, report_violations

cluster, client, create_payments = start_scenario(
    "dates_follow_clocks_that_boot_ahead", 1, FaultCluster
)
payment = create_payments()[0]
cluster.kill_servers(*cluster.nodes)
for node in cluster.nodes:
    delete_recovery_records(cluster, node)
    assign_boot_id(cluster, node)
    cluster.set_fault(node, clock_offset_seconds=0 if IS_CONTROL else 3600)
cluster.start_cluster()
client.settle_payments(0, [payment])
entries = client.require_success(0, "GET", f"/v1/bank/wallets/{payment.payer.wallet_id}/statement")[
    "entries"
]
entries += client.require_success(
    0, "GET", f"/v1/bank/wallets/{payment.payee.wallet_id}/statement"
)["entries"]
lead_seconds = max(entry["time_millis"] for entry in entries) / 1000 - time.time()
report_violations(
    [f"a payment is dated {lead_seconds:.0f} s in the future"] if lead_seconds > 60 else []
)

"""After a 60 s outage of all nodes and gateways with a reboot, a packet first uploaded 20 s
after its deadline settles.

CONTROL=1 runs `offpay confirm-time` after the outage.
"""

import datetime
import time

from support.fault_harness import FaultCluster
from support.harness import poll_verdict, report_violations
from support.history_support import (
    IS_CONTROL,
    assign_boot_id,
    delete_recovery_records,
    start_scenario,
)

cluster, client, create_payments = start_scenario(
    "expiry_lags_after_power_failure", 1, FaultCluster
)
cluster.kill_servers(*cluster.nodes, *cluster.gateways)
for node in cluster.nodes:
    delete_recovery_records(cluster, node)
    assign_boot_id(cluster, node)
time.sleep(60)
cluster.start_cluster()
client.close_connections()
if IS_CONTROL:
    cluster.run_command(
        "confirm-time",
        datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ"),
        check=True,
    )
payment = create_payments(lifetime_millis=2000, grace_millis=0)[0]
time.sleep(payment.allowance["upload_deadline_millis"] / 1000 + 20 - time.time())
outcome, _ = poll_verdict(client, payment, 10)
report_violations(
    []
    if outcome == "expired"
    else [f"expected expired for a first upload 20 s after upload_deadline, got {outcome}"]
)

"""A payment that is first uploaded after its upload deadline, during an outage of its shard,
settles if its gateway restarts before the shard returns.

CONTROL=1 leaves the restart out.
"""

import time

from support.fault_harness import FaultCluster
from support.harness import poll_verdict, report_violations, wait_until
from support.history_support import IS_CONTROL, start_scenario

cluster, client, create_payments = start_scenario(
    "late_payment_settles_after_gateway_restart", 1, FaultCluster
)
payment = create_payments(lifetime_millis=5000, grace_millis=0)[0]
cluster.kill_servers("node-1", "node-2")
time.sleep(payment.allowance["upload_deadline_millis"] / 1000 + 5 - time.time())
outcome = client.upload_payments(0, [payment])[0]
if outcome != "pending":
    raise RuntimeError(f"expected pending for the first upload, got {outcome}")
if not IS_CONTROL:
    cluster.kill_servers("gateway-0")
cluster.start_cluster()
wait_until(lambda: not list(cluster.directory.glob("gateway-0/data/spool/*.spool")), 30)
outcome, _ = poll_verdict(client, payment, 30)
report_violations(
    []
    if outcome == "expired"
    else [f"expected expired for a first upload 5 s after upload_deadline, got {outcome}"]
)

"""A payment that is first uploaded after its upload deadline, during an outage of its shard,
settles if its gateway has reached no node since its start.

CONTROL=1 leaves the restart out.
"""

import time

from support.fault_harness import FaultCluster
from support.harness import poll_verdict, report_violations, wait_until
from support.history_support import IS_CONTROL, start_scenario

cluster, client, create_payments = start_scenario(
    "late_payment_settles_at_undated_gateway", 1, FaultCluster
)
payment = create_payments(lifetime_millis=5000, grace_millis=0)[0]
cluster.kill_servers(*cluster.nodes)
if not IS_CONTROL:
    cluster.kill_servers("gateway-0")
    cluster.start_servers("gateway-0")
time.sleep(max(0, payment.allowance["upload_deadline_millis"] / 1000 + 5 - time.time()))
if not wait_until(lambda: client.upload_payments(0, [payment]) == ["retry"], 60):
    raise RuntimeError("the payment was not answered retry within 60 s")
time.sleep(6)
cluster.start_cluster()
wait_until(lambda: not list(cluster.directory.glob("gateway-0/data/spool/*.spool")), 30)
outcome, _ = poll_verdict(client, payment, 30)
report_violations(
    []
    if outcome == "expired"
    else [f"expected expired for a first upload at least 5 s after upload_deadline, got {outcome}"]
)

"""A `pending` payment expires if its gateway restarts from an earlier image of its disk while the
node with its second copy is down.

CONTROL=1 empties the disk instead, which the gateway notices.
"""

import shutil
import time

from support.fault_harness import FaultCluster
from support.harness import poll_verdict, report_violations
from support.history_support import IS_CONTROL, start_scenario

cluster, client, create_payments = start_scenario("old_gateway_disk", 1, FaultCluster)
payment = create_payments(lifetime_millis=14_000, grace_millis=0)[0]
cluster.kill_servers("node-0", "node-1")
outcome = client.upload_payments(0, [payment])[0]
margin_seconds = payment.allowance["upload_deadline_millis"] / 1000 - time.time()
if outcome != "pending" or margin_seconds < 2:
    raise RuntimeError(f"expected a timely pending, got {outcome} with {margin_seconds:.1f} s left")
cluster.kill_servers("node-2", "gateway-0")
for path in cluster.directory.glob("gateway-0/data/spool/*.spool"):
    path.unlink()
if IS_CONTROL:
    shutil.rmtree(cluster.directory / "gateway-0/data")
cluster.start_servers("node-0", "node-1", "gateway-0")
time.sleep(40)
cluster.start_cluster()
outcome, _ = poll_verdict(client, payment, 30, gateway=1)
report_violations([] if outcome == "settled" else [f"expected settled, got {outcome}"])

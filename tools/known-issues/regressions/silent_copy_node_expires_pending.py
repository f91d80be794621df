"""A `pending` payment must not expire after a disk loss, if its copy's node returns within
the margin.
"""

import shutil
import time

from support.clients import poll_verdict, start_scenario
from support.clusters import FaultCluster
from support.harness import log_message, report_violations, wait_until

cluster, client, create_payments = start_scenario("silent_copy", 1, FaultCluster)
client.update_policy(expiry_margin_millis=120_000)
payment = create_payments(lifetime_millis=12000, grace_millis=0)[0]
cluster.kill_servers("node-1", "node-2")
outcome = client.upload_payments(1, [payment])[0]
if outcome != "pending" or time.time() * 1000 > payment.allowance["upload_deadline_millis"]:
    raise RuntimeError(outcome)
cluster.kill_servers("gateway-1", "node-0")
shutil.rmtree(cluster.directory / "gateway-1/data")
cluster.start_servers("node-1", "node-2", "gateway-1")
time.sleep(70)
log_message(cluster.run_command("status").stdout)
cluster.start_servers("node-0")
wait_until(lambda: not list(cluster.directory.glob("node-*/data/packet-copies/*")), 60)
outcome, _ = poll_verdict(client, payment, 20)
report_violations([] if outcome == "settled" else [f"expected settled, got {outcome}"])

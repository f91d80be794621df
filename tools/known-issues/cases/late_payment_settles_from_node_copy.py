"""While a gateway is down, a packet first uploaded after its
upload deadline is withheld, and then settles.

TRIGGER=leader kills the shard's leader while the phone retries. TRIGGER=gateway restarts the
running gateway with SIGTERM. TRIGGER=outage (default) pauses two nodes for one upload.
CONTROL=1 leaves the trigger out.
"""

import os
import signal
import time

from support.fault_harness import FaultCluster
from support.harness import OUTCOMES, log_message, poll_verdict, report_violations, wait_until
from support.history_support import IS_CONTROL, start_scenario

trigger = "none" if IS_CONTROL else os.environ.get("TRIGGER", "outage")
cluster, client, create_payments = start_scenario(
    "late_payment_settles_from_node_copy", 1, FaultCluster
)
payment = create_payments(lifetime_millis=5000, grace_millis=0)[0]
deadline = payment.allowance["upload_deadline_millis"] / 1000
cluster.kill_servers("gateway-1")
time.sleep(deadline + 8 - time.time())
outcome = client.upload_payments(0, [payment])[0]
if outcome != "status-429":
    raise RuntimeError(f"expected status-429 for the first upload, got {outcome}")
leader = next(
    node
    for node in cluster.nodes
    if cluster.read_metrics(node).get('offpay_shard_leader{shard="0"}')
)
if trigger == "leader":
    cluster.kill_servers(leader)
elif trigger == "gateway":
    cluster.send_signal("gateway-0", signal.SIGTERM)
    cluster.processes.pop("gateway-0").wait()
    cluster.start_servers("gateway-0")
elif trigger == "outage":
    followers = [node for node in cluster.nodes if node != leader]
    for node in followers:
        cluster.send_signal(node, signal.SIGSTOP)
    time.sleep(2)
    log_message("during the outage:", client.upload_payments(0, [payment]))
    for node in followers:
        cluster.send_signal(node, signal.SIGCONT)
    time.sleep(12)
wait_until(lambda: client.upload_payments(0, [payment])[0] in OUTCOMES.values(), 15)
cluster.start_cluster()
outcome, _ = poll_verdict(client, payment, 20)
log_message(
    f"trigger={trigger}, outcome={outcome}, settled_count={client.count_settled([payment])}"
)
report_violations(
    []
    if outcome == "expired"
    else [f"expected expired for a first upload 8 s after upload_deadline, got {outcome}"]
)

"""A late packet must not settle after an idle gateway and a leader have crashed together."""

import time

from support.fault_harness import FaultCluster
from support.harness import log_message, poll_verdict, report_violations, wait_until
from support.history_support import IS_CONTROL, start_scenario
from support.regression_support import count_settled

cluster, client, create_payments = start_scenario(
    "late_payment_settles_after_gateway_stop", 1, FaultCluster
)
payment = create_payments(lifetime_millis=5000, grace_millis=0)[0]
cluster.kill_servers("node-0", *([] if IS_CONTROL else ["gateway-1"]))
cluster.start_servers("node-0")
time.sleep(payment.allowance["upload_deadline_millis"] / 1000 + 100 - time.time())
escrow = client.read_funds(payment.payer)["escrow"]
outcome, _ = poll_verdict(client, payment, 20)
log_message(f"escrow={escrow}, outcome={outcome}")
# The stopped gateway may have a timely copy, so the answer must be `retry`.
violations = (
    []
    if outcome == ("expired" if IS_CONTROL else "retry")
    else [f"a first upload 100 s after upload_deadline got {outcome}"]
)
cluster.start_cluster()
outcome, _ = poll_verdict(client, payment, 20)
if outcome != "expired":
    violations.append(f"expected expired after the gateway's return, got {outcome}")
if not wait_until(lambda: client.read_funds(payment.payer)["escrow"] == 0, 10) or count_settled(
    client, [payment], 0
):
    violations.append("the escrow was not returned")
report_violations(violations)

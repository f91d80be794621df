"""After an idle gateway and a leader have crashed together, a packet that is first uploaded after
its margin gets `expired` at once, and its escrow returns while that gateway is still down.
"""

import time

from support.clients import start_scenario
from support.clusters import FaultCluster
from support.harness import report_violations
from support.procedures import count_settled

MARGIN_SECONDS, MAX_LAG_SECONDS = 5, 15
cluster, client, create_payments = start_scenario(
    "late_payment_settles_after_gateway_stop", 1, FaultCluster
)
client.update_policy(expiry_margin_millis=MARGIN_SECONDS * 1000)
payment = create_payments(lifetime_millis=5000, grace_millis=0)[0]
cluster.kill_servers("node-0", "gateway-1")
cluster.start_servers("node-0")
deadline = payment.allowance["upload_deadline_millis"] / 1000
time.sleep(max(0, deadline + MARGIN_SECONDS + MAX_LAG_SECONDS - time.time()))
violations = []
if (outcomes := client.upload_payments(0, [payment])) != ["expired"]:
    violations.append(f"a first upload after the margin got {outcomes}")
if client.fetch_funds(payment.payer)["escrow"] or count_settled(client, [payment], 0):
    violations.append("the escrow was not returned")
report_violations(violations)

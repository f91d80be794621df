"""After a 20 s outage of all servers with a reboot, the lag of expiry closes without an operator:
a packet that is first uploaded 5 s after its margin then expires.
"""

import json
import time

from support.clients import poll_verdict, start_scenario
from support.clusters import FaultCluster, assign_boot_id, delete_recovery_records
from support.harness import log_message, report_violations, wait_until

MARGIN_SECONDS = 2
cluster, client, create_payments = start_scenario(
    "expiry_lags_after_power_failure", 1, FaultCluster
)
client.update_policy(expiry_margin_millis=MARGIN_SECONDS * 1000)
cluster.kill_servers(*cluster.nodes, *cluster.gateways)
for node in cluster.nodes:
    delete_recovery_records(cluster, node)
    assign_boot_id(cluster, node)
time.sleep(20)
cluster.start_cluster()
client.close_connections()


def read_lag_seconds() -> float:
    output = cluster.run_command("expiry", "show", "--json", check=True).stdout
    return float(json.loads(output)["shards"][0]["state"]["lag_millis"]) / 1000


lag_seconds = read_lag_seconds()
log_message(f"lag_seconds={lag_seconds}")
violations = [] if lag_seconds >= 15 else [f"the outage left a lag of only {lag_seconds} s"]
if not wait_until(lambda: read_lag_seconds() < 1, 11 * lag_seconds, 10):
    violations.append(f"a lag of {lag_seconds} s did not close within 11 times that")
payment = create_payments(lifetime_millis=2000, grace_millis=0)[0]
time.sleep(payment.allowance["upload_deadline_millis"] / 1000 + MARGIN_SECONDS + 5 - time.time())
outcome, _ = poll_verdict(client, payment, 10)
if outcome != "expired":
    violations.append(f"expected expired for a first upload 5 s after the margin, got {outcome}")
report_violations(violations)

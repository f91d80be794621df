"""With node-2 down, a power loss of node-1 with an intact disk stops the shard
although two of three replicas are reachable.

The reboot is a SIGKILL, the deletion of the node's recovery records, and a start. CONTROL=1
keeps the records.
"""

from support.clients import poll_verdict, start_scenario
from support.clusters import delete_recovery_records, run_logged
from support.harness import IS_CONTROL, log_message, report_violations, require_condition

cluster, client, create_payments = start_scenario("power_loss_with_member_down", 2)
first_payment, second_payment = create_payments()
cluster.kill_servers("node-2")
client.settle_payments(0, [first_payment])
cluster.kill_servers("node-1")
if not IS_CONTROL:
    delete_recovery_records(cluster, "node-1")
cluster.start_servers("node-1")
require_condition(lambda: cluster.read_metrics("node-1"), 60, "node-1 serves its metrics")
outcome, elapsed_seconds = poll_verdict(client, second_payment, 30)
log_message(f"outcome={outcome} after {elapsed_seconds} s")
run_logged(cluster, "status")
report_violations(
    []
    if outcome == "settled"
    else [f"expected settled within 30 s, got {outcome} after {elapsed_seconds} s"]
)

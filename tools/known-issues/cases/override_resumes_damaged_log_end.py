"""`override-recovery` counts a member whose log was truncated at a damaged record as intact,
and resumes a shard that has lost receipts.

node-2 is stopped during ten payments. Then node-0 is lost, and node-1 reboots with zeros at the
end of its log, which look like a torn write. No disk is an old copy. CONTROL=1 leaves the log
intact.
"""

import re
import time

from support.backup_support import (
    IS_CONTROL,
    delete_recovery_records,
    get_balance,
    start_new_cluster,
)
from support.fault_harness import run_logged
from support.harness import (
    create_run_directory,
    log_message,
    poll_verdict,
    report_violations,
    wait_until,
)

directory = create_run_directory("override_resumes_damaged_log_end")
cluster, client = start_new_cluster(directory, shard_count=1)
payer, seller, other_seller = (
    client.register_wallet("payer", 1000),
    client.register_wallet("seller"),
    client.register_wallet("other"),
)
allowance = client.issue_allowance(payer, 1000)
time.sleep(1)
cluster.kill_servers("node-2")
payments = [
    client.create_ticket_payment(payer, allowance, offset, seller, 100) for offset in range(10)
]
for payment in payments:
    client.settle_payments(0, [payment])
cluster.kill_servers("node-0", "node-1")
delete_recovery_records(cluster, "node-1")
if not IS_CONTROL:
    path = sorted((cluster.get_shard_directory("node-1", 0) / "raft/current/log").glob("*.log"))[-1]
    content = path.read_bytes()
    path.write_bytes(
        content[: content.index(payments[-1].signed_payment[156:172])].ljust(len(content), b"\0")
    )
cluster.start_servers("node-1", "node-2")
if not wait_until(
    lambda: "waits for an answer from nodes [0]" in cluster.run_command("status").stdout, 90
):
    raise RuntimeError("node-1 never waited for node-0 alone")
log_message(cluster.run_command("status").stdout)
log_message(
    [
        line[:300]
        for line in (cluster.directory / "node-1.log").read_text().splitlines()
        if re.search("trunc|damag|corrupt|torn", line, re.I)
    ]
)
run_logged(cluster, "override-recovery", "node-1")
if run_logged(
    cluster, "override-recovery", "node-1", "--accept-data-loss", check=IS_CONTROL
).returncode:
    report_violations([])
balance = get_balance(client, seller)
outcome = poll_verdict(
    client, client.create_ticket_payment(payer, allowance, 0, other_seller, 1000), 30
)[0]
run_logged(cluster, "status")
violations = (
    [] if balance == 1000 else [f"the seller has 10 receipts of 100, but balance={balance}"]
)
report_violations(
    violations
    + (
        ["an allowance of 1000 has receipts for 2000, two of them for one serial"]
        if outcome == "settled"
        else []
    )
)

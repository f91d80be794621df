"""A gateway that refuses the metrics token must not block the runbook for a stolen one."""

import os
import re
import time

from support.clients import start_with_client
from support.clusters import create_cluster, run_logged
from support.harness import IS_CONTROL, log_message, report_violations, require_condition

cluster = create_cluster("stolen_gateway_blocks_runbook", gateway_count=2)
client = start_with_client(cluster)
customer = client.create_wallet("customer", 100_000)
if not IS_CONTROL:
    path = cluster.directory / "gateway-1/monitoring-access.json"
    path.write_text(re.sub(r"[0-9a-f]{64}", lambda _: os.urandom(32).hex(), path.read_text()))
    require_condition(
        lambda: not cluster.read_metrics("gateway-1"), 20, "gateway-1 refuses the metrics token"
    )
violations = [
    f"'offpay {' '.join(step)}' fails"
    for step in (
        ["topology", "remove", "gateway-1", "--discard-spool"],
        ["keys", "rotate", "signing", "sealing", "address", "enrolment"],
        ["keys", "revoke", "signing", "1"],
    )
    if run_logged(cluster, *step).returncode
]
time.sleep(6)
status, response = client.call_api(
    1,
    "POST",
    "/v1/bank/deposits",
    {"wallet": customer.wallet_id, "amount": 500, "external_reference": "after-runbook"},
)
log_message("deposit at gateway-1:", status, response)
if status == 200:
    violations.append("the nodes accept a deposit from gateway-1 after the runbook")
if violations:
    run_logged(cluster, "tls", "revoke", "gateway-1", check=True)
    if run_logged(cluster, "keys", "rotate", "signing").returncode:
        violations.append("the stolen signing key stays active even after 'tls revoke gateway-1'")
    run_logged(cluster, "keys", "list")
report_violations(violations)

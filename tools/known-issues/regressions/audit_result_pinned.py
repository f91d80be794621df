"""An audit result with a future time_millis must not hide the later audits of its scope."""

import re
import ssl
import time

from support.clients import ScriptClient, start_with_client
from support.clusters import create_cluster, run_logged
from support.harness import IS_CONTROL, get_time_millis, report_violations, wait_until

cluster = create_cluster("audit_result_pinned", shard_count=3)
client = start_with_client(cluster)
client.create_wallet("customer", 1000)
output = cluster.run_command("tls", "issue", "audit-1", "--role", "auditor", check=True).stdout
auditor_directory = cluster.directory.parent / re.search("certificates to (.+)", output).group(1)
auditor = ScriptClient(cluster)
auditor.contexts[1] = ssl.create_default_context(cafile=cluster.directory / "operator/tls-ca.pem")
auditor.contexts[1].load_cert_chain(next(auditor_directory.glob("**/tls-identity.pem")))
assert auditor.call_api(0, "POST", "/v1/bank/wallets", {"external_reference": "refused"})[0] == 403

# Microseconds instead of milliseconds.
time_millis = get_time_millis() * (1 if IS_CONTROL else 1000)
(auditor.require_success if IS_CONTROL else auditor.call_api)(
    0,
    "POST",
    "/v1/bank/audits",
    {
        "scope": "full",
        "violation_count": 0,
        "epoch": 1,
        "time_millis": time_millis,
        "wallet_count": 1,
        "balance_total": 1000,
        "escrow_total": 0,
        "deposit_total": 1000,
        "withdrawal_total": 0,
    },
)

# An unreachable replica fails a full audit.
cluster.kill_servers("node-2")
time.sleep(5)
result = run_logged(cluster, "audit", "--full")
if result.returncode != 1 or "could not be compared" not in result.stdout:
    raise RuntimeError("expected audit --full to report the unreachable replicas")


def read_violation_count() -> float:
    return next(
        value
        for name, value in cluster.read_metrics("gateway-0").items()
        if name.startswith("offpay_audit_violations") and "full" in name
    )


is_recorded = wait_until(lambda: read_violation_count() > 0, 15)
report_violations(
    [] if is_recorded else ['audit --full failed, but offpay_audit_violations{scope="full"} is 0']
)

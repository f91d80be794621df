"""After the loss of a topology version, no revoked operator may keep access."""

import ssl
import time
from pathlib import Path

from support.clients import ScriptClient, start_with_client
from support.clusters import create_cluster, restore_cluster, run_logged
from support.harness import log_message, report_violations
from support.procedures import export_backup, make_export_only, wait_for_status, wipe_nodes

cluster = create_cluster("revocation_ignored_after_override")
directory, client = cluster.directory.parent, start_with_client(cluster)
customer = client.create_wallet("customer", 100_000)
for name in ("alice", "bob"):
    cluster.run_command("tls", "issue", name, "--role", "operator", check=True)
cluster.kill_servers("node-2")
cluster.run_command("tls", "revoke", "alice", check=True)
time.sleep(4)
cluster.kill_servers("node-0", "node-1")
wipe_nodes(cluster, "node-0", "node-1")
cluster.start_servers("node-1", "node-2")
wait_for_status(cluster, "waits for an answer from nodes [0]")
make_export_only(cluster, "node-1")
violations = []
if run_logged(cluster, "tls", "revoke", "bob").returncode == 0:
    violations.append("'tls revoke' exits with 0 on an export-only shard")
export_backup(cluster, directory / "backup")
old_directory = cluster.directory
cluster = restore_cluster(cluster, directory / "backup")
client = ScriptClient(cluster)


def try_withdrawal(credentials: Path, reference: str) -> bool:
    client.close_connections()
    client.contexts[1] = ssl.create_default_context(
        cafile=cluster.directory / "operator/tls-ca.pem"
    )
    client.contexts[1].load_cert_chain(credentials / "tls-identity.pem")
    status, _ = client.call_api(
        0,
        "POST",
        "/v1/bank/withdrawals",
        {"wallet": customer.wallet_id, "amount": 1_000, "external_reference": reference},
    )
    log_message(f"withdrawal {reference}: status {status}")
    return status == 200


cluster.run_command("tls", "issue", "carol", "--role", "operator", check=True)
if not try_withdrawal(cluster.directory / "carol", "before-revocation"):
    raise RuntimeError("a valid operator cannot withdraw")
run_logged(cluster, "tls", "revoke", "carol", check=True)
time.sleep(10)
for credentials in (old_directory / "alice", old_directory / "bob", cluster.directory / "carol"):
    if try_withdrawal(credentials, credentials.name):
        violations.append(f"the revoked operator {credentials.name} withdrew 1000")
report_violations(violations)

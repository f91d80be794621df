"""With an offline/ from before `tls renew`, `tls revoke gateway-1` exits with 0, and the
gateway keeps its access and receives rotated keys.

CONTROL=1 uses the current offline/.
"""

import shutil
import time

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import run_logged
from support.harness import report_violations
from support.operations_support import stop_servers

cluster = create_cluster("revoked_gateway_keeps_renewed_certificate", node_count=1, gateway_count=2)
offline_directory, stored_directory = (
    cluster.directory / "offline",
    cluster.directory.parent / "stored-offline",
)
client = start_with_client(cluster)
customer = client.register_wallet("customer")
shutil.copytree(offline_directory, stored_directory)
run_logged(cluster, "tls", "renew", "gateway-1", check=True)
stop_servers(cluster, "gateway-1")
cluster.start_cluster()
if not IS_CONTROL:
    shutil.rmtree(offline_directory)
    shutil.copytree(stored_directory, offline_directory)
if run_logged(cluster, "tls", "revoke", "gateway-1").returncode:
    assert not IS_CONTROL, "tls revoke failed"
    report_violations([])
time.sleep(6)
run_logged(cluster, "keys", "rotate", "signing")
violations = []
if (
    client.call_api(
        1,
        "POST",
        "/v1/bank/deposits",
        {"wallet": customer.wallet_id, "amount": 500, "external_reference": "after-revocation"},
    )[0]
    == 200
):
    violations.append(
        "the nodes accept a deposit from gateway-1 after 'tls revoke gateway-1' exited with 0"
    )
if version := cluster.read_metrics("gateway-1").get("offpay_gateway_key_ring_version"):
    violations.append(f"gateway-1 has key ring version {version}, with the new signing key")
report_violations(violations)

"""After a restore that has lost two policy versions, repeating the latest one silently overrides a
limit that the operator has set on the restored cluster.

CONTROL=1 loses one version only."""

import os

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster, run_logged
from support.harness import log_message, report_violations

cluster = create_cluster("repeated_policy_overrides_newer", node_count=1)
backup_directory = cluster.directory.parent / "backup"
client = start_with_client(cluster)
cluster.run_command("backup", "create", backup_directory, check=True)
for max_ceiling in [900_000] if IS_CONTROL else [900_000, 800_000]:
    request = client.require_success(0, "GET", "/v1/bank/policy")
    request["policy"]["allowance_limits"]["max_ceiling"] = max_ceiling
    client.require_success(0, "PUT", "/v1/bank/policy", request)
cluster = restore_cluster(cluster, backup_directory)
client = TicketClient(cluster, os.devnull)
run_logged(cluster, "bank", "policy", "--max-escrow", 50, check=True)
status, response = client.call_api(0, "PUT", "/v1/bank/policy", request)
log_message("the repeated request got", status, response.get("code", ""))
limits = client.require_success(0, "GET", "/v1/bank/policy")["policy"]["allowance_limits"]
max_escrow = limits.get("max_escrow")
report_violations([f"max_escrow={max_escrow}, expected 5000"] * (max_escrow != 5000))

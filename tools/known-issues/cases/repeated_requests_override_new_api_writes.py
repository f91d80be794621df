"""After a restore, repeated lost requests undo a new lockout and a new policy that the bank has
sent by API with the versions that it read.

CONTROL=1 repeats the lost requests first.
"""

import os

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster
from support.harness import encode_public_key, generate_key, report_violations

POLICY_PATH = "/v1/bank/policy"

cluster = create_cluster("repeated_requests", node_count=1)
backup_directory = cluster.directory.parent / "backup"
client = start_with_client(cluster)
wallet = client.register_wallet("customer", 10_000)
cluster.run_command("backup", "create", backup_directory, check=True)
key_path = f"/v1/bank/wallets/{wallet.wallet_id}/key-replacements"
wallet.key = generate_key()
public_key = encode_public_key(wallet.key).hex()
lost_requests = [
    ("POST", key_path, {"expected_key_version": 0}),
    ("POST", key_path, {"expected_key_version": 1, "public_key": public_key}),
]
for request in lost_requests:
    client.require_success(0, *request)
for max_ceiling in (900_000, 800_000):
    policy = client.require_success(0, "GET", POLICY_PATH)
    policy["policy"]["allowance_limits"]["max_ceiling"] = max_ceiling
    client.require_success(0, "PUT", POLICY_PATH, policy)
lost_requests.append(("PUT", POLICY_PATH, policy))

client = TicketClient(restore_cluster(cluster, backup_directory), os.devnull)
for request in lost_requests if IS_CONTROL else []:
    client.require_success(0, *request)
lockout = {"expected_key_version": 2 if IS_CONTROL else 0, "external_reference": "stolen"}
client.require_success(0, "POST", key_path, lockout)
policy = client.require_success(0, "GET", POLICY_PATH)
policy["policy"]["allowance_limits"]["max_escrow"] = 5_000
client.require_success(0, "PUT", POLICY_PATH, policy)
for request in lost_requests:
    client.call_api(0, *request)

violations = []
path = f"/v1/wallets/{wallet.wallet_id}/allowances"
if client.call_api(0, "POST", path, {"ceiling": 100}, wallet, 1)[0] == 200:
    violations.append("the locked-out key has loaded an allowance")
limits = client.require_success(0, "GET", POLICY_PATH)["policy"]["allowance_limits"]
if limits.get("max_escrow") != 5_000:
    violations.append(f"max_escrow is {limits.get('max_escrow')}, expected 5000")
report_violations(violations)

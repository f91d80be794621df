"""The refusal of a key removal for a future version is not stored, so a delayed
copy is applied.
"""

from support.command_support import create_cluster, start_with_client
from support.harness import encode_public_key, generate_key, report_violations

cluster = create_cluster("refused-key-removal", node_count=1)
client = start_with_client(cluster)
path = f"/v1/bank/wallets/{client.register_wallet('customer').wallet_id}/key-replacements"
removal = {"expected_key_version": 1}
if not 400 <= client.call_api(0, "POST", path, removal)[0] < 500:
    raise RuntimeError("the removal of a future key version was not refused")
client.require_success(
    0,
    "POST",
    path,
    {"expected_key_version": 0, "public_key": encode_public_key(generate_key()).hex()},
)
status, _ = client.call_api(0, "POST", path, removal)
report_violations(["a copy of the refused removal was applied"] if status == 200 else [])

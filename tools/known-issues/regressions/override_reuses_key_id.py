"""After the loss of a key rotation, the documented procedure must reuse no key id."""

from protocol import seal_with_ticket
from support.clients import ScriptClient, get_outcome, poll_verdict, start_with_client
from support.clusters import create_cluster, restore_cluster, run_logged
from support.harness import IS_CONTROL, report_violations
from support.procedures import export_backup, make_export_only, wait_for_status, wipe_nodes

cluster = create_cluster("override_reuses_key_id")
directory, client = cluster.directory.parent, start_with_client(cluster)
payer, seller = client.create_wallet("payer", 100_000), client.create_wallet("seller")
if not IS_CONTROL:
    cluster.kill_servers("node-2")
cluster.run_command("keys", "rotate", "signing", "sealing", check=True)
cluster.kill_servers("node-0", "node-1")
wipe_nodes(cluster, "node-0", "node-1")
cluster.start_servers("node-1", *([] if IS_CONTROL else ["node-2"]))
wait_for_status(cluster, "waits for an answer from nodes [0]")


violations = []
client.refresh_keys()
former_keys = client.keys.public_keys
make_export_only(cluster, "node-1")
export_backup(cluster, directory / "backup")
cluster = restore_cluster(cluster, directory / "backup")
client = ScriptClient(cluster)
former_keys = client.keys.public_keys | former_keys
allowance = client.load_allowance(payer, 10_000)
settled_payment, payment = (
    client.create_ticket_payment(payer, allowance, offset, seller, 100) for offset in range(2)
)
client.settle_payments(0, [settled_payment])
receipt = client.post_packets(0, [settled_payment.packet])[0]
assert get_outcome(receipt) == "settled", receipt
for purposes in (["signing", "sealing"], ["enrolment"]):
    if run_logged(cluster, "keys", "rotate", *purposes).returncode:
        violations.append("'keys rotate' fails")
current_keys = ScriptClient(cluster).keys.public_keys
violations += [
    f"(purpose, key_id) {name} has changed"
    for name, key in former_keys.items()
    if current_keys.get(name) != key
]
if (outcome := poll_verdict(client, payment, 30)[0]) != "settled":
    violations.append(f"a valid payment got '{outcome}'")
copy_result = client.post_packets(
    0, [seal_with_ticket(allowance["ticket_book"], 0, settled_payment.signed_payment)]
)[0]
if copy_result != receipt:
    violations.append(f"a copy got '{get_outcome(copy_result)}' instead of its receipt")
report_violations(violations)

"""Unless the operator copies the old spools, a restore discards the payments that were answered
with `pending`.

CONTROL=1 adds the manual step: it copies the old gateway's spool to the new gateway's data
directory.
"""

import shutil

from support.clients import get_balance, start_with_client
from support.clusters import FaultCluster, create_cluster, log_problems, run_logged
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    report_violations,
    require_condition,
    wait_until,
)

old = create_cluster("restore_drops_spooled_payments", node_count=3)
directory, client = old.directory.parent, start_with_client(old)
payer, seller = client.create_wallet("payer", 100_000), client.create_wallet("seller")
allowance = client.load_allowance(payer, 10_000)
payments = [client.create_payment(payer, allowance, offset, seller, 100) for offset in range(20)]
old.run_command("backup", "create", directory / "backup", check=True)
old.kill_servers("node-0", "node-1")  # `pending` needs one node for its second copy.
require_condition(
    lambda: set(client.upload_payments(0, payments)) == {"pending"}, 20, "the uploads are spooled"
)
old.stop_servers("gateway-0")
old.kill_servers("node-2")

new = FaultCluster(
    OFFPAY,
    directory / "new",
    BASE_PORT + 40,
    1,
    1,
    restore_arguments=[directory / "backup", "--offline-keys", old.directory / "offline"],
)
if IS_CONTROL:
    shutil.copytree(old.directory / "gateway-0/data/spool", new.directory / "gateway-0/data/spool")
client = start_with_client(new)
violations = []
if not wait_until(lambda: get_balance(client, seller) == 2_000, 35):
    violations.append(
        f"the seller has {get_balance(client, seller)} of 2000 after 35 s; status exits with "
        f"{log_problems(new)}, "
        f"audit --full with {new.run_command('audit', '--full').returncode}"
    )
    run_logged(new, "bank", "claims", "list")
report_violations(violations)

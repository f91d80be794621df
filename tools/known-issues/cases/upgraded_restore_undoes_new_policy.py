"""A cluster that 0.6.0 restored is upgraded in its recovery period, at a policy version above 100.
Repeated lost updates must not undo a new one. OLD_OFFPAY names that release's bin/offpay.

CONTROL=1 restores with the current release.
"""

import os
import time

from support.clients import ScriptClient
from support.clusters import FaultCluster
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    create_run_directory,
    log_message,
    report_violations,
)

OLD_OFFPAY = os.environ["OLD_OFFPAY"]
POLICY_PATH = "/v1/bank/policy"
directory = create_run_directory("upgraded_restore_undoes_new_policy")
cluster = FaultCluster(OLD_OFFPAY, directory / "old", BASE_PORT, 1, 1, 1)
cluster.start_cluster()
client = ScriptClient(cluster)
client.create_wallet("alice", 10_000)


def update_policy(max_escrow: int) -> object:
    update = client.require_success(0, "GET", POLICY_PATH)
    update["policy"]["allowance_limits"]["max_escrow"] = max_escrow
    client.require_success(0, "PUT", POLICY_PATH, update)
    return update


for index in range(101):
    update_policy(100_000 + index)
cluster.run_command("backup", "create", directory / "backup", check=True)
lost_updates = [update_policy(max_escrow) for max_escrow in (6_000, 900_000)]

cluster.close()
arguments = [directory / "backup", "--offline-keys", cluster.directory / "offline"]
cluster = FaultCluster(
    OFFPAY if IS_CONTROL else OLD_OFFPAY,
    directory / "new",
    BASE_PORT,
    1,
    1,
    restore_arguments=arguments,
)
cluster.start_cluster()
cluster.executable = OFFPAY
for name in ("node-0", "gateway-0"):
    cluster.stop_servers(name)
    cluster.start_cluster()
time.sleep(3)
client = ScriptClient(cluster)
update_policy(2_000)
log_message([client.call_api(0, "PUT", POLICY_PATH, update)[0] for update in lost_updates])
actual = client.require_success(0, "GET", POLICY_PATH)["policy"]["allowance_limits"]["max_escrow"]
report_violations([f"max_escrow is {actual}, expected 2000"] * (actual != 2_000))

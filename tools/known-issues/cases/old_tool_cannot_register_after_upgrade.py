"""A cluster that 0.6.0 restored is upgraded in its recovery period. Until the tools are upgraded
too, `bank register` of 0.6.0 must keep working. OLD_OFFPAY names that release's bin/offpay.

CONTROL=1 upgrades only the node.
"""

import os
import time

from support.clients import ScriptClient
from support.clusters import FaultCluster, run_logged
from support.harness import BASE_PORT, IS_CONTROL, OFFPAY, create_run_directory, report_violations

OLD_OFFPAY = os.environ["OLD_OFFPAY"]
directory = create_run_directory("old_tool_cannot_register_after_upgrade")
cluster = FaultCluster(OLD_OFFPAY, directory / "old", BASE_PORT, 1, 1, 1)
cluster.start_cluster()
ScriptClient(cluster).create_wallet("alice", 10_000)
cluster.run_command("backup", "create", directory / "backup", check=True)
cluster.close()
arguments = [directory / "backup", "--offline-keys", cluster.directory / "offline"]
cluster = FaultCluster(OLD_OFFPAY, directory / "new", BASE_PORT, 1, 1, restore_arguments=arguments)
cluster.start_cluster()
cluster.executable = OFFPAY


def upgrade_servers(*names: str) -> None:
    for name in names:
        cluster.stop_servers(name)
        cluster.start_cluster()
    time.sleep(2)


upgrade_servers(*["node-0"] + ["gateway-0"] * (not IS_CONTROL))
cluster.executable = OLD_OFFPAY
result = run_logged(cluster, "bank", "register", "new-customer")
report_violations(
    [f"bank register of a new customer exited with {result.returncode}"] * (result.returncode != 0)
)

"""After a restore, the follower's host gets the new cluster.json, operator/ and
monitoring-tokens/, but keeps calling the old nodes.

CONTROL=1 deletes operator/*.cache.json on that host.
"""

import subprocess

from support.command_support import BASE_PORT, IS_CONTROL, create_cluster
from support.fault_harness import OFFPAY, FaultCluster, run_logged
from support.harness import report_violations, wait_until

old = create_cluster("restored_follower_keeps_old_topology", node_count=1)
directory = old.directory.parent
host_directory = directory / "follower-host"


def deploy_follower(cluster, backup_directory):
    """Copies the files that backup.md lists to host_directory, and starts a follower there."""
    host_directory.mkdir(exist_ok=True)
    subprocess.run(
        ["cp", "-r", "cluster.json", "operator", "monitoring-tokens", host_directory],
        cwd=cluster.directory,
        check=True,
    )
    cluster_directory, cluster.directory = cluster.directory, host_directory
    cluster.start_follower(backup_directory)
    cluster.directory = cluster_directory


old.start_cluster()
old.run_command("tls", "issue", "former-employee", "--role", "auditor", check=True)
old.run_command(
    "tls", "revoke", "former-employee", check=True
)  # Any change of the topology document.
deploy_follower(old, directory / "backup")
old.wait_for_backup()
old.destroy_cluster()
new = FaultCluster(
    OFFPAY,
    directory / "new",
    BASE_PORT + 40,
    1,
    1,
    restore_arguments=[directory / "backup", "--offline-keys", old.directory / "offline"],
)
new.start_cluster()
if IS_CONTROL:
    for path in (host_directory / "operator").glob("*.cache.json"):
        path.unlink()
deploy_follower(new, directory / "new-backup")
violations = []
wait_until(lambda: new.read_backup_lag() < 30 or new.processes["follower"].poll() is not None, 45)
if new.read_backup_lag() >= 30:
    violations.append(
        f"the restored cluster has no backup; follower exit={new.processes['follower'].poll()}: "
        f"{(host_directory / 'follower.log').read_text().splitlines()[-1]}"
    )
if run_logged(new, "status", "--cluster", host_directory).returncode:
    violations.append("status on the follower's host reports the healthy restored cluster as down")
report_violations(violations)

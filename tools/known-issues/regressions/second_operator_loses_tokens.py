"""An operator with only the documented files must not invalidate the monitoring tokens."""

import copy
import http.client
import shutil

from support.clusters import create_cluster, run_logged
from support.harness import IS_CONTROL, report_violations, wait_until


def probe_readiness(port: int, token: str) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    try:
        connection.request("GET", "/ready", headers={"Authorization": "Bearer " + token})
        return connection.getresponse().status
    except OSError:
        return 0


cluster = create_cluster("second_operator_loses_tokens", node_count=1)
directory = cluster.directory.parent
cluster.start_cluster()
probe_token = (cluster.directory / "monitoring-tokens/probe").read_text().strip()

# operations.md, "To use issued credentials", and offline/ for a change of servers.
run_logged(cluster, "tls", "issue", "alice", "--role", "operator", check=True)
second = copy.copy(cluster)
second.directory = directory / "alice"
second.environment = cluster.environment | {"OFFPAY_CLUSTER": str(second.directory)}
shutil.copytree(cluster.directory / "alice", second.directory / "operator")
shutil.move(cluster.directory / "offline", second.directory / "offline")
(second.directory / "monitoring-tokens").mkdir()
for name in ["cluster.json", "monitoring-tokens/metrics"] + IS_CONTROL * [
    "monitoring-tokens/monitoring-access.json"
]:
    shutil.copy(cluster.directory / name, second.directory / name)


def run_as_instructed(*arguments: str) -> None:
    """Repeats a command that lacks the token list, after following its instruction."""
    result = run_logged(second, *arguments)
    if result.returncode:
        assert "copy the whole directory" in result.stdout, result.stdout
        shutil.copytree(
            cluster.directory / "monitoring-tokens",
            second.directory / "monitoring-tokens",
            dirs_exist_ok=True,
        )
        run_logged(second, *arguments, check=True)


violations = []
run_as_instructed("topology", "add-gateway", f"127.0.0.1:{cluster.get_gateway_port(1)}")
shutil.move(second.directory / "gateway-1", cluster.directory / "gateway-1")
cluster.start_servers("gateway-1")
port = cluster.get_gateway_port(1) + 2
if not wait_until(lambda: probe_readiness(port, probe_token) in (200, 401), 60):
    raise RuntimeError("gateway-1 did not start within 60 s")
rotation = run_logged(second, "keys", "rotate", "signing", max_length=300)
if probe_readiness(port, probe_token) == 401:
    violations.append(f"gateway-1 refuses the tokens; keys rotate exits with {rotation.returncode}")

# monitoring.md, "Rotate the tokens", step 1.
if not IS_CONTROL:
    for name in ("monitoring-access.json", "probe"):
        (second.directory / "monitoring-tokens" / name).unlink(missing_ok=True)
run_as_instructed("monitoring", "rotate-tokens")
for name in cluster.processes:
    shutil.copy(
        second.directory / "monitoring-tokens/monitoring-access.json", cluster.directory / name
    )
status_code = probe_readiness(cluster.get_gateway_port(0) + 2, probe_token)
if status_code != 200:
    violations.append(f"after step 1 of the rotation, the probe token gets status {status_code}")
report_violations(violations)

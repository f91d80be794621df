"""A gate with one packet reports that its relay is full after a contact with a depot that holds
over 10,000.

CONTROL=1 gives the depot 5,000 packets instead of 20,000.
"""

import subprocess

from support.harness import report_violations
from support.phone_support import (
    BASE_PORT,
    IS_CONTROL,
    TerminalWallet,
    build_java_command,
    start_new_cluster,
)

directory, cluster = start_new_cluster("gate_reports_full_relay_at_depot")
depot, gate, payer = (
    TerminalWallet(cluster, "depot"),
    TerminalWallet(cluster, "gate"),
    TerminalWallet(cluster, "payer", deposit=50, load=50),
)
gate.sell_to(payer, 3)
depot.read_json("relay depot", "on")
key_set = depot.call_bank("GET", "/v1/keys")["key_set"]
cluster.destroy_cluster()
subprocess.run(
    build_java_command(
        "FillDepot.java",
        depot.directory / "relay/records",
        key_set,
        5_000 if IS_CONTROL else 20_000,
    ),
    check=True,
)
listener = cluster.processes["listener"] = depot.start_command(
    "relay listen", f"127.0.0.1:{BASE_PORT + 38}"
)
listener.stderr.readline()
result = gate.run_logged("relay connect", f"127.0.0.1:{BASE_PORT + 38}")
result.check_returncode()
report_violations(
    [f"a complete contact reported: {result.stderr.strip()}"] * ("relay is full" in result.stderr)
)

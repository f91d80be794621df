"""A cold gateway takes 3,500 uploads a second while no shard has a majority for 35 s. Its payments
must settle within 30 s of the nodes' return.

It depends on the machine's speed and load, needs 4 cores and takes about 3 minutes. CONTROL=1
sends 300 uploads a second.
"""

import os

from support.benchmark import list_late_payments
from support.harness import IS_CONTROL, report_violations

for role in ("NODE", "GATEWAY"):
    os.environ[f"OFFPAY_{role}_JAVA_OPTS"] = "-Doffpay.warmUp.maxSeconds=4"
workload = {
    "name": "outage-stalls-starved-gateway",
    "wallet_count": 5000,
    "payer_count": 2000,
    "payee_count": 20,
    "copies": {"min": 1, "max": 40},
    "resealed_fraction": 0.3,
    "packets_per_request": {"min": 1, "max": 32},
    "requests_per_connection": 5,
    "datagram_fraction": 0.5,
    "balance_reads_per_s": 200,
    "allowance_issues_per_s": 20,
    "uplink": {"hangup_fraction": 0.05, "datagram_loss_fraction": 0.05},
    "phases": [{"duration_s": 60, "uploads_per_s": 300 if IS_CONTROL else 3500}],
    "faults": [
        {"at_s": 2, "action": "kill", "target": "gateway", "count": 1, "duration_s": 1},
        {"at_s": 8, "action": "kill", "target": "node", "count": 2, "duration_s": 35},
    ],
}
report_violations(list_late_payments(workload, "--nodes=3", "--gateways=1"))

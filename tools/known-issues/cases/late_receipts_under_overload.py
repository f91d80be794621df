"""At several times a cluster's capacity, with slow disks, some phones get a receipt over 30
s after the delivery. The payment has settled in time, but the phone's return is refused.

It depends on the machine's speed, needs 4 cores and takes about 3 minutes. CONTROL=1 sends
2,000 uploads a second.
"""

from typing import Any

from support.benchmark import list_late_payments
from support.harness import IS_CONTROL, report_violations

workload: dict[str, Any] = {
    "name": "small-overload-slow-disk",
    "wallet_count": 20000,
    "payer_count": 15000,
    "payee_count": 200,
    "copies": {"min": 1, "max": 1},
    "hpke_fraction": 0.3,
    "datagram_fraction": 0.3,
    "balance_reads_per_s": 20,
    "allowance_issues_per_s": 2,
    "uplink": {"hangup_fraction": 0.1},
    "phases": [
        {"duration_s": 9, "uploads_per_s": 110000},
        {"duration_s": 15, "uploads_per_s": 1000},
    ],
    "faults": [{"at_s": 1, "action": "slow_disk", "target": "node", "count": 3, "duration_s": 23}],
}
if IS_CONTROL:
    workload["phases"][0]["uploads_per_s"] = 2000
report_violations(list_late_payments(workload))

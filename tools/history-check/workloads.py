"""Generates the benchmark workloads of a fault campaign from seeds."""

import random
from dataclasses import dataclass
from typing import Any

RESTART_ACTIONS = ("kill", "wipe", "rollback")
STALL_ACTIONS = ("pause", "partition", "isolate", "delay", "slow_disk", "stutter")
DURATION_S = 120
# A server takes 20 s or more to start on a busy machine. More frequent restarts keep it down.
RESTART_INTERVAL_S = 30
FAULT_DURATIONS_S = (1, 2, 3, 6)
GATEWAY_COUNT = 3
FAULT_COUNTS = {"node": 17, "gateway": 11}


@dataclass(frozen=True)
class Scenario:
    """A workload and its cluster. Servers on server_cpus have the shipped JVM options."""

    node_count: int
    gateway_count: int
    workload: dict[str, Any]
    server_cpus: str = ""


def generate_scenario(seed: int) -> Scenario:
    """Any six consecutive seeds cover both cluster sizes, with and without expiry."""
    generator = random.Random(seed)
    node_count = 3 if seed % 2 else 5
    workload = {
        "name": f"campaign-{seed}",
        "seed": seed,
        "wallet_count": 5000,
        # With 5,000 payers every payee also pays.
        "payer_count": generator.choice([2000, 4500, 5000]),
        "payee_count": generator.choice([20, 200]),
        "serial_order": generator.choice(["shuffled", "ascending", "descending"]),
        "copies": {"min": 1, "max": generator.choice([6, 15, 40])},
        "resealed_fraction": generator.choice([0.05, 0.3]),
        "packets_per_request": {"min": 1, "max": generator.choice([32, 64])},
        "requests_per_connection": generator.choice([0, 0, 5]),
        "gateway_zipf_exponent": generator.choice([0.0, 1.0]),
        "phases": [
            {"duration_s": DURATION_S // 2, "uploads_per_s": generator.randint(2000, 5000)}
            for _ in range(2)
        ],
        "balance_reads_per_s": 200,
        "allowance_issues_per_s": 20,
        "invalid_fractions": dict.fromkeys(
            ["forged", "tampered", "expired", "overspend", "serial_conflict", "garbage"], 0.02
        ),
        "history": {"settled_payments": 5000, "replay_fraction": 0.1},
        "datagram_fraction": 0.5,
        "uplink": {
            "slow_fraction": 0.02,
            "slow_bytes_per_s": 16000,
            "hangup_fraction": 0.05,
            "datagram_loss_fraction": 0.05,
        },
        "faults": generate_faults(generator, "node", node_count)
        + generate_faults(generator, "gateway", GATEWAY_COUNT),
    }
    if seed % 3 == 0:
        workload["expiring_allowances"] = {
            "fraction": 0.2,
            "at_s": generator.randint(20, DURATION_S - 20),
        }
    return Scenario(node_count, GATEWAY_COUNT, workload)


def generate_faults(
    generator: random.Random, target: str, server_count: int
) -> list[dict[str, Any]]:
    """Draws faults of every action. They may overlap, on up to server_count servers at once."""
    faulted_counts = [0] * DURATION_S
    faults: list[dict[str, Any]] = []

    def try_add_fault(action: str, at_s: int) -> None:
        # A shard that loses a majority of its disks waits for an operator, by design.
        is_disk_loss = target == "node" and action in ("wipe", "rollback")
        count = 1 if is_disk_loss else generator.choice([1, 1, 2])
        duration_s = generator.choice(FAULT_DURATIONS_S)
        seconds = range(at_s, at_s + duration_s)
        if all(faulted_counts[second] + count <= server_count for second in seconds):
            for second in seconds:
                faulted_counts[second] += count
            timing = {"at_s": at_s, "duration_s": duration_s}
            faults.append({**timing, "action": action, "target": target, "count": count})

    restart_actions = [*RESTART_ACTIONS, generator.choice(RESTART_ACTIONS)]
    generator.shuffle(restart_actions)
    for index, action in enumerate(restart_actions):
        try_add_fault(action, index * RESTART_INTERVAL_S + generator.randint(3, 8))
    while len(faults) < FAULT_COUNTS[target]:
        at_s = generator.randrange(1, DURATION_S - max(FAULT_DURATIONS_S))
        try_add_fault(STALL_ACTIONS[len(faults) % len(STALL_ACTIONS)], at_s)
    return sorted(faults, key=lambda fault: fault["at_s"])

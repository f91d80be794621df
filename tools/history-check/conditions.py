"""What a history does not record, taken from the report: faults and the upload deadline."""

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from operator import itemgetter
from typing import Any, NamedTuple

from history import Upload

SECOND_US = 1_000_000
TIMED_RUN_START_US = 86_400 * SECOND_US
SETTLEMENT_TIMEOUT_US = 30 * SECOND_US
# A gateway spools an undecided packet after 2 s. The third second is for the fsync.
SPOOL_DELAY_US = 3 * SECOND_US
# Upload deadlines are set on the bank's clock, which the benchmark can only estimate.
DEADLINE_TOLERANCE_US = 2 * SECOND_US


class Fault(NamedTuple):
    """One server's fault, from its injection until the server has caught up."""

    server: str
    action: str
    start_us: float
    end_us: float


@dataclass(frozen=True)
class Conditions:
    """The defaults are the strictest: no fault excuses a delay, and no allowance expires."""

    faults: tuple[Fault, ...] = ()
    earliest_expiry_us: float = math.inf
    gateway_count: int = 2

    @cached_property
    def outages(self) -> list[tuple[float, float]]:
        """The intervals, in order, with no gateway or with no majority for some shard."""
        times = sorted({time for fault in self.faults for time in (fault.start_us, fault.end_us)})
        return [interval for interval in pairwise(times) if self._is_outage(interval[0])]

    def _is_outage(self, time_us: float) -> bool:
        servers = {f.server for f in self.faults if f.start_us <= time_us < f.end_us}
        node_count = sum(server.startswith("node-") for server in servers)
        # On up to 5 nodes, any two hold a majority of some shard's 3 replicas.
        return node_count >= 2 or len(servers) - node_count >= self.gateway_count

    def compute_settlement_deadline(self, sent_us: float) -> float:
        """Returns when 30 s have passed since sent_us, not counting outages."""
        deadline_us = sent_us + SETTLEMENT_TIMEOUT_US
        for start_us, end_us in self.outages:
            if start_us < deadline_us and end_us > sent_us:
                deadline_us += end_us - max(start_us, sent_us)
        return deadline_us

    def is_delivered(self, hangup: Upload) -> bool:
        """Returns False if the gateway may have lost the packet of an upload that hung up."""
        for fault in self.faults:
            if fault.server == f"gateway-{hangup.gateway}" and fault.end_us >= hangup.start_us:
                exposure_end_us = (
                    self.compute_settlement_deadline(hangup.end_us)
                    if fault.action in ("wipe", "rollback")
                    else hangup.end_us + SPOOL_DELAY_US
                )
                if fault.start_us <= exposure_end_us:
                    return False
        return True


def parse_conditions(report: dict[str, Any], gateway_count: int) -> Conditions:
    """Raises ValueError if the report does not list every fault of its workload."""
    workload = report["workload"]

    def sort_faults(faults: list[dict[str, Any]]) -> list[dict[str, Any]]:
        return sorted(faults, key=itemgetter("at_s", "target", "action"))

    if len(workload["faults"]) != len(report["faults"]):
        raise ValueError(
            f"the workload has {len(workload['faults'])} faults,"
            f" but the report lists {len(report['faults'])}"
        )
    faults = tuple(
        Fault(
            server,
            planned["action"],
            convert_run_time(planned["at_s"]),
            convert_run_time(planned["at_s"] + planned["duration_s"] + actual["recovered_after_s"]),
        )
        for planned, actual in zip(
            sort_faults(workload["faults"]), sort_faults(report["faults"]), strict=True
        )
        for server in actual["servers"]
    )
    expiry = workload["expiring_allowances"]
    deadline_us = convert_run_time(expiry["at_s"]) if expiry["fraction"] else math.inf
    return Conditions(faults, deadline_us - DEADLINE_TOLERANCE_US, gateway_count)


def convert_run_time(seconds: float) -> float:
    """Converts seconds into the timed run to the history's clock."""
    return TIMED_RUN_START_US + seconds * SECOND_US

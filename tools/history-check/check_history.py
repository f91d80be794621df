#!/usr/bin/env python3
"""Checks a history of `offpay bench` against the promises. Exits with 1 on a violation."""

import argparse
import gc
import json
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

from checks import count_exempted_cases, find_violations
from conditions import SECOND_US, Conditions, Exemption, parse_conditions
from history import History, parse_history

MAX_PRINTED_VIOLATIONS = 10


def print_coverage(history: History, conditions: Conditions) -> None:
    outcome_counts = Counter(upload.outcome or "unread" for upload in history.uploads)
    longest_us = max((upload.end_us - upload.start_us for upload in history.uploads), default=0)
    outages = conditions.list_downtimes(conditions.find_shards(), "", False)
    outage_us = sum(end_us - start_us for start_us, end_us in outages)
    print(
        f"{len(history.uploads)} uploads, {len(history.settlements)} settlements,"
        f" {len(history.reads)} reads, {len(history.snapshots)} snapshots"
    )
    print(", ".join(f"{count} {outcome}" for outcome, count in outcome_counts.most_common()))
    print(f"longest upload {longest_us / SECOND_US:.1f} s, outages {outage_us / SECOND_US:.1f} s")
    if history.pending_copies:
        copied_count = sum(copy.has_second_copy for copy in history.pending_copies)
        print(f"{len(history.pending_copies)} spooled copies, {copied_count} also on a node")
    if history.syncs:
        transport_counts = Counter(sync.transport for sync in history.syncs)
        balance_count = sum(sync.balance is not None for sync in history.syncs)
        print(f"statuses by transport: {dict(transport_counts)}, {balance_count} with a balance")
    if history.datagrams:
        sent_counts = Counter(item.kind for item in history.datagrams)
        answered_counts = Counter(item.kind for item in history.datagrams if item.answer_bytes)
        print(f"datagrams sent: {dict(sent_counts)}, answered: {dict(answered_counts)}")
    if history.writes:
        answer_counts = Counter(
            f"{write.kind} {'applied' if write.applied else write.answer}"
            for write in history.first_answers
        )
        summary = ", ".join(f"{count} {answer}" for answer, count in sorted(answer_counts.items()))
        print(f"{len(history.writes)} answers to writes: {summary}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument(
        "--report", type=Path, help="the run's report; needed with faults or expiring allowances"
    )
    parser.add_argument(
        "--overload",
        action="store_true",
        help="the load exceeded the capacity: time only the decisions on accepted uploads",
    )
    arguments = parser.parse_args()
    # Records have no cycles, and each collection would scan millions of them.
    gc.disable()
    try:
        with arguments.history.open() as lines:
            history = parse_history(lines)
    except (OSError, ValueError) as error:
        parser.error(f"cannot read history {arguments.history}: {error}")
    conditions = Conditions()
    try:
        if arguments.report:
            gateway_count = len({upload.gateway for upload in history.uploads})
            conditions = parse_conditions(json.loads(arguments.report.read_text()), gateway_count)
    except (OSError, KeyError, TypeError, ValueError) as error:
        parser.error(f"cannot read report {arguments.report}: {error!r}")
    if arguments.overload:
        if all(upload.decided_us is None for upload in history.uploads):
            parser.error(f"--overload needs decided_us, which {arguments.history} lacks")
        conditions = replace(conditions, exemptions=frozenset(Exemption))
    print_coverage(history, conditions)
    violations = find_violations(history, conditions)
    for check_name, messages in violations.items():
        print(f"{check_name}: {len(messages)} violations")
        for message in messages[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {message}")
    if "completeness" not in violations:
        counts = count_exempted_cases(history, conditions)
        print(
            "exempted:",
            ", ".join(f"{exemption.value} {count}" for exemption, count in counts.items()),
        )
    return 1 if any(violations.values()) else 0


if __name__ == "__main__":
    sys.exit(main())

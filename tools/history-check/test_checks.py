"""Each test changes a correct history so that it breaks one promise, or stays just within it."""

import json
import unittest
from dataclasses import replace
from typing import Any

from checks import count_exempted_cases, find_violations
from conditions import SECOND_US, Conditions, Exemption, Fault, Placement
from history import parse_history

Record = dict[str, Any]


def convert_to_us(seconds: float) -> int:
    return round(seconds * SECOND_US)


def create_fault(server: str, action: str, start_s: float, end_s: float) -> Fault:
    return Fault(server, action, convert_to_us(start_s), convert_to_us(end_s))


class ChecksTest(unittest.TestCase):
    def setUp(self) -> None:
        """The payer deposits 1,000, escrows 500, and pays 300 between seconds 1 and 2."""
        self.records: list[Record] = []
        self.conditions = Conditions()
        self.add_record("deposit", wallet="payer", amount=1000)
        self.add_record("allowance", -2, -1, wallet="payer", allowance_id="a", ceiling=500)
        self.upload = self.add_payment("first", 0, 300, "settled", 1)
        self.snapshot = self.add_record("snapshot", 3, 4, balance_total=800, escrow_total=200)
        self.payer = self.add_record("final", wallet="payer", balance=500, escrow=200)
        self.payee = self.add_record("final", wallet="payee", balance=300, escrow=0)

    def add_record(self, name: str, start_s: float = 0, end_s: float = 0, **fields: Any) -> Record:
        start_us, end_us = convert_to_us(start_s), convert_to_us(end_s)
        self.records.append({"type": name, "start_us": start_us, "end_us": end_us, **fields})
        return self.records[-1]

    def add_payment(
        self,
        payment_id: str,
        serial: int,
        amount: int,
        outcome: str,
        at_s: int,
        kind: str = "valid",
    ) -> Record:
        terms: Record = {"payer": "payer", "payee": "payee", "allowance_id": "a", "kind": kind}
        self.add_record("payment", payment_id=payment_id, serial=serial, amount=amount, **terms)
        return self.add_upload(payment_id, outcome, at_s)

    def add_upload(self, payment_id: str | None, outcome: str | None, at_s: int) -> Record:
        verdict: Record = {"outcome": outcome, "verdict_sha256": outcome and f"{payment_id}-digest"}
        return self.add_record(
            "upload", at_s, at_s + 1, payment_id=payment_id, intact=True, gateway=0, **verdict
        )

    def add_read(self, wallet: str, at_s: float, balance: int, escrow: int = 0) -> None:
        self.add_record(
            "read", at_s, at_s + 0.1, wallet=wallet, gateway=0, balance=balance, escrow=escrow
        )

    def add_sync(self, wallet: str, at_s: float, **fields: Any) -> Record:
        defaults: Record = {
            "bank_time_us": convert_to_us(at_s),
            "allowances": [],
            "receipt_ids": [],
            "balance": None,
            "escrow": None,
            "is_lower_bound": False,
        }
        origin: Record = {"wallet": wallet, "gateway": 0, "transport": "datagram"}
        return self.add_record("sync", at_s, at_s + 0.1, **origin, **defaults | fields)

    def add_datagram(self, kind: str, answer_bytes: int, answer_nonce: str) -> None:
        answer: Record = {"answer_bytes": answer_bytes, "answer_nonce": answer_nonce}
        self.add_record("datagram", kind=kind, gateway=0, request_bytes=400, **answer)

    def release_escrow(self, margin_s: int = 0) -> None:
        self.conditions = Conditions(
            upload_deadlines_us={"a": convert_to_us(10)}, expiry_margin_us=convert_to_us(margin_s)
        )
        self.add_record("snapshot", 60, 61, balance_total=1000, escrow_total=0)
        self.payer.update(balance=700, escrow=0)

    def drop_hangup(self) -> None:
        """A payment hangs up at second 5, and settles only when uploaded again at second 50."""
        self.add_upload("second", None, 5)
        self.add_read("payee", 40, 300)
        self.add_settlement("second", 1, 100, 50)

    def add_settlement(self, payment_id: str, serial: int, amount: int, at_s: int) -> None:
        self.add_payment(payment_id, serial, amount, "settled", at_s)
        self.payer["escrow"] -= amount
        self.payee["balance"] += amount

    def assert_violations(self, *expected_checks: str) -> None:
        history = parse_history(map(json.dumps, self.records))
        violations = find_violations(history, self.conditions)
        failed_checks = [name for name, messages in violations.items() if messages]
        self.assertCountEqual(failed_checks, expected_checks, violations)

    def assert_exempted(self, *expected_exemptions: Exemption) -> None:
        self.assert_violations()
        counts = count_exempted_cases(parse_history(map(json.dumps, self.records)), self.conditions)
        self.assertCountEqual(filter(counts.get, counts), expected_exemptions)

    def test_correct_history_passes(self) -> None:
        self.add_upload("first", "settled", 50)
        self.add_payment("conflict", 0, 10, "serial_conflict", 5)
        self.add_payment("overspend", 1, 201, "overspend", 5)
        self.add_payment("late", 2, 10, "expired", 5, kind="expired")
        self.add_upload("first", "forged", 0)["intact"] = False
        self.add_upload(None, "tampered", 0)["intact"] = False
        self.assert_violations()

    def test_p1_different_receipt_fails(self) -> None:
        self.add_upload("first", "settled", 5)["verdict_sha256"] = "other"
        self.assert_violations("P1 identical receipts")

    def test_p1_receipt_of_another_payment_fails(self) -> None:
        self.add_settlement("second", 1, 100, 5)
        self.records[-1]["verdict_sha256"] = self.upload["verdict_sha256"]
        self.assert_violations("P1 identical receipts")

    def test_p1_lost_payment_fails(self) -> None:
        self.payer["escrow"], self.payee["balance"] = 500, 0
        self.assert_violations("P1/P7 final ledger")

    def test_p2_verdict_after_31_seconds_fails(self) -> None:
        self.upload["end_us"] = convert_to_us(32)
        self.assert_violations("P2 settlement time")

    def test_p2_only_an_outage_extends_the_deadline(self) -> None:
        self.upload["end_us"] = convert_to_us(35)
        first_fault = create_fault("node-0", "kill", 0, 60)
        self.conditions = Conditions((first_fault, create_fault("node-1", "pause", 10, 15)))
        self.assert_exempted(Exemption.OUTAGE)
        self.conditions = Conditions((first_fault, create_fault("node-1", "pause", 10, 13)))
        self.assert_violations("P2 settlement time")

    def test_p2_two_nodes_are_an_outage_only_for_their_common_shards(self) -> None:
        self.upload["end_us"] = convert_to_us(35)
        text = json.dumps(self.records).replace(': "payer"', ': "0000"')
        self.records = json.loads(text.replace(': "payee"', ': "0001"'))
        placements = tuple(
            Placement(shard, [f"node-{node_id}" for node_id in node_ids])
            for shard, node_ids in enumerate(["012", "234", "013"])
        )
        for node_ids, action, expected_checks in (
            ("01", "kill", []),
            ("34", "kill", []),
            ("03", "kill", ["P2 settlement time"]),
            ("01", "isolate", ["P2 settlement time"]),
            ("012", "isolate", []),
        ):
            faults = tuple(create_fault(f"node-{node_id}", action, 0, 10) for node_id in node_ids)
            self.conditions = Conditions(faults, placements=placements)
            self.assert_violations(*expected_checks)

    def test_p2_overload_exemptions_a_late_verdict_but_no_late_decision(self) -> None:
        self.upload.update(end_us=convert_to_us(90), accepting_gateway=0)
        self.upload.update(accepted_us=convert_to_us(10), decided_us=convert_to_us(40))
        self.conditions = Conditions(exemptions=frozenset(Exemption))
        self.assert_exempted(Exemption.REFUSAL)
        self.upload["decided_us"] += 1
        self.assert_violations("P2 decision times")

    def test_p2_a_copy_accepted_after_its_deadline_must_be_decided_in_time_too(self) -> None:
        self.upload.update(end_us=convert_to_us(50), decided_us=convert_to_us(50))
        self.release_escrow(margin_s=45)
        self.snapshot.update(balance_total=500, escrow_total=500)
        self.conditions = replace(self.conditions, exemptions=frozenset(Exemption))
        self.upload.update(accepted_us=convert_to_us(20), accepting_gateway=0)
        self.assert_violations()
        self.upload["accepted_us"] = convert_to_us(11)
        self.assert_violations("P2 decision times")

    def test_p2_expiry_of_accepted_copy_fails_unless_its_gateway_crashed(self) -> None:
        self.release_escrow(margin_s=8)
        upload = self.add_payment("second", 1, 100, "expired", 20)
        upload.update(accepted_us=convert_to_us(5), accepting_gateway=1)
        self.assert_violations("P2 decision times")
        faults = (create_fault("gateway-1", "kill", 6, 8),)
        self.conditions = replace(self.conditions, faults=faults)
        self.assert_exempted(Exemption.GATEWAY_LOSS)

    def test_p3_settlement_is_allowed_only_within_the_margin(self) -> None:
        self.add_settlement("second", 1, 100, 30)
        upload = self.records[-1]
        self.release_escrow(margin_s=20)
        self.payer["balance"] -= 100
        self.assert_exempted()
        upload["decided_us"] = convert_to_us(33)
        self.assert_violations("P3 late settlements")
        self.conditions = replace(self.conditions, old_release_end_us=convert_to_us(11))
        self.assert_exempted(Exemption.OLD_RELEASE)

    def test_p3_settlement_after_the_margin_fails_unless_node_faults_cause_that_lag(self) -> None:
        self.add_settlement("second", 1, 100, 40)
        self.release_escrow(margin_s=20)
        self.payer["balance"] -= 100
        for fault in (
            create_fault("gateway-0", "pause", 5, 39),
            create_fault("node-3", "kill", 5, 39),
            create_fault("node-0", "kill", 30, 35),
            create_fault("node-0", "kill", 39, 59),
            # That lag has closed since.
            create_fault("node-0", "kill", -40, -30),
        ):
            self.conditions = replace(self.conditions, faults=(fault,))
            self.assert_violations("P3 late settlements")
        self.conditions = replace(self.conditions, faults=(create_fault("node-0", "kill", 20, 30),))
        self.assert_exempted(Exemption.EXPIRY_LAG)

    def test_p3_fault_of_a_minority_excuses_only_the_lag_of_an_election(self) -> None:
        self.add_settlement("second", 1, 100, 50)
        self.release_escrow(margin_s=20)
        self.payer["balance"] -= 100
        faults = tuple(create_fault(f"node-{index}", "kill", 20, 48) for index in range(2))
        self.conditions = replace(self.conditions, faults=faults[:1])
        self.assert_violations("P3 late settlements")
        self.conditions = replace(self.conditions, faults=faults)
        self.assert_exempted(Exemption.OUTAGE, Exemption.EXPIRY_LAG)

    def test_p3_expiry_or_release_within_the_margin_fails(self) -> None:
        self.release_escrow(margin_s=20)
        self.add_read("payer", 25, 700)
        self.assert_violations("P4 reads")
        self.records.pop()
        self.add_payment("late", 1, 10, "expired", 25)
        self.assert_violations("P3 decisions")

    def test_p2_timely_copy_expires_only_if_its_holders_are_down_for_the_margin(self) -> None:
        self.release_escrow(margin_s=20)
        self.add_payment("second", 1, 100, "expired", 50)
        pending = self.add_pending("second", 8)
        pending["has_second_copy"] = False
        gateway_fault = create_fault("gateway-0", "partition", 9, 35)
        for faults in (
            (create_fault("gateway-0", "partition", 9, 24),),
            (create_fault("gateway-0", "partition", 13, 45),),
            (create_fault("gateway-1", "partition", 9, 45),),
            (create_fault("node-0", "kill", 9, 45), create_fault("node-1", "kill", 9, 45)),
        ):
            self.conditions = replace(self.conditions, faults=faults)
            self.assert_violations("P2 spools")
        self.conditions = replace(self.conditions, faults=(gateway_fault,))
        self.assert_exempted(Exemption.GATEWAY_DOWN, Exemption.MARGIN_EXCEEDED)
        pending["has_second_copy"] = True
        self.assert_violations("P2 spools")

    def test_p2_gateway_faults_extend_the_deadline_only_if_none_is_left(self) -> None:
        self.upload["end_us"] = convert_to_us(35)
        faults = tuple(create_fault(f"gateway-{index}", "kill", 0, 10) for index in range(2))
        self.conditions = Conditions(faults, gateway_count=2)
        self.assert_violations()
        self.conditions = Conditions(faults, gateway_count=3)
        self.assert_violations("P2 settlement time")

    def test_p2_a_late_packet_waits_for_no_gateway(self) -> None:
        self.release_escrow()
        self.add_payment("late", 1, 10, "expired", 20)["end_us"] = convert_to_us(55)
        faults = (create_fault("gateway-1", "kill", 5, 50),)
        self.conditions = replace(self.conditions, faults=faults)
        self.assert_violations("P2 settlement time")

    def test_p2_payment_without_verdict_fails(self) -> None:
        self.add_payment("second", 1, 10, "settled", 5).update(outcome=None, verdict_sha256=None)
        self.assert_violations("P2 settlement time")

    def test_p2_dropped_hangup_fails(self) -> None:
        self.drop_hangup()
        self.assert_violations("P2 hang-ups")

    def test_p2_hangup_may_be_lost_only_before_it_is_spooled(self) -> None:
        self.drop_hangup()
        self.conditions = Conditions((create_fault("gateway-0", "kill", 7, 8),))
        self.assert_exempted(Exemption.GATEWAY_LOSS)
        self.conditions = Conditions((create_fault("gateway-0", "partition", 8, 20),))
        self.assert_exempted(Exemption.GATEWAY_DOWN)
        self.conditions = Conditions((create_fault("gateway-0", "kill", 10, 20),))
        self.assert_violations("P2 hang-ups")
        for action, start_s in ("kill", 10), ("pause", 6), ("partition", 6), ("slow_disk", 6):
            self.conditions = Conditions((create_fault("gateway-0", action, start_s, start_s + 2),))
            self.assert_violations("P2 hang-ups")

    def test_p2_hangup_may_be_late_only_while_its_own_gateway_refuses(self) -> None:
        self.drop_hangup()
        sent_us = next(r["end_us"] for r in self.records if r.get("outcome", "") is None)
        refusal = {"type": "refusal", "gateway": 0, "start_us": sent_us, "end_us": sent_us + 1}
        self.records.append(refusal)
        self.assert_exempted(Exemption.UNSEEN_REFUSAL)
        for record in self.records:
            record.update({name: "0002" for name, value in record.items() if value == "payer"})
        refusal["shard"] = 2
        self.assert_exempted(Exemption.UNSEEN_REFUSAL)
        refusal["shard"] = 1
        self.assert_violations("P2 hang-ups")
        refusal.update(gateway=1, shard=None)
        self.assert_violations("P2 hang-ups")
        for offset_us in -1_000_001, 2_000_001:
            refusal.update(gateway=0, start_us=sent_us + offset_us, end_us=sent_us + offset_us + 1)
            self.assert_violations("P2 hang-ups")

    def test_p3_receipt_and_rejection_fails(self) -> None:
        self.add_upload("first", "expired", 5)
        self.assert_violations("P3 stable outcomes")

    def test_p3_debit_beyond_ceiling_fails(self) -> None:
        self.add_settlement("second", 1, 201, 5)
        self.assert_violations("P3 allowance limits")

    def test_p3_serial_settled_twice_fails(self) -> None:
        self.add_settlement("second", 0, 10, 5)
        self.assert_violations("P3 allowance limits")

    def test_p3_overspend_within_ceiling_fails(self) -> None:
        self.add_payment("second", 1, 200, "overspend", 5)
        self.assert_violations("P3 decisions")

    def test_p3_conflict_before_the_other_payment_was_sent_fails(self) -> None:
        self.add_payment("second", 0, 10, "serial_conflict", -1)
        self.assert_violations("P3 decisions")

    def test_p3_wrong_rejection_fails(self) -> None:
        self.add_payment("second", 1, 201, "overspend", 5, kind="expired")
        self.assert_violations("P3 decisions")

    def test_p3_expiry_is_allowed_only_after_the_deadline(self) -> None:
        self.release_escrow()
        self.add_payment("late", 1, 10, "expired", 20)
        self.assert_violations()
        self.add_payment("early", 2, 10, "expired", 5)
        self.assert_violations("P3 decisions")

    def test_p3_settlement_after_expiry_fails(self) -> None:
        self.add_payment("late", 1, 10, "expired", 20)
        self.add_settlement("later", 2, 10, 30)
        self.release_escrow()
        self.payer["balance"] -= 10
        self.assert_violations("P3 decisions", "P3 late settlements")

    def test_p3_escrow_released_twice_fails(self) -> None:
        self.release_escrow()
        self.payer["balance"] += 200
        self.assert_violations("P1/P7 final ledger")

    def test_p3_escrow_never_released_fails(self) -> None:
        self.release_escrow()
        self.payer.update(balance=500, escrow=200)
        self.assert_violations("P1/P7 final ledger")

    def test_p4_concurrent_read_may_return_either_value(self) -> None:
        self.add_read("payee", 1.5, 0)
        self.add_read("payee", 1.5, 300)
        self.assert_violations()

    def test_p4_stale_payee_read_fails(self) -> None:
        self.add_read("payee", 2.1, 0)
        self.assert_violations("P4 reads")

    def test_p4_stale_payer_read_fails(self) -> None:
        self.add_read("payer", 2.1, 500, 500)
        self.assert_violations("P4 reads")

    def test_p4_read_of_unsent_payment_fails(self) -> None:
        self.add_read("payee", 0.5, 300)
        self.assert_violations("P4 reads")

    def test_p5_snapshot_without_credit_in_transit_fails(self) -> None:
        self.snapshot["balance_total"] = 500
        self.assert_violations("P5 snapshots")

    def test_p5_stale_snapshot_fails(self) -> None:
        self.snapshot.update(balance_total=500, escrow_total=500)
        self.assert_violations("P5 snapshots")

    def test_p6_decision_deleted_before_retention_ends_fails(self) -> None:
        self.add_upload("first", "retired", 50)
        self.assert_violations("P3 stable outcomes")

    def test_p7_lost_or_doubled_credit_fails(self) -> None:
        for balance in (0, 600):
            self.payee["balance"] = balance
            self.assert_violations("P1/P7 final ledger")

    def test_p8_settled_damaged_packet_fails(self) -> None:
        self.add_upload("first", "settled", 5)["intact"] = False
        self.assert_violations("P3/P8 damaged packets")

    def test_p8_damaged_copy_blocking_the_intact_one_fails(self) -> None:
        self.add_upload("second", "tampered", 5)["intact"] = False
        self.add_payment("second", 1, 10, "tampered", 7)
        self.assert_violations("P3 decisions")

    def test_missing_final_record_fails(self) -> None:
        self.records.remove(self.payee)
        self.assert_violations("completeness")

    def test_empty_history_fails(self) -> None:
        self.records.clear()
        self.assert_violations("completeness")

    def test_malformed_line_error_names_line_and_field(self) -> None:
        self.records[0]["amount"] = "1000"
        with self.assertRaisesRegex(ValueError, "line 1: amount .* got '1000'"):
            self.assert_violations()

    def add_pending(self, payment_id: str, at_s: int) -> Record:
        return self.add_record("pending", at_s, at_s + 1, payment_id=payment_id, gateway=0)

    def drop_pending_copy(self) -> Record:
        self.add_read("payee", 40, 300)
        self.add_settlement("second", 1, 100, 50)
        return self.add_pending("second", 5)

    def test_p2_dropped_pending_copy_fails_unless_a_node_failed_with_its_gateway(self) -> None:
        self.drop_pending_copy()
        for action, end_s in ("kill", 30), ("wipe", 8):
            faults = tuple(create_fault(name, action, 6, end_s) for name in ("gateway-0", "node-0"))
            for fault in faults:
                self.conditions = Conditions((fault,))
                self.assert_violations("P2 spools")
            self.conditions = Conditions(faults)
            self.assert_exempted(Exemption.BOTH_COPIES)

    def test_p2_dropped_only_copy_fails_unless_its_gateway_was_down_or_wiped(self) -> None:
        self.drop_pending_copy()["has_second_copy"] = False
        for fault, expected_checks in (
            (create_fault("gateway-0", "kill", 6, 8), ["P2 spools"]),
            (create_fault("gateway-1", "wipe", 6, 30), ["P2 spools"]),
            (create_fault("gateway-0", "kill", 6, 30), []),
            (create_fault("gateway-0", "wipe", 6, 8), []),
        ):
            self.conditions = Conditions((fault,))
            self.assert_violations(*expected_checks)

    def test_p2_expiry_of_copy_spooled_in_time_fails(self) -> None:
        self.release_escrow()
        self.add_payment("second", 1, 100, "expired", 50)
        self.add_pending("second", 11)
        self.assert_violations()
        self.add_pending("second", 5)
        self.assert_violations("P2 spools")

    def add_write(self, kind: str, amount: int, answer: str, at_s: int) -> None:
        """The payee makes one write of each kind. The answer "ok" means that it was applied."""
        fields: Record = {"key": kind, "kind": kind, "wallet": "payee", "amount": amount}
        fields["payment_id"] = "first" if kind == "refund" else None
        self.add_record("write", at_s, at_s + 1, applied=answer == "ok", answer=answer, **fields)

    def test_repeated_refund_moves_money_once(self) -> None:
        self.add_write("refund", 100, "ok", 5)
        self.add_write("refund", 100, "ok", 7)
        self.payer["balance"], self.payee["balance"] = 600, 200
        self.assert_violations()
        self.payer["balance"], self.payee["balance"] = 700, 100
        self.assert_violations("P1/P7 final ledger")

    def test_second_answer_to_a_write_fails(self) -> None:
        self.add_write("withdrawal", 301, "insufficient_funds", 5)
        self.assert_violations()
        self.add_write("withdrawal", 301, "ok", 7)
        self.assert_violations("final answers")

    def test_refusal_of_covered_withdrawal_fails(self) -> None:
        self.add_write("withdrawal", 300, "insufficient_funds", 5)
        self.assert_violations("write decisions")

    def test_refusal_of_eligible_refund_fails(self) -> None:
        self.add_write("refund", 300, "limit_exceeded", 5)
        self.assert_violations("write decisions")

    def test_overdraft_fails(self) -> None:
        self.add_write("withdrawal", 301, "ok", 5)
        self.payee["balance"] = -1
        self.assert_violations("write decisions")

    def test_refund_above_the_payment_fails(self) -> None:
        self.add_write("deposit", 1, "ok", 5)
        self.add_write("refund", 301, "ok", 7)
        self.payer["balance"], self.payee["balance"] = 801, 0
        self.assert_violations("write decisions")

    def test_p5_snapshot_without_earlier_withdrawal_fails(self) -> None:
        self.add_write("withdrawal", 100, "ok", 5)
        self.payee["balance"] = 200
        snapshot = self.add_record("snapshot", 7, 8, balance_total=700, escrow_total=200)
        self.assert_violations()
        snapshot["balance_total"] = 800
        self.assert_violations("P5 snapshots")

    def test_sync_contradicts_receipt_or_clock(self) -> None:
        cases: list[tuple[str, float, Record, str | None]] = [
            ("payer", 5, {"allowances": [[0, 200, 1]], "balance": 500, "escrow": 200}, None),
            ("payer", 1.5, {"allowances": [[0, 500, 0]]}, None),
            ("payer", 5, {"allowances": [[0, 500, 1]]}, "P4 statuses"),
            ("payer", 5, {"allowances": [[0, 200, 0]]}, "P4 statuses"),
            ("payer", 0, {"allowances": [[0, 200, 1]]}, "P4 statuses"),
            ("payer", 5, {}, "P4 statuses"),
            ("payee", 5, {"allowances": [[0, 200, 1]]}, "P4 statuses"),
            ("payee", 1.9, {"balance": 0, "escrow": 0}, None),
            (
                "payee",
                1.9,
                {"balance": 0, "escrow": 0, "receipt_ids": ["first"]},
                "P4 sync balances",
            ),
            ("payee", 5, {"balance": 0, "escrow": 0}, "P4 sync balances"),
            ("payee", 5, {"balance": 0, "escrow": 0, "is_lower_bound": True}, None),
            ("payee", 5, {"balance": 301, "escrow": 0, "is_lower_bound": True}, "P4 sync balances"),
            ("payee", 5, {"bank_time_us": convert_to_us(65)}, "bank time"),
        ]
        for wallet, at_s, fields, check_name in cases:
            with self.subTest(wallet=wallet, at_s=at_s, fields=fields):
                self.setUp()
                self.add_sync(wallet, at_s, **fields)
                self.assert_violations(*filter(None, [check_name]))

    def test_answer_is_too_long_or_unexpected_or_repeats_nonce(self) -> None:
        for answer in ("intact", 401, "b"), ("truncated", 100, "b"), ("intact", 100, "a"):
            with self.subTest(answer):
                self.setUp()
                self.add_datagram("intact", 400, "a")
                self.add_datagram("flipped", 0, "")
                self.assert_violations()
                self.add_datagram(*answer)
                self.assert_violations("datagrams")

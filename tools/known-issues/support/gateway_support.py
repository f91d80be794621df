"""Extends fault_harness.py with spool disk faults, sync messages, datagrams and bulk payments."""

import collections
import functools
import hashlib
import multiprocessing
import os
import re
import resource
import struct
from pathlib import Path

from support import fault_harness
from support.fault_harness import CURVE_ORDER, OFFPAY, FaultCluster, TicketClient, seal_with_ticket
from support.harness import (
    bind_message,
    create_run_directory,
    encode_public_key,
    generate_key,
    get_outcome,
    get_time_millis,
)

BASE_PORT = int(os.environ.get("BASE_PORT", 14500))
IS_CONTROL = os.environ.get("CONTROL") == "1"
CORES = sorted(os.sched_getaffinity(0))
SPOOL_HEALTHY, SPOOL_READ_ONLY, SPOOL_BAD_SECTOR, SPOOL_FULL = range(4)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

fault_harness.FAULT_LIBRARY_SOURCE += (
    Path(__file__).with_name("gateway_fault_library.c").read_text()
)


class GatewayCluster(FaultCluster):
    """gateway_options are appended to the JVM options of the gateways only.

    If gateway_core_count is set, the gateways get that many cores, and the nodes get the others
    and the C2 compiler.
    """

    gateway_options = ""
    gateway_core_count = 0

    def set_fault(self, name, fsync_delay_millis=0, spool_fault=SPOOL_HEALTHY, file_sequence=0):
        descriptor = os.open(self.directory / f"{name}.fault", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("qqqq", fsync_delay_millis, 0, spool_fault, file_sequence))
        os.close(descriptor)

    def start_servers(self, *names):
        for name in names:
            is_gateway, core_count = name.startswith("gateway"), self.gateway_core_count
            self.extra_options = self.gateway_options if is_gateway else ""
            if core_count:
                self.extra_options += (
                    f" -XX:ActiveProcessorCount={core_count}"
                    if is_gateway
                    else " -XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=4 -Xmx1500m"
                )
                os.sched_setaffinity(0, CORES[:core_count] if is_gateway else CORES[core_count:])
            super().start_servers(name)
            os.sched_setaffinity(0, CORES[core_count:])

    def find_leader(self, shard):
        return next(
            node
            for node in self.nodes
            if self.read_metrics(node).get(f'offpay_shard_leader{{shard="{shard}"}}')
        )

    def select_metrics(self, name, pattern):
        return {
            key: value
            for key, value in self.read_metrics(name).items()
            if re.search(pattern, key) and value
        }


def encode_optional(content):
    return b"\1" + content if content else b"\0"


class GatewayClient(TicketClient):
    def record_event(self, event_type, **fields):
        """Records nothing, because these scripts send bulk loads."""

    def create_bulk_packets(
        self, payees, packet_count, prefix="bulk", shard=None, use_tickets=True
    ):
        """Returns packet_count valid packets of amount 1, from as many new payers as needed, to
        payees in turn.
        """
        global bulk_jobs
        bulk_jobs = []
        for start in range(0, packet_count, 4096):
            reference = f"{prefix}-{start}"
            payer = (
                self.register_wallet(reference, 4096)
                if shard is None
                else self.register_wallet_on_shard(reference, shard, 4096)
            )
            bulk_jobs.append(
                (
                    self,
                    payer,
                    self.issue_allowance(payer, 4096, serial_count=4096),
                    payees,
                    min(4096, packet_count - start),
                    use_tickets,
                )
            )
        pool = multiprocessing.get_context("fork").Pool(min(6, len(bulk_jobs)))
        parts = pool.map(create_job_packets, range(len(bulk_jobs)), 1)
        pool.close()
        pool.join()
        return [packet for part in parts for packet in part]


@functools.cache
def get_signing_nonce(serial_offset):
    """Returns (1 / k, r, hint). Payers share the ECDSA nonce of a serial_offset, which makes
    signing fast.
    """
    numbers = generate_key().private_numbers()
    return (
        pow(numbers.private_value, -1, CURVE_ORDER),
        numbers.public_numbers.x % CURVE_ORDER,
        2 + numbers.public_numbers.y % 2,
    )


def create_job_packets(job_index):
    client, payer, allowance, payees, count, use_tickets = bulk_jobs[job_index]
    prefix, public_key = (
        b"\1" + bytes.fromhex(payer.wallet_id + allowance["allowance_id"]),
        encode_public_key(payer.key),
    )
    secret, packets = payer.key.private_numbers().private_value, []
    for offset in range(count):
        body = (
            prefix
            + struct.pack(">q", allowance["first_serial"] + offset)
            + public_key
            + payees[offset % len(payees)].address
            + struct.pack(">qq", 1, get_time_millis())
            + os.urandom(32)
        )
        inverse, r, hint = get_signing_nonce(offset)
        digest = int.from_bytes(
            hashlib.sha256(bind_message(client.bank_id, "payment", body)).digest(), "big"
        )
        signed_payment = (
            body
            + r.to_bytes(32, "big")
            + (inverse * (digest + r * secret) % CURVE_ORDER).to_bytes(32, "big")
        )
        packets.append(
            seal_with_ticket(allowance, offset, signed_payment, hint)
            if use_tickets
            else client.seal_packet(signed_payment)
        )
    return packets


def start_test_cluster(name, gateway_options="", enable_c2=False, gateway_core_count=0, **layout):
    directory = create_run_directory(name)
    cluster = GatewayCluster(OFFPAY, directory / "cluster", BASE_PORT, **layout)
    cluster.gateway_options, cluster.enable_c2, cluster.gateway_core_count = (
        gateway_options,
        enable_c2,
        gateway_core_count,
    )
    cluster.start_cluster()
    return cluster, GatewayClient(cluster, os.devnull)


def count_outcomes(results):
    return dict(collections.Counter(map(get_outcome, results)))

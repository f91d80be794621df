"""Drives `offpay wallet` and Java programs on the shipped jars, for the reproductions of client
faults.
"""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

from support.clients import ScriptClient
from support.clusters import FaultCluster
from support.harness import OFFPAY, RUN_DIRECTORY, log_message

LIBRARY_DIRECTORY = Path(OFFPAY).resolve().parent.parent / "lib"


def build_java_command(source_name: str, *arguments: object) -> list[str]:
    """Returns the command that runs the single-file program source_name, which is beside the
    script.
    """
    return [
        "java",
        "-Xmx1g",
        "-XX:+UseSerialGC",
        "-cp",
        f"{LIBRARY_DIRECTORY}/*",
        str(Path(sys.argv[0]).resolve().parent / source_name),
        *map(str, arguments),
    ]


class TerminalWallet:
    """One wallet directory of `offpay wallet`. deposit and load are major units, and
    clock_offset is a faketime offset, such as "+30d".
    """

    max_heap = "512m"

    def __init__(
        self,
        cluster: FaultCluster,
        reference: str,
        deposit: int | None = None,
        load: int | None = None,
        clock_offset: str | None = None,
    ) -> None:
        self.cluster, self.reference, self.clock_offset = cluster, reference, clock_offset
        self.directory = cluster.directory.parent / reference
        self.wallet_id = self.call_bank(
            "POST", "/v1/bank/wallets", {"external_reference": reference}
        )["wallet"]
        self.read_json(
            "enrol",
            "--",
            self.call_bank("POST", f"/v1/bank/wallets/{self.wallet_id}/enrolment-codes", {})[
                "code"
            ],
        )
        if deposit:
            self.call_bank(
                "POST",
                "/v1/bank/deposits",
                {
                    "wallet": self.wallet_id,
                    "amount": 100 * deposit,
                    "external_reference": "opening",
                },
            )
        if load:
            self.read_json("load", load)

    def call_bank(self, *arguments: object) -> Any:
        return ScriptClient(self.cluster).require_success(0, *arguments)

    def start_command(self, command: str, *arguments: object) -> subprocess.Popen[str]:
        # A class data archive halves the start-up time of each command.
        archive = RUN_DIRECTORY / "wallet-classes.jsa"
        flag = "SharedArchiveFile" if archive.exists() else "ArchiveClassesAtExit"
        options = f"-Xmx{self.max_heap} -Xlog:disable -XX:{flag}={archive}"
        environment = dict(
            os.environ,
            OFFPAY_CLUSTER=str(self.cluster.directory),
            OFFPAY_JAVA_OPTS=options,
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )
        prefix = ["faketime", "-m", "-f", self.clock_offset] if self.clock_offset else []
        return subprocess.Popen(
            [
                *prefix,
                self.cluster.executable,
                "wallet",
                *command.split(),
                "-d",
                str(self.directory),
                *map(str, arguments),
            ],
            env=environment,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def run_command(
        self, command: str, *arguments: object, input_text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        process = self.start_command(command, *arguments)
        try:
            output, errors = process.communicate(input_text, timeout=180)
        finally:
            process.kill()
        return subprocess.CompletedProcess(process.args, process.returncode, output, errors)

    def run_logged(
        self, command: str, *arguments: object, input_text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        result = self.run_command(command, *arguments, input_text=input_text)
        lines = [
            re.sub(r"OFFPAY:[^\s\"]+", "OFFPAY:...", " ".join(line.split()))
            for line in (result.stdout + result.stderr).splitlines()
            if line.strip()
        ]
        log_message(
            f"{self.reference}: {command}",
            *[str(argument)[:16] for argument in arguments],
            f"-> exit {result.returncode}:",
            " | ".join(lines)[:700],
        )
        return result

    def read_json(self, command: str, *arguments: object, input_text: str = "") -> Any:
        result = self.run_command(command, "--json", *arguments, input_text=input_text)
        if result.returncode:
            raise RuntimeError(
                f"wallet {command} of {self.reference} exited with {result.returncode}: "
                f"{result.stdout}{result.stderr}"
            )
        return json.loads(result.stdout)

    def create_request(self, amount: object, *arguments: object) -> Any:
        return self.read_json("request", amount, *arguments)["message"]

    def pay_request(self, request: str) -> Any:
        return self.read_json("pay", "--yes", request)["message"]

    def sell_to(self, payer: "TerminalWallet", amount: object) -> Any:
        """Runs request, pay and accept, and returns the JSON output of accept."""
        return self.read_json("accept", payer.pay_request(self.create_request(amount)))

    def export_bundle(self) -> Any:
        return self.read_json("relay export")

    def read_bank_funds(self) -> Any:
        return self.call_bank("GET", f"/v1/bank/wallets/{self.wallet_id}")["funds"]

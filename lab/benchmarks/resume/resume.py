#!/usr/bin/env python3
"""Interrupts one large flow between two real daemons, and checks that it resumes.

Kills the sender's daemon at three quarters of the flow, and in a second run the receiver's. Fails
unless the received file equals the source and less than 5% of it was sent again. Needs free space
for three copies of the flow.
"""

import argparse
import filecmp
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

RECEIVER, SENDER = 0, 1
MAX_RESENT_SHARE = 0.05
TIMEOUT_SECONDS = 1200


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        result = self.control("up", "--hosts", "3", "--link-mbps", "10000", "--no-shaping")
        self.sockets = [host["socket"] for host in result["hosts"]]

    def control(self, *arguments: str) -> Any:
        command = [self.program, "cluster", *arguments, "--directory", self.directory, "--json"]
        return json.loads(subprocess.check_output(command))

    def build_command(self, host: int, *arguments: str) -> list[str]:
        return [str(self.program), *arguments, "--socket", self.sockets[host]]

    def run(self, host: int, *arguments: str) -> str:
        return subprocess.check_output(self.build_command(host, *arguments), text=True).strip()

    def get_counter(self, host: int, name: str) -> int:
        return int(json.loads(self.run(host, "metrics", "--json"))["node"][name])


def write_source(path: Path, size: int) -> None:
    """The block length is odd, so bytes at a wrong offset do not match."""
    block = random.Random(1).randbytes(16_777_259)
    with path.open("wb") as file:
        for offset in range(0, size, len(block)):
            file.write(block[: size - offset])


def transfer(cluster: Cluster, source: Path, victim: int) -> dict[str, Any]:
    size = source.stat().st_size
    spec = cluster.run(RECEIVER, "open", "--flow", "0", "--timeout", f"{TIMEOUT_SECONDS}s")
    command = cluster.build_command(SENDER, "send", spec, "0", str(source))
    start_time = time.monotonic()
    send = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    try:
        while cluster.get_counter(RECEIVER, "payload_bytes_received") < size * 3 // 4:
            if send.poll() is not None:
                sys.exit(f"send exited with {send.returncode} before the interruption")
            time.sleep(0.02)
        # With the receiver stopped, the sender's counter comes to rest and can be read exactly.
        cluster.control("fault", "pause", str(RECEIVER))
        time.sleep(0.2)
        interrupted_at = cluster.get_counter(SENDER, "payload_bytes_sent")
        if interrupted_at >= size:
            sys.exit(f"the flow ended before the interruption; raise --size above {size}")
        cluster.control("fault", "kill", str(victim))
        if victim == SENDER:
            cluster.control("fault", "pause", str(RECEIVER), "--heal")
        cluster.control("fault", "kill", str(victim), "--heal")
        if send.wait(TIMEOUT_SECONDS) != 0:
            sys.exit(f"send exited with {send.returncode}")
    finally:
        send.kill()
    seconds = time.monotonic() - start_time
    sent_bytes = cluster.get_counter(SENDER, "payload_bytes_sent")
    sent_bytes += interrupted_at if victim == SENDER else 0
    output_directory = cluster.directory / "output"
    cluster.run(RECEIVER, "recv", spec, "-o", str(output_directory))
    return {
        "crashed": "sender" if victim == SENDER else "receiver",
        "size": size,
        "interrupted_at": interrupted_at,
        "resent_share": (sent_bytes - size) / size,
        "seconds": round(seconds, 1),
        "verified": filecmp.cmp(source, output_directory / "flow-0", shallow=False),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/coflow"))
    parser.add_argument("--size", type=int, default=(4 << 30) + 1, help="bytes in the flow")
    parser.add_argument("--directory", default="/var/tmp", help="parent of the temporary files")
    arguments = parser.parse_args()
    has_passed = True
    with tempfile.TemporaryDirectory(dir=arguments.directory) as source_directory:
        source = Path(source_directory) / "source"
        write_source(source, arguments.size)
        for victim in (SENDER, RECEIVER):
            with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
                cluster = Cluster(arguments.program, Path(directory) / "cluster")
                try:
                    result = transfer(cluster, source, victim)
                finally:
                    cluster.control("down")
            print(json.dumps(result), flush=True)
            has_passed &= result["verified"] and result["resent_share"] < MAX_RESENT_SHARE
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())

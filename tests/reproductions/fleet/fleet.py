"""Shared code of the fleet checks: many daemons with default settings, and a record of their coflows."""

import argparse
import asyncio
import collections
import json
import random
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

from field.support import SetupError, run_reproduction  # noqa: E402
from recovery_ids import RecoveryIds  # noqa: E402


def get_build_directory() -> Path:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--build-directory", type=Path, default="build")
    return parser.parse_known_args()[0].build_directory.resolve()


BUILD_DIRECTORY = get_build_directory()
sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

import coflow  # noqa: E402

START_TIME = time.monotonic()
REPAIR_GAUGES = ("catching_up", "lagging_witnesses", "unrepaired_flows")

Pair = tuple[int, int]  # The sender and the receiver of a flow.
HostMapping = Callable[[int], int]


def get_elapsed_s() -> float:
    return time.monotonic() - START_TIME


def log_step(text: str) -> None:
    print(f"{get_elapsed_s():6.1f} s  {text}", flush=True)


class Fleet:
    """Host N is named hostN. With `has_labels`, the cluster file has the label rackN if `get_rack`
    is set, and zoneN if `get_zone` is. The addresses of zone N are 127.(10 + N).0.0/16."""

    def __init__(
        self,
        hosts: Iterable[int],
        get_rack: HostMapping | None = None,
        get_zone: HostMapping | None = None,
        has_labels: bool = True,
    ) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="fleet-"))
        self.hosts = list(hosts)
        self.removed_hosts: list[int] = []
        self.recovery_ids = RecoveryIds()
        self.get_rack, self.get_zone, self.has_labels = get_rack, get_zone, has_labels
        self.daemons: dict[int, subprocess.Popen] = {}
        self.clients: dict[int, Any] = {}
        self.processes: list[subprocess.Popen] = []
        self.crashed_hosts: list[int] = []
        self.has_filters = False
        command = [
            BUILD_DIRECTORY / "bin/coflow",
            "key",
            "generate",
            self.directory / "cluster.key",
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.write_cluster_file()

    def get_address(self, host: int) -> str:
        zone = self.get_zone(host) if self.get_zone else 0
        return f"127.{10 + zone}.{host // 250}.{host % 250 + 2}"

    def get_socket_path(self, host: int) -> str:
        return str(self.directory / f"{host}.sock")

    def list_rack_hosts(self, rack: int) -> list[int]:
        return [host for host in self.hosts if self.get_rack and self.get_rack(host) == rack]

    def write_cluster_file(self) -> None:
        lines = [f"removed_host_ids = {self.removed_hosts}"]
        for host in self.hosts:
            lines += [
                "[[hosts]]",
                f"id = {host}",
                f'name = "host{host}"',
                f'address = "{self.get_address(host)}:18000"',
                f'data_directory = "data{host}"',
                f'socket_path = "{host}.sock"',
                self.recovery_ids.format_key(host),
            ]
            for key, get_domain in (("rack", self.get_rack), ("zone", self.get_zone)):
                if self.has_labels and get_domain:
                    lines.append(f'{key} = "{key}{get_domain(host)}"')
        (self.directory / "cluster.new").write_text("\n".join(lines) + "\n")
        (self.directory / "cluster.new").rename(self.directory / "cluster.toml")

    def reload_hosts(self) -> None:
        self.write_cluster_file()
        self.signal_hosts(self.daemons, signal.SIGHUP)

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen:
        words = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        self.processes.append(subprocess.Popen(words, **options))
        return self.processes[-1]

    async def start_hosts(
        self, hosts: Iterable[int], build_directory: Path = BUILD_DIRECTORY
    ) -> None:
        """Returns once each of `hosts` accepts clients."""
        hosts = list(hosts)
        command = [build_directory / "bin/coflowd", "--cluster", self.directory / "cluster.toml"]
        for host in hosts:
            with (self.directory / f"{host}.log").open("a") as log:
                self.daemons[host] = self.start_process(
                    *command, "--host", f"host{host}", stdout=log, stderr=log
                )
            await asyncio.sleep(0)
        deadline = time.monotonic() + 120
        for host in hosts:
            with socket.socket(socket.AF_UNIX) as probe:
                while probe.connect_ex(self.get_socket_path(host)) != 0:
                    if self.daemons[host].poll() is not None or time.monotonic() > deadline:
                        raise SetupError(f"host {host} did not start: {self.read_log(host)[-400:]}")
                    await asyncio.sleep(0.005)

    def read_log(self, host: int) -> str:
        return (self.directory / f"{host}.log").read_text()

    def signal_hosts(self, hosts: Iterable[int], signal_number: int) -> None:
        for host in hosts:
            self.daemons[host].send_signal(signal_number)

    async def stop_hosts(
        self, hosts: Iterable[int], signal_number: int = signal.SIGKILL, closes_clients: bool = True
    ) -> None:
        hosts = list(hosts)
        self.check_daemons()
        if signal_number == signal.SIGKILL:
            self.signal_hosts(hosts, signal.SIGSTOP)  # All hosts fail at the same time.
        self.signal_hosts(hosts, signal_number)
        for host, daemon in [(host, self.daemons.pop(host)) for host in hosts]:
            while daemon.poll() is None:
                await asyncio.sleep(0.005)
            if closes_clients and host in self.clients:
                self.clients.pop(host).close()

    def erase_disks(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            shutil.rmtree(self.directory / f"data{host}")

    def check_daemons(self) -> None:
        for host, daemon in self.daemons.items():
            if daemon.poll() is not None and host not in self.crashed_hosts:
                self.crashed_hosts.append(host)
                log_step(
                    f"host {host} exited with {daemon.returncode}: {self.read_log(host)[-1500:]}"
                )

    async def get_client(self, host: int) -> Any:
        if host not in self.clients:
            client = await coflow.AsyncClient.connect(self.get_socket_path(host))
            if self.clients.setdefault(host, client) is not client:
                client.close()
        return self.clients[host]

    async def run_cli(self, host: int, *words: object) -> subprocess.CompletedProcess:
        command = [BUILD_DIRECTORY / "bin/coflow", *map(str, words)]
        return await asyncio.to_thread(
            subprocess.run,
            [*command, "--socket", self.get_socket_path(host)],
            capture_output=True,
            text=True,
            timeout=120,
        )

    async def get_metrics(self, host: int) -> dict[str, Any]:
        groups = json.loads((await self.run_cli(host, "metrics", "--json")).stdout)
        return groups["link"] | groups["store"] | groups["process"] | groups["node"]

    async def recover_hosts(self, *flags: str) -> list[int]:
        """Runs `coflow recover` on the hosts whose errors ask for it, and returns those."""

        async def recover_host(host: int) -> bool:
            metrics = json.loads((await self.run_cli(host, "metrics", "--json")).stdout)
            if metrics["history"]["state"] != "needs_recovery":
                return False
            result = await self.run_cli(host, "recover", *flags)
            if self.recovery_ids.apply_request(
                host, result.stderr, self.directory / "cluster.toml"
            ):
                await self.run_cli(host, "reload")
                result = await self.run_cli(host, "recover", *flags)
            log_step(f"{metrics['history']['message']}\n{(result.stdout + result.stderr).strip()}")
            return True

        hosts = list(self.daemons)
        results = await asyncio.gather(*map(recover_host, hosts))
        return [host for host, has_asked in zip(hosts, results) if has_asked]

    async def get_all_metrics(self) -> dict[int, dict[str, Any]]:
        hosts = list(self.daemons)
        return dict(zip(hosts, await asyncio.gather(*map(self.get_metrics, hosts))))

    async def get_repair_gauges(self, names: Iterable[str] = REPAIR_GAUGES) -> dict[str, int]:
        """Returns those of the gauges `names` that are not 0."""
        return {
            f"{host}.{name}": metrics[name]
            for host, metrics in (await self.get_all_metrics()).items()
            for name in names
            if metrics[name]
        }

    async def wait_for_repair(
        self, timeout_s: float, names: Iterable[str] = REPAIR_GAUGES
    ) -> dict[str, int]:
        """Returns the last result of `get_repair_gauges`."""
        start_time = time.monotonic()
        while (gauges := await self.get_repair_gauges(names)) and (
            time.monotonic() < start_time + timeout_s
        ):
            await asyncio.sleep(1)
        log_step(f"repair gauges after {time.monotonic() - start_time:.1f} s: {gauges or 'all 0'}")
        return gauges

    def set_drop_matches(self, matches: Iterable[str]) -> None:
        """Drops the datagrams that satisfy any tc u32 match. No match ends the fault."""
        if not self.has_filters:
            self.has_filters = True
            subprocess.run(
                "ip link add name sink up type veth peer name peer && ip link set peer up"
                " && tc qdisc add dev lo ingress",
                shell=True,
                check=True,
            )
        lines = [
            f"filter add dev lo ingress protocol ip prio 1 u32 match {match} "
            "action mirred egress redirect dev sink"
            for match in matches
        ]
        commands = "\n".join(lines or ["filter delete dev lo ingress prio 1"]) + "\n"
        subprocess.run(["tc", "-batch", "-"], text=True, check=True, input=commands)

    def remove_fleet(self, log_directory: Path | None) -> None:
        self.check_daemons()
        for client in self.clients.values():
            client.close()
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if log_directory:
            log_directory.mkdir(exist_ok=True, parents=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


def make_payload(spec: Any, flow_id: int, size: int) -> bytes:
    return random.Random(spec.id * 1_000_003 + flow_id).randbytes(size)


@dataclass
class Holding:
    """The acknowledged flows of one coflow at one receiver."""

    spec: Any
    receiver: int
    flow_ids: list[int]
    flow_size: int


@dataclass
class CoflowRecord:
    start_s: float
    lead: int
    pairs: list[Pair]
    outcome: str = "running"
    end_s: float | None = None


class StoredHistory:
    """Runs stored coflows, records each result, and checks P1, P2 and P4."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.records: list[CoflowRecord] = []
        self.held: list[Holding] = []
        self.released: list[Holding] = []
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()

    def add_violation(self, text: str) -> None:
        self.violations.append(text)
        if len(self.violations) <= 10:
            log_step(f"VIOLATION {text}")

    async def watch_coflow(self, client: Any, spec: Any, flows: list[Any]) -> str:
        statuses = []
        async for update in client.open_and_watch(spec, flows):
            statuses.append(str(update.status))
        ranks = [{"pending": 0, "admitted": 1, "demoted": 1}.get(status, 2) for status in statuses]
        if (
            ranks != sorted(ranks)
            or {"admitted", "demoted"} <= set(statuses)
            or {"complete", "missed"} <= set(statuses)
        ):
            self.add_violation(f"P2: coflow {spec.id} had the statuses {statuses}")
        return statuses[-1] + (f"({update.miss_reason})" if statuses[-1] == "missed" else "")

    async def read_flows(self, holding: Holding, timeout_s: float = 30) -> Exception | None:
        """Returns the error of Read, if it fails. A wrong result is a violation."""
        try:
            client = await self.fleet.get_client(holding.receiver)
            result = await asyncio.wait_for(client.read(holding.spec), timeout_s)
        except (coflow.CoflowError, TimeoutError) as error:
            return error
        if (
            result.status != "complete"
            or set(result.flows) != set(holding.flow_ids)
            or any(
                result.flows[flow_id] != make_payload(holding.spec, flow_id, holding.flow_size)
                for flow_id in holding.flow_ids
            )
        ):
            self.add_violation(
                f"P1: acknowledged coflow {holding.spec.id} on {holding.receiver} has status "
                f"{result.status} and flows {sorted(result.flows)}; expected the bytes of {holding.flow_ids}"
            )
        self.counts["verified_flows"] += len(holding.flow_ids)
        return None

    async def release_flows(self, holding: Holding) -> None:
        try:
            client = await self.fleet.get_client(holding.receiver)
            await asyncio.wait_for(client.release(holding.spec), 30)
            self.released.append(holding)
        except (coflow.CoflowError, TimeoutError):
            self.counts["failed_releases"] += 1

    async def run_coflow(
        self,
        lead: int,
        pairs: list[Pair],
        timeout_s: float = 3.0,
        size: int = 4000,
        is_held: bool = False,
    ) -> str:
        """Returns the outcome. Unless `is_held`, each receiver reads and releases its flows."""
        record = CoflowRecord(get_elapsed_s(), lead, pairs)
        self.records.append(record)
        coflow_id = len(self.records)
        try:
            hosts = {lead, *(sender for sender, _ in pairs)}
            clients = {host: await self.fleet.get_client(host) for host in hosts}
            flows = [
                coflow.ExpectedFlow(index, receiver, sender)
                for index, (sender, receiver) in enumerate(pairs)
            ]
            spec = clients[lead].create_spec(coflow_id, flows, timeout=timeout_s)
            handles = [
                clients[sender].send(spec, index, make_payload(spec, index, size), receiver)
                for index, (sender, receiver) in enumerate(pairs)
            ]
        except coflow.CoflowError as error:
            record.outcome = "start:" + type(error).__name__
            return record.outcome
        steps = [self.watch_coflow(clients[lead], spec, flows), *handles]
        status, *sends = await asyncio.gather(
            *(asyncio.wait_for(step, timeout_s + 45) for step in steps), return_exceptions=True
        )
        record.end_s = get_elapsed_s()
        record.outcome = status if isinstance(status, str) else type(status).__name__
        self.counts["sends"] += len(sends)
        self.counts["send_timeouts"] += sum(isinstance(send, TimeoutError) for send in sends)
        has_success = any(send is None for send in sends)
        if has_success and record.outcome.startswith("missed"):
            self.add_violation(f"P4: a Send of missed coflow {coflow_id} succeeded")
        if status == "complete" and any(isinstance(send, coflow.MissedError) for send in sends):
            self.add_violation(f"P2: a Send of complete coflow {coflow_id} failed with missed")
        if not has_success and status != "complete":
            return record.outcome
        for receiver in {receiver for _, receiver in pairs}:
            flow_ids = [flow.id for flow in flows if flow.receiver == receiver]
            holding = Holding(spec, receiver, flow_ids, size)
            if is_held or receiver not in self.fleet.daemons or await self.read_flows(holding):
                self.held.append(holding)
            else:
                await self.release_flows(holding)
        return record.outcome

    async def probe_hosts(
        self, hosts: Iterable[int], label: str, senders: Iterable[int] = (), **options: Any
    ) -> list[int]:
        """Runs one coflow with each host as its lead and receiver. Returns the hosts that failed."""
        hosts = list(hosts)
        senders = list(senders) or hosts

        def probe_host(host: int) -> Awaitable[str]:
            chosen_senders = random.sample([other for other in senders if other != host], 2)
            return self.run_coflow(host, [(sender, host) for sender in chosen_senders], **options)

        outcomes = await asyncio.gather(*map(probe_host, hosts))
        failures = {host: text for host, text in zip(hosts, outcomes) if text != "complete"}
        log_step(
            f"{label}: {len(hosts) - len(failures)} of {len(hosts)} hosts completed a coflow"
            + (f"; failed: {list(failures)} {set(failures.values())}" if failures else "")
        )
        return sorted(failures)

    async def run_load(
        self,
        rate: float,
        duration_s: float,
        list_hosts: Callable[[], Iterable[int]],
        hold_share: float = 0.2,
        **options: Any,
    ) -> None:
        """Offers Poisson arrivals of coflows with 4 senders and 2 receivers among `list_hosts()`."""
        tasks = []
        arrival_time = time.monotonic()
        end_time = arrival_time + duration_s
        while (arrival_time := arrival_time + random.expovariate(rate)) < end_time:
            await asyncio.sleep(arrival_time - time.monotonic())
            if len(hosts := list(list_hosts())) < 7:
                continue
            lead, *others = random.sample(hosts, 7)
            receivers = [random.choice((lead, others[4])), others[5]]
            pairs = [(sender, receivers[index % 2]) for index, sender in enumerate(others[:4])]
            is_held = random.random() < hold_share
            tasks.append(
                asyncio.create_task(self.run_coflow(lead, pairs, is_held=is_held, **options))
            )
        await asyncio.gather(*tasks)

    def print_timeline(self, step_s: int, start_s: float = 0) -> None:
        cells: dict[int, list[bool]] = collections.defaultdict(list)
        for record in self.records:
            if record.start_s >= start_s:
                cells[int(record.start_s // step_s) * step_s].append(record.outcome != "complete")
        texts = [f"{time_s}s:{sum(cell)}/{len(cell)}" for time_s, cell in sorted(cells.items())]
        log_step("failed/offered: " + " ".join(texts))

    async def verify_history(self, timeout_s: float = 30) -> list[tuple[Holding, Exception]]:
        """Reads every held coflow and up to 300 released ones. Returns the unreadable held ones."""
        semaphore = asyncio.Semaphore(200)

        async def read_holding(holding: Holding) -> Exception | None:
            async with semaphore:
                return await self.read_flows(holding, timeout_s)

        held = [holding for holding in self.held if holding.receiver in self.fleet.daemons]
        errors = await asyncio.gather(*map(read_holding, held))
        failures = [(holding, error) for holding, error in zip(held, errors) if error]
        log_step(
            f"{len(held) - len(failures)} of {len(held)} acknowledged holdings on running hosts are readable"
        )
        for receiver, error in list({item.receiver: error for item, error in failures}.items())[:5]:
            log_step(f"  host {receiver}: {type(error).__name__}: {error}")
        released = [holding for holding in self.released if holding.receiver in self.fleet.daemons]
        released = random.sample(released, min(300, len(released)))
        for holding, error in zip(released, await asyncio.gather(*map(read_holding, released))):
            if error is None:
                self.add_violation(
                    f"P1: released coflow {holding.spec.id} was readable on {holding.receiver}"
                )
        return failures

    def print_summary(self) -> None:
        outcomes = collections.Counter(record.outcome for record in self.records)
        log_step(f"{len(self.records)} coflows: {dict(outcomes)}; {dict(self.counts)}")


def run_scenario(
    create_fleet: Callable[[argparse.Namespace], Fleet],
    check_fleet: Callable[[Fleet, StoredHistory, argparse.Namespace], Awaitable[list[str]]],
    description: str,
    add_arguments: Callable[[argparse.ArgumentParser], object] = lambda parser: None,
) -> None:
    """`check_fleet` returns the broken expectations. A violation or a crash is one too."""

    def add_all_arguments(parser: argparse.ArgumentParser) -> None:
        parser.add_argument("--log-directory", type=Path, help="keep the daemons' logs there")
        add_arguments(parser)

    async def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
        _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
        fleet = create_fleet(arguments)
        history = StoredHistory(fleet)
        try:
            problems = await check_fleet(fleet, history, arguments)
            history.print_summary()
        finally:
            fleet.remove_fleet(arguments.log_directory)
        problems += history.violations[:3] + [
            f"host {host} crashed" for host in fleet.crashed_hosts
        ]
        return bool(problems), "; ".join(problems) or "every expectation is met"

    run_reproduction(
        lambda arguments: asyncio.run(check_promise(arguments)), description, add_all_arguments
    )

#!/usr/bin/env python3
"""Checks the histories of run_audit.py against P1, P2 and P4. Exits with 1 after a violation."""

import argparse
import bisect
import dataclasses
import functools
import itertools
import math
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

from audit_history import Record, load_records

STATUS_RANKS = {"pending": 0, "admitted": 1, "demoted": 1, "complete": 2, "missed": 2}
REFUSALS = {"UnavailableError", "ResourceExhaustedError"}
UNCERTAIN_ERRORS = REFUSALS | {"OutcomeUnknownError"}
RELEASE_REFUSALS = {"OutcomeUnknownError", "ResourceExhaustedError"}  # Nothing was released.
# Any other error contradicts a valid request. Reads have their own rules.
ALLOWED_ERRORS = defaultdict(
    lambda: UNCERTAIN_ERRORS,
    send=UNCERTAIN_ERRORS | {"MissedError", "ConflictError"},
    move=UNCERTAIN_ERRORS | {"ConflictError", "NotFoundError"},
    gather=REFUSALS,
    create=REFUSALS,
    reread=set(),
)
# Each API must complete this share of its coflows: on every host, and in every fifth of the run.
MIN_COMPLETE_SHARE = 0.5
MIN_COMPLETE_COUNT = 10
MAX_QUERY_TIMEOUT = 1
# The terms of the repair time in docs/guarantees.md.
HOST_LOSS_TIMEOUT = 30
REPAIR_SECONDS = 2
REPAIR_PORT_SHARE = 0.1


@dataclasses.dataclass
class Call:
    host: int
    request: Record
    result: Record = dataclasses.field(default_factory=dict)  # Empty if the call did not return.
    updates: list[Record] = dataclasses.field(default_factory=list)
    replies: list[Record] = dataclasses.field(default_factory=list)

    def has_succeeded(self) -> bool:
        return bool(self.result) and not self.result.get("error")

    def list_statuses(self) -> list[str]:
        return [record["status"] for record in [*self.updates, self.result] if "status" in record]


class Checker:
    def __init__(
        self,
        histories: dict[int, list[Record]],
        has_separate_clocks: bool = False,
        link_mbps: float = math.inf,
    ) -> None:
        self.repair_rate = REPAIR_PORT_SHARE * link_mbps * 1e6 / 8  # Bytes a second.
        self.restart_times: dict[int, list[float]] = defaultdict(list)
        self.disk_loss_times: dict[int, list[float]] = defaultdict(list)
        self.removal_times: dict[int, float] = {}  # Of the hosts that have left; can be infinite.
        self.drain_times: dict[int, float] = {}
        self.hosts = list(histories)
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.calls: dict[int, dict[str, list[Call]]] = defaultdict(lambda: defaultdict(list))
        self.handler_runs: dict[int, list[tuple[int, Record]]] = defaultdict(list)
        self.stalls: dict[int, list[Record]] = defaultdict(list)
        self.outcomes: dict[str, list[tuple[float, int, bool]]] = defaultdict(list)
        for host, records in histories.items():
            self.index_history(host, records)
        # By caller and handler host: a gather's start, and the apparent delay of its request.
        self.clock_samples: dict[tuple[int, int], list[tuple[float, float]]] = defaultdict(list)
        if has_separate_clocks:
            self.collect_clock_samples()

    def collect_clock_samples(self) -> None:
        for gather_id, runs in self.handler_runs.items():
            call = self.calls[gather_id]["gather"][0]
            for host, run in runs:
                sample = (call.request["time"], run["time"] - call.request["time"])
                bisect.insort(self.clock_samples[call.host, host], sample)

    def convert_time(self, time: float, from_host: int, to_host: int) -> float:
        """Returns the latest reading that the clock of `to_host` can have had at `time`.

        A request arrives after it was sent, so its apparent delay is at least the clocks' offset.
        """
        samples = self.clock_samples[from_host, to_host]
        if from_host == to_host or not samples:
            return time
        index = bisect.bisect(samples, (time, 0))
        return time + min(delay for _, delay in samples[max(0, index - 50) : index + 50])

    def index_history(self, host: int, records: list[Record]) -> None:
        open_calls: dict[str, Call] = {}
        for record in records:
            match record["kind"]:
                case "call":
                    open_calls[record["call"]] = call = Call(host, record)
                    self.calls[record["id"]][record["method"]].append(call)
                case "return":
                    call = open_calls.pop(record["call"])
                    call.result = record
                    self.counts[f"{call.request['method']}: {record.get('error', 'success')}"] += 1
                case "update":
                    open_calls[record["call"]].updates.append(record)
                case "reply":
                    open_calls[record["call"]].replies.append(record)
                case "handler":
                    self.handler_runs[record["id"]].append((host, record))
                case "stall":
                    self.stalls[host].append(record)
                case "fault":
                    self.counts[f"fault: {record['fault']}"] += 1
                    if record["fault"] == "drain":
                        self.drain_times[host] = record["time"]
                case "restart":
                    self.restart_times[host].append(record["time"])
                case "disk_loss":
                    self.disk_loss_times[host].append(record["time"])
                case "command" if record["code"] != 0:
                    self.violations["api/failed-command"].append(f"host {host}: {record}")
                case "excess_worker":
                    self.violations["api/concurrency"].append(f"host {host}: {record}")
                case "end" if record.get("has_left"):
                    self.removal_times[host] = record["removal_time"]
                case "crash":
                    self.violations["crash"].append(f"host {host}: {record}")
                case "job_start":
                    self.counts["job starts"] += 1
                    open_calls.clear()  # The calls of a killed job cannot return.
        for call in () if host in self.removal_times else open_calls.values():
            self.report_violation("P4/unfinished", call)
        if all(record["kind"] != "end" for record in records):
            self.violations["progress"].append(f"the history of host {host} has no end record")

    def report_violation(self, check: str, call: Call, detail: str = "") -> None:
        self.violations[check].append(f"host {call.host}: {detail} {call.request} -> {call.result}")

    def check_histories(self) -> dict[str, list[str]]:
        for calls in self.calls.values():
            for method, method_calls in calls.items():
                for call in method_calls:
                    if self.names_removed_host(call.result):
                        self.counts["requests that named a removed host"] += 1
                        call.result["error"] = "UnavailableError"  # It is checked as a refusal.
                    error = call.result.get("error")
                    if error and method != "read" and error not in ALLOWED_ERRORS[method]:
                        self.report_violation("api/unexpected-error", call)
            if calls["gather"]:
                self.check_gather(calls["gather"][0])
            else:
                self.check_stored_coflow(calls)
        for api in ("audit gather", "limited gather", "stored"):
            self.check_progress(api, sorted(self.outcomes[api]))
        return dict(self.violations)

    def names_removed_host(self, result: Record) -> bool:
        message = result.get("message", "")
        named_hosts = set(map(int, re.findall(r"(?:lead|receiver|to_host) (\d+)", message)))
        return "is not in the cluster" in message and any(
            self.removal_times.get(host, math.inf) <= result["time"] for host in named_hosts
        )

    def check_progress(self, api: str, outcomes: list[tuple[float, int, bool]]) -> None:
        hosts = set(self.hosts) - (set(self.drain_times) if api == "stored" else set())
        groups: dict[str, list[bool]] = {f"host {host}": [] for host in hosts}
        for index, (_, host, is_complete) in enumerate(outcomes):
            groups[f"host {host}"].append(is_complete)
            groups.setdefault(f"fifth {5 * index // len(outcomes) + 1}", []).append(is_complete)
            self.counts.update({f"{api} offered": 1, f"{api} complete": int(is_complete)})
        for name, group in groups.items():
            if sum(group) < max(MIN_COMPLETE_COUNT, MIN_COMPLETE_SHARE * len(group)):
                self.violations["progress"].append(f"{api}, {name}: {sum(group)} of {len(group)}")

    def check_lateness(self, check: str, call: Call, update: Record, deadline: float) -> None:
        """Exempts an update that is late by no more than the job's measured stalls around it."""
        lateness = update["time"] - deadline
        if lateness <= 0:
            return
        window_start = deadline - 0.003  # The library's guard is at least this long.
        stall_time = sum(
            max(0, min(stall["time"], update["time"]) - max(stall["start"], window_start))
            for stall in self.stalls[call.host]
        )
        if lateness <= stall_time:
            self.counts[f"exempt {check}: stalled job"] += 1
        else:
            detail = f"{lateness * 1e3:.1f} ms late, stalled for {stall_time * 1e3:.1f} ms"
            self.report_violation(check, call, detail)

    def check_updates(self, call: Call, deadline: float, expects_notice: bool) -> None:
        statuses = call.list_statuses()
        if statuses != sorted(statuses, key=STATUS_RANKS.__getitem__):
            self.report_violation("P2/backward", call, str(statuses))
        was_refused = not call.updates and call.result.get("error") in REFUSALS
        if not expects_notice or was_refused:
            self.counts["exempt notice: late or refused watch, or killed job"] += 1
            return
        self.counts["notices checked"] += 1
        notices = [
            update
            for update in call.updates
            if update["at_risk"] or update["status"] not in ("pending", "admitted")
        ]
        if notices:
            self.check_lateness("P2/late-notice", call, notices[0], deadline)
        else:
            self.report_violation("P2/no-notice", call)
        if demotions := [update for update in call.updates if update["status"] == "demoted"]:
            self.check_lateness("P2/late-demoted", call, demotions[0], deadline)

    def check_agreement(self, call: Call, statuses: set[str]) -> None:
        if statuses >= {"admitted", "demoted"} or statuses >= {"complete", "missed"}:
            self.report_violation("P2/conflict", call, str(sorted(statuses)))

    def check_gather(self, call: Call) -> None:
        request, result = call.request, call.result
        runs = self.handler_runs[request["id"]]
        for host, run in runs:
            if run["request"] != request["request"] or host not in request["shards"][run["shard"]]:
                self.report_violation("P1/wrong-request", call, f"at host {host}: {run}")
        sent = {(host, run["shard"], run["digest"]) for host, run in runs}
        replies = [reply for reply in call.replies if reply["digest"]]
        self.counts["gather replies verified"] += len(replies)
        for reply in replies:
            if (reply["replica"], reply["shard"], reply["digest"]) not in sent:
                self.report_violation("P1/wrong-bytes", call, str(reply))
        if len({reply["shard"] for reply in call.replies}) < len(call.replies):
            self.report_violation("P1/duplicate", call)
        self.check_agreement(call, set(call.list_statuses()))
        self.check_updates(call, result.get("deadline", 0), "deadline" in result)
        is_complete = result.get("status") == "complete"
        self.counts["shed gathers"] += result.get("miss_reason") == "refused"
        has_enough = result.get("miss_reason") == "enough_replies"
        if has_enough and len(replies) < request.get("min_reply_count", math.inf):
            self.report_violation("api/wrong-result", call, f"{len(replies)} replies")
        outcome = (request["time"], call.host, is_complete or has_enough)
        self.outcomes[f"{request['service']} gather"].append(outcome)
        self.check_handler_runs(call)
        absent = sorted(set(range(len(request["shards"]))) - {reply["shard"] for reply in replies})
        if call.has_succeeded() and (absent != result["absent_shards"] or is_complete and absent):
            self.report_violation("P1/incomplete", call, f"no reply for shards {absent}")
        if is_complete:
            timely_shards = {
                run["shard"]
                for host, run in runs
                if run["time"] <= self.convert_time(result["deadline"], call.host, host)
            }
            if len(timely_shards) < len(replies):
                self.report_violation("P2/late-complete", call)

    def check_handler_runs(self, call: Call) -> None:
        """One incarnation of a node runs a shard's handler at most once before the deadline."""
        deadline = call.request["time"] + call.request["timeout"]
        run_counts = Counter(
            (host, run["shard"], bisect.bisect(self.restart_times[host], run["time"]))
            for host, run in self.handler_runs[call.request["id"]]
            if self.convert_time(run["time"], host, call.host) < deadline
        )
        if repeated := [key for key, count in run_counts.items() if count > 1]:
            self.report_violation("api/repeated-handler", call, f"(host, shard, start) {repeated}")

    def check_stored_coflow(self, calls: dict[str, list[Call]]) -> None:
        create = calls["create"][0]
        every_call = [call for method_calls in calls.values() for call in method_calls]
        statuses = {status for call in every_call for status in call.list_statuses()}
        send_errors = {send.result.get("error") for send in calls["send"] if send.result}
        if "MissedError" in send_errors:
            statuses.add("missed")
        if None in send_errors and not create.request["finish_late"]:
            statuses.add("complete")
        is_complete = "complete" in statuses
        self.outcomes["stored"].append((create.request["time"], create.host, is_complete))
        self.check_agreement(create, statuses)
        if create.has_succeeded():
            self.check_deadline(calls, is_complete)
        if create.result.get("is_shed"):
            self.check_shed_coflow(every_call)
        for reread in calls["reread"]:
            if reread.has_succeeded() and reread.result["digests"] != reread.request["digests"]:
                self.report_violation("P1/wrong-bytes", reread)

        is_acknowledged = is_complete or None in send_errors
        is_acknowledged |= any(watch.result.get("finished_late") for watch in calls["watch"])
        receivers = create.request["receivers"]
        if calls["move"]:
            calls, receivers = self.check_move(calls, is_acknowledged)
        self.check_attempts(calls, is_acknowledged)
        for host in set(receivers):
            flow_ids = {flow_id for flow_id, receiver in enumerate(receivers) if receiver == host}
            reads = [call for call in calls["read"] if call.host == host and call.result]
            releases = [call for call in calls["release"] if call.host == host]
            for read in reads:
                self.check_read(read, flow_ids, releases, is_acknowledged)
                self.check_data_loss(read, flow_ids)
            final_ids = {read.request["flows"][0] for read in reads if read.request["final"]}
            if is_acknowledged and final_ids != flow_ids and host not in self.removal_times:
                self.report_violation("P1/no-final-read", create, f"at host {host}")

    def check_shed_coflow(self, calls: list[Call]) -> None:
        """A shed coflow is missed from the start, so it accepts and delivers nothing."""
        self.counts["shed stored coflows"] += 1
        create = next(call for call in calls if call.request["method"] == "create")
        if create.request["finish_late"] or create.result["timeout"] > MAX_QUERY_TIMEOUT:
            self.report_violation("api/shed-coflow", create, "it must not be shed")
        for call in calls:
            method, result = call.request["method"], call.result
            has_failed = not result or result.get("error") == "MissedError"
            if (
                set(call.list_statuses()) - {"missed"}
                or result.get("miss_reason", "refused") != "refused"
                or result.get("digests")
                or (method == "send" and not has_failed)
            ):
                self.report_violation("api/shed-coflow", call)

    def check_move(
        self, calls: dict[str, list[Call]], is_acknowledged: bool
    ) -> tuple[dict[str, list[Call]], list[int]]:
        """Checks the calls of the old receiver. Returns the others, and the receivers to check."""
        receivers = calls["create"][0].request["receivers"]
        moves = calls["move"]
        from_host, to_host = moves[0].request["from_host"], moves[0].request["to_host"]
        has_moved = any(move.has_succeeded() for move in moves)
        was_refused = all(move.result.get("error") == "ConflictError" for move in moves)
        for move in moves:
            if has_moved and move.result.get("error") == "ConflictError":
                self.report_violation("P4/false-refusal", move, "another call made this move")
        for call in calls["send"] + calls["read"] if was_refused else ():
            if "were moved" in call.result.get("message", ""):
                self.report_violation("P4/false-refusal", call, "every move failed with conflict")
        # Jobs send to the new receiver only after a success, so no other move can be acknowledged.
        if not has_moved and (was_refused or is_acknowledged):
            return calls, receivers
        self.counts["acknowledged coflows with a move"] += is_acknowledged
        remaining = calls.copy()
        remaining["send"] = [s for s in calls["send"] if s.request["receiver"] != from_host]
        remaining["read"] = [read for read in calls["read"] if read.host != from_host]
        for send in calls["send"]:
            if send.request["receiver"] == from_host and send.has_succeeded():
                self.report_violation("P4/moved-success", send)
        for read in calls["read"]:
            if read.host == from_host and read.result.get("status") == "complete":
                self.report_violation("P4/moved-success", read)
        if not has_moved:  # The coflow missed, and either host can be the receiver of the flows.
            remaining["read"] = [read for read in remaining["read"] if read.host != to_host]
        return remaining, [to_host if host == from_host else host for host in receivers]

    @functools.cache
    def compute_repair_end(self, host: int, loss_time: float) -> float:
        """Returns the time by which the copies that `host` lost at `loss_time` must be rebuilt."""
        restarts = [time for time in self.restart_times[host] if time >= loss_time]
        byte_count = 0
        for calls in self.calls.values():
            released = {
                (release.host, flow_id)
                for release in calls["release"]
                if release.has_succeeded() and release.result["time"] < loss_time
                for flow_id in release.request["flows"] or [None]
            }
            byte_count += sum(
                {
                    send.request["flow"]: send.request["size"]
                    for send in calls["send"]
                    if send.has_succeeded()
                    and send.request["time"] < loss_time
                    and host in (send.host, receiver := send.request["receiver"])
                    and not released & {(receiver, None), (receiver, send.request["flow"])}
                }.values()
            )
        start_time = min([*restarts, loss_time + HOST_LOSS_TIMEOUT])
        return start_time + REPAIR_SECONDS + byte_count / self.repair_rate

    def has_lost_both_disks(self, read: Call, flow_id: int) -> bool:
        """Returns whether the disks of both copies of a flow failed within the repair time."""
        sends = self.calls[read.request["id"]]["send"]
        sends = [send for send in sends if send.request["flow"] == flow_id]
        send_time = min((send.request["time"] for send in sends), default=math.inf)
        losses = [
            (time, host)
            for host, times in self.disk_loss_times.items()
            for time in times
            if send_time < time < read.result["time"]
        ]
        senders = {send.host for send in sends if send.result.get("error") != "ConflictError"}
        # A delivery shows that the flow has survived every earlier loss of the receiver's disk.
        delivery_times = [other.request["time"] for other in self.list_deliveries(read, flow_id)]
        survival_time = max((t for t in delivery_times if t < read.request["time"]), default=0)
        for first, second in itertools.combinations(sorted(losses), 2):
            receiver_losses = [time for time, host in (first, second) if host == read.host]
            if len(receiver_losses) != 1 or receiver_losses[0] < survival_time:
                continue
            # Any host can hold the copy of a local flow, or of a sender that was lost or drained.
            is_copy_elsewhere = read.host in senders or any(
                host in senders and time < second[0]
                for time, host in [*losses, *((t, h) for h, t in self.drain_times.items())]
            )
            if {first[1], second[1]} - {read.host} <= senders or is_copy_elsewhere:
                if second[0] <= self.compute_repair_end(first[1], first[0]):
                    return True
        return False

    def has_lost_recomputable_state(self, read: Call) -> bool:
        """Returns whether a restart or a loss permits the error of a recomputable coflow's read."""
        create, error = self.calls[read.request["id"]]["create"][0], read.result["error"]

        def has_failed(host: int) -> bool:
            times = self.restart_times[host] + self.disk_loss_times[host]
            return any(create.request["time"] < time < read.result["time"] for time in times)

        if not create.request["recomputable"] or error not in UNCERTAIN_ERRORS | {"DataLossError"}:
            return False
        return has_failed(read.host) or error != "DataLossError" and has_failed(create.host)

    def list_deliveries(self, read: Call, flow_id: int) -> list[Call]:
        """Returns the reads of the same coflow and host as `read` that delivered `flow_id`."""
        return [
            other
            for other in self.calls[read.request["id"]]["read"]
            if other.host == read.host and flow_id in dict(other.result.get("digests", []))
        ]

    def check_data_loss(self, read: Call, flow_ids: set[int]) -> None:
        """`data_loss` says that no host has a copy, so only a send or an old disk can undo it."""
        selected = read.request["flows"] or list(flow_ids)
        if read.result.get("error") != "DataLossError" or len(selected) != 1:
            return
        sends = self.calls[read.request["id"]]["send"]
        change_times = [time for times in self.disk_loss_times.values() for time in times]
        change_times += [
            send.result.get("time", read.result["time"])
            for send in sends
            if send.request["flow"] == selected[0]
        ]
        for delivery in self.list_deliveries(read, selected[0]):
            if delivery.request["time"] > read.result["time"] and not any(
                read.request["time"] <= time <= delivery.result["time"] for time in change_times
            ):
                self.report_violation("P1/false-data-loss", read)

    def count_handovers(self, read: Call) -> None:
        """Counts a final read that only a copy which a drained sender handed over can answer."""
        self.counts["final reads after a sender's drain and a loss of the receiver's disk"] += any(
            send.has_succeeded()
            and [send.request["flow"]] == read.request["flows"]
            and self.drain_times.get(send.host, math.inf) < loss_time
            for send in self.calls[read.request["id"]]["send"]
            for loss_time in self.disk_loss_times[read.host]
        )

    def check_deadline(self, calls: dict[str, list[Call]], is_complete: bool) -> None:
        create = calls["create"][0]
        lead_deadline = create.result["deadline"]
        for watch in calls["watch"]:
            deadline = self.convert_time(lead_deadline, create.host, watch.host)
            # Away from the lead, the library first waits for the deadline; see guarantees.md.
            is_remote = watch.host != create.host
            margin = min(create.result["timeout"] / 4, 0.25) if is_remote else 0
            began_in_time = watch.result.get("watch_start", deadline) + margin + 0.003 < deadline
            self.check_updates(watch, deadline, began_in_time)
        sent_ids = {
            send.request["flow"]
            for send in calls["send"]
            if send.request["time"] <= self.convert_time(lead_deadline, create.host, send.host)
        }
        if is_complete and len(sent_ids) < len(create.request["receivers"]):
            self.report_violation("P2/late-complete", create)

    def check_attempts(self, calls: dict[str, list[Call]], is_acknowledged: bool) -> None:
        create = calls["create"][0]
        for flow_id in range(len(create.request["receivers"])):
            sends = [send for send in calls["send"] if send.request["flow"] == flow_id]
            sent = {send.request["digest"] for send in sends}
            accepted = {send.request["digest"] for send in sends if send.has_succeeded()}
            accepted |= {
                digest
                for read in calls["read"]
                for read_id, digest in read.result.get("digests", [])
                if read_id == flow_id
            }
            if not accepted <= sent:
                self.report_violation("P1/wrong-bytes", create, f"flow {flow_id}")
            if len(accepted) > 1:
                self.report_violation("P1/two-attempts", create, f"flow {flow_id}")
            if is_acknowledged and not sends:
                self.report_violation("P4/false-success", create, f"flow {flow_id} was never sent")
            for send in sends:
                error = send.result.get("error")
                is_accepted = is_acknowledged and send.request["digest"] in accepted
                if error == "ConflictError" and (is_accepted or len(sent) == 1):
                    self.report_violation("P1/false-conflict", send)
                if error == "MissedError" and is_acknowledged:
                    self.report_violation("P4/false-success", send, "another job saw a success")

    def check_read(
        self, read: Call, flow_ids: set[int], releases: list[Call], is_acknowledged: bool
    ) -> None:
        request, result = read.request, read.result
        released: set[int] = set()  # Confirmed before the read began.
        possibly_released: set[int] = set()  # Requested before the read returned.
        for release in releases:
            has_no_effect = release.result.get("error") in RELEASE_REFUSALS
            if release.request["time"] <= result["time"] and not has_no_effect:
                possibly_released.update(release.request["flows"] or flow_ids)
            if release.has_succeeded() and release.result["time"] <= request["time"]:
                released.update(release.request["flows"] or flow_ids)
        selected = set(request["flows"] or flow_ids)
        expected = selected - possibly_released
        delivered = {flow_id for flow_id, _ in result.get("digests", [])}
        if request["final"]:
            self.counts["final reads of released flows"] += selected <= released
            self.counts["final reads of acknowledged flows"] += is_acknowledged and bool(expected)
            if is_acknowledged and expected:
                self.count_handovers(read)

        error = result.get("error")
        if not error:
            missing = set(result["missing"])
            if delivered & released or (is_acknowledged and selected <= released):
                self.report_violation("P1/read-after-release", read)
            if result.get("status") is None:
                self.report_violation("P1/read-without-status", read)
            if not expected <= delivered | missing <= selected:
                self.report_violation("P1/unreported-absence", read)
            if is_acknowledged and (missing or not expected <= delivered):
                self.report_violation("P1/incomplete", read)
        elif is_acknowledged and expected:
            names_released_flow = bool(request["flows"] and selected & possibly_released)
            # The search for a lost flow ends with `unavailable` only while a member is silent.
            has_silent_member = any(time > request["time"] for time in self.removal_times.values())
            is_loss = error == "DataLossError" or error == "UnavailableError" and has_silent_member
            if error in UNCERTAIN_ERRORS and not request["final"]:
                self.counts[f"exempt read: {error} before the final read"] += 1
            elif self.has_lost_recomputable_state(read):
                self.counts["exempt read: recomputable, after a restart"] += 1
            elif is_loss and any(self.has_lost_both_disks(read, flow_id) for flow_id in expected):
                self.counts["exempt read: two disks failed within the repair time"] += 1
            elif not (error == "NotFoundError" and names_released_flow):
                self.report_violation("P1/lost-data", read)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+", help="hostN.history of every host")
    parser.add_argument(
        "--separate-clocks", action="store_true", help="measure the offsets of the hosts' clocks"
    )
    parser.add_argument(
        "--link-mbps",
        type=float,
        default=math.inf,
        help="of the cluster; without it, the repair time includes no transfer",
    )
    options = parser.parse_args()
    histories = {
        int(path.stem.removeprefix("host")): load_records(path) for path in options.histories
    }
    checker = Checker(histories, options.separate_clocks, options.link_mbps)
    violations = checker.check_histories()
    for name, count in sorted(checker.counts.items()):
        print(f"{count:9} {name}")
    for check, examples in violations.items():
        print(f"{len(examples):9} VIOLATIONS of {check}", *examples[:5], sep="\n    ")
    print("FAILED" if violations else "passed")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Checks the output directory of run_load.py against the promises.

A rule whose name starts with a promise id is a violation. One that starts with "lead" is
suspicious but allowed or dependent on timing. --self-test corrupts a history in several ways and
requires that each corruption is detected. --coflow ID prints the calls of one coflow.
"""

import argparse
import collections
import copy
import json
import math
import sys
from pathlib import Path

STAGES = {"pending": 0, "admitted": 1, "demoted": 1, "complete": 2, "missed": 2}
RELEASES = ("release", "release_lazily", "release_coflows")
LINK_FAULTS = [
    "isolate",
    "drop-inbound",
    "drop-outbound",
    "split",
    "isolate-range",
    "drop-links",
    "loss",
    "send-error",
]
# After a clean stop of its daemon, a client repeats its gathers.
CLEAN_STOPS = ["terminate", "backup", "move-directory", "upgrade", "wrong-file", "full-disk"]
NO_RELEASE_TEXT = "nothing was released"  # Any other failed release may have taken effect.
NOTICE_TOLERANCE_SECONDS = 0.04


class Call:
    def __init__(self, event):
        self.arguments = event
        self.id, self.host, self.uid = event["call"], event["host"], event["uid"]
        self.operation = event.get("operation", "gather")
        self.start_time, self.end_time = event["time"], math.inf
        self.updates, self.error, self.message, self.result, self.digest = [], None, "", None, None

    @property
    def has_succeeded(self):
        return self.end_time < math.inf and self.error is None

    def get_argument(self, name):
        return self.arguments.get(name)

    def describe(self, origin):
        omitted = ("event", "time", "call", "host", "uid", "operation", "coflow")
        arguments = {
            k: v
            for k, v in self.arguments.items()
            if k not in omitted
            and v not in (None, False)
            or k in ("flow", "receiver", "from_host", "to_host")
        }
        updates = [
            f"{u['time'] - origin:.3f}:{u['status']}{'!' * u['at_risk']}" for u in self.updates
        ]
        return (
            f"{self.start_time - origin:8.3f}..{self.end_time - origin:8.3f} host {self.host} uid {self.uid} "
            f"{self.operation} {str(arguments)[:420]} {self.digest or ''} {updates or ''} -> "
            f"{self.error or 'ok'} {self.message[:170]}{str(self.result or '')[:260]}"
        )


def parse_seconds(settings, name, default):
    return float(settings[name].rstrip("s")) if name in settings else default


class Checker:
    def __init__(self, events):
        self.events, self.calls = collections.defaultdict(list), {}
        self.findings, self.counts = collections.defaultdict(list), collections.Counter()
        self.origin = events[0]["time"]
        for event in events:
            kind, call = event["event"], self.calls.get(event.get("call"))
            if kind == "call" or (kind == "start" and "nested" in event):
                self.calls[event["call"]] = Call(event)
            elif kind == "start":
                call.start_time, call.digest = event["time"], event.get("digest")
            elif kind == "update":
                call.updates.append(event)
            elif kind == "end":
                call.end_time, call.error = event["time"], event.get("error")
                call.message, call.result = event.get("message", ""), event.get("result")
            else:
                self.events[kind].append(event)
            self.end_time = event["time"]
            if kind == "run_end":
                break
        settings = self.events["settings"][0]["settings"]
        self.retry_period = parse_seconds(settings, "retry_period", 60)
        self.missed_retention = parse_seconds(settings, "missed_retention", 10)
        self.copy_retention = parse_seconds(settings, "copy_retention", 3600)
        self.removal_times = {e["host"]: e["time"] for e in self.events["host_removed"]}
        self.orphans = {tuple(flow) for e in self.events["orphans"] for flow in e["flows"]}
        self.final_time = min(
            [e["time"] for e in self.events["final_phase"]], default=self.end_time
        )
        self.coflows = collections.defaultdict(list)
        for call in self.calls.values():
            if "coflow" in call.arguments:
                self.coflows[call.arguments["coflow"]].append(call)

    def report(self, rule, subject, *calls):
        details = "".join(f"\n      {call.describe(self.origin)}" for call in calls)
        self.findings[rule].append(f"{subject}{details}")

    def has_fault(self, start_time, end_time, host=None, kinds=None):
        return any(
            e["start_time"] <= end_time
            and e["time"] >= start_time
            and host in (None, e["host"])
            and (e["kind"] in kinds if kinds else e["kind"] != "rotate-key")
            for e in self.events["fault"]
        )

    def is_notice_late(self, call, deadline, notice_time):
        """Whether the notice is later than the tolerance and the job's own stalls explain."""
        if notice_time <= deadline + NOTICE_TOLERANCE_SECONDS:
            return False
        stall_time = sum(
            max(0, min(e["time"], notice_time) - max(e["start_time"], deadline))
            for e in self.events["stall"]
            if (e["host"], e["uid"]) == (call.host, call.uid)
        )
        return notice_time > deadline + NOTICE_TOLERANCE_SECONDS + stall_time

    def has_recovered(self, host, start_time, end_time):
        """Whether `coflow recover` can have started a history on `host` between the two times."""
        return any(
            (e["name"], e["host"]) == ("recover", host)
            and start_time <= e["time"]
            and e["start_time"] <= end_time
            and (e["exit_status"] != 0 or "new history" in e["output"])
            for e in self.events["remedy"]
        )

    def has_lost_disk(self, host, start_time, end_time):
        return any(
            e["host"] == host and start_time <= e["time"] <= end_time
            for e in self.events["disk_loss"]
        )

    def list_disk_losses(self, start_time, end_time, host=None):
        """Returns the simultaneous losses of several disks, with that of `host`, between the times."""
        return [
            e
            for e in self.events["disk_losses"]
            if start_time <= e["time"]
            and e["start_time"] <= end_time
            and (host is None or host in e["hosts"])
        ]

    def check_operator(self):
        for event in self.events["remedy"]:
            subject = f"{event['time'] - self.origin:.3f} {event}"
            self.counts[f"{event['name']} exit status {event['exit_status']}"] += 1
            self.counts["new histories"] += "new history" in event["output"]
            if event["exit_status"] not in (0, 5, 8):
                self.report("O1 a remedy hangs or fails with another error", subject)
            if not event["state"]:
                continue
            if event["exit_status"] != 0:
                self.report("lead the named remedy fails", subject)
            has_cause = self.list_disk_losses(0, event["time"]) or any(
                e["name"] == "recover" and not e["state"] and e["start_time"] < event["time"]
                for e in self.events["remedy"]
            )
            if not has_cause:
                self.report("O2 ordinary faults need an operator", subject)
        may_have_orphans = (
            self.events["disk_loss"]
            or self.events["remedy"]
            or self.has_fault(0, math.inf, kinds=["upgrade", "wrong-file"])
        )
        for event in self.events["orphans"]:
            self.counts["orphans"] += event["count"]
            if event["count"] and not may_have_orphans:
                self.report("O3 orphans after ordinary faults", event)

    def check_all(self):
        self.check_operator()
        for event in self.events["crash"]:
            self.report("X6 process exited by itself", f"{event['time'] - self.origin:.3f} {event}")
        for event in self.events["repair"]:
            if event["nonzero"]:
                self.report("S4 repair gauges stay nonzero", event)
        for event in self.events["leaks"]:
            if event["nonzero"]:
                self.report(
                    "lead gauges after removal" if self.removal_times else "R3 resources remain",
                    event,
                )
        for event in self.events["command"]:
            if event["exit_status"] and event["name"] != "top":
                self.report("lead command failed", f"{event['time'] - self.origin:.3f} {event}")
        for event in self.events["metrics"]:
            for name in (
                "flows_lost",
                "checksum_failures",
                "malformed_datagrams",
                "copies_damaged",
                "duplicate_host_reports",
            ):
                if event["metrics"] and event["metrics"][name]:
                    self.report(
                        f"lead counter {name}", f"host {event['host']}: {event['metrics'][name]}"
                    )
        for call in self.calls.values():
            self.counts[
                f"{call.operation} {call.error or ('ok' if call.has_succeeded else 'unfinished')}"
            ] += 1
            if (
                call.end_time == math.inf
                and self.events["run_end"]
                and self.end_time - call.start_time > 45
                and "nested" not in call.arguments
            ):
                self.report(
                    f"B9 {call.operation} never ends", f"coflow {call.get_argument('coflow')}", call
                )
            if call.error in ("UnexpectedException", "CoflowError"):
                self.report("Y8 internal error", f"coflow {call.get_argument('coflow')}", call)
            if call.operation == "gather" and call.has_succeeded:
                self.check_gather(call)
        self.check_handlers()
        for coflow_id, calls in self.coflows.items():
            if calls[0].has_succeeded:
                CoflowChecker(self, coflow_id, calls).check_all()

    def check_handlers(self):
        previous_runs = {}
        for event in self.events["handler"]:
            key = event["host"], event["seed"], event["shard"]
            if (
                key in previous_runs
                and not self.has_fault(previous_runs[key], event["time"], event["host"])
                and not self.has_fault(previous_runs[key], event["time"], kinds=CLEAN_STOPS)
            ):
                self.report("G6 handler ran twice", event)
            previous_runs[key] = event["time"]
            if (
                event["shard_id"] != 100 + 3 * event["shard"]
                or event["metadata"] != event["seed"].split("/")[0]
            ):
                self.report("Q12 wrong shard id or metadata", event)
            if event["caller_uid"] != event["uid"]:
                self.report("Q16 request of another uid", event)

    def check_gather(self, call):
        plan = call.get_argument("plan") or call.get_argument("nested")
        replies, updates = call.result["replies"], call.result["updates"]
        final, shard_count = updates[-1], len(plan["shards"])
        answered = {reply[0] for reply in replies if reply[3] is None}
        self.counts[f"gather {final['status']} {final['reason']}"] += 1

        def check_rule(condition, rule):
            if not condition:
                self.report(rule, f"gather {plan['seed']} {replies} {updates}"[:900], call)

        check_rule(
            len({reply[0] for reply in replies}) == len(replies), "G2 two results of a shard"
        )
        check_rule(all(reply[2] or reply[3] for reply in replies), "G1 wrong reply bytes")
        check_rule(
            all(r[1] in plan["shards"][r[0]] for r in replies),
            "G10 result of a host that is no replica",
        )
        check_rule(
            all(
                r[3].endswith(f"injected {plan['seed']}/{r[0]}")
                for r in replies
                if "injected" in (r[3] or "")
            ),
            "Q1 error of another request",
        )
        statuses = [u["status"] for u in updates]
        check_rule(
            [STAGES[s] for s in statuses] == sorted(STAGES[s] for s in statuses)
            and not {"admitted", "demoted"} <= set(statuses),
            "G3 status moves backward",
        )
        check_rule(final["reply_count"] == len(answered), "Q2 wrong reply_count")
        check_rule(
            final["status"] != "complete" or len(answered) == shard_count,
            "G1 complete without a reply",
        )
        check_rule(
            set(final["absent_shards"]) == set(range(shard_count)) - answered,
            "Q2 wrong absent_shards",
        )
        minimum = plan["options"].get("min_reply_count", 0)
        is_calm = not self.has_fault(call.start_time - 2, call.end_time)
        check_rule(
            {
                "enough_replies": len(answered) >= minimum > 0,
                "shard_failed": len(replies) == shard_count > len(answered),
                "deadline": final["time"] >= final["deadline"] - 0.002,
                "cancelled": "cancel_delay" in plan or "nested" in call.arguments,
                "node_lost": self.has_fault(call.start_time - 1, call.end_time, call.host),
            }.get(final["reason"], True),
            f"Q4 wrong miss_reason {final['reason']}",
        )
        notice_time = next(
            u["time"] for u in updates if u["at_risk"] or u["status"] not in ("pending", "admitted")
        )
        check_rule(
            not self.is_notice_late(call, max(final["deadline"], call.start_time), notice_time),
            "G3 late notice",
        )
        if "parent_deadline" in call.arguments:
            check_rule(
                final["deadline"] <= max(call.arguments["parent_deadline"], call.end_time) + 0.001,
                "Q15 nested deadline exceeds the parent's",
            )
        check_rule(
            not (
                is_calm
                and final["reason"] in ("deadline", "refused")
                and "nested" not in plan
                and plan["options"].get("timeout", 0) - max(r[1] for r in plan["replies"]) * 3 > 3
            ),
            "lead gather misses without a fault",
        )
        check_rule(
            not (is_calm and any(r[3] and "injected" not in r[3] for r in replies))
            or "nested" in call.arguments,
            "lead shard error without a fault",
        )
        check_rule(
            final["reason"] != "deadline"
            or self.has_fault(final["deadline"] - 3, final["deadline"])
            or "nested" in plan
            or self.removal_times
            or plan["options"].get("timeout", 0) < 5
            or max(r[1] for r in plan["replies"]) > 0.5,
            "lead gather does not resume after a fault",
        )

    def check_stamps(self, directory):
        """Promises B8, S16 and S26: no sender uses the normal priority 200 ms after a demotion."""
        stamps, gather_keys, dscp_values = (
            collections.defaultdict(list),
            set(),
            collections.defaultdict(set),
        )
        for path in directory.glob("*.stamps"):
            clock_offset = int(path.stem.split("_")[2]) if "_" in path.stem else 0
            for line in path.read_bytes().replace(b"\0", b"").split(b"\n")[:-1]:
                time_ns, kind, key, value, _ = line.split(b",")
                if kind == b"4":
                    dscp_values[key].add(int(value))
                elif kind == b"3":
                    gather_keys.add(key)
                elif kind in (b"0", b"1"):
                    stamps[key].append((int(time_ns) / 1e9 - clock_offset, kind == b"1", path.stem))
        for key, values in dscp_values.items():
            if not (values <= {24, 8} or values <= {16, 8}):
                self.report("S26 mixed or unknown DSCP values", f"key {key.decode()}: {values}")
        for key, entries in stamps.items():
            demotion_times = {}
            for stamp_time, is_demoted, incarnation in entries:
                if is_demoted:
                    demotion_times.setdefault(incarnation, stamp_time)
                elif incarnation in demotion_times and "_" in incarnation:
                    self.report(
                        f"{'G4' if key in gather_keys else 'S26'} a sender returns to the normal priority",
                        f"key {key.decode()}: {incarnation} demoted at "
                        f"{demotion_times[incarnation] - self.origin:.3f}, normal at {stamp_time - self.origin:.3f}",
                    )
                    break
            demotion = min((entry for entry in entries if entry[1]), default=None)
            self.counts["stamped coflows, demoted" if demotion else "stamped coflows"] += 1
            late = [
                entry
                for entry in entries
                if demotion
                and not entry[1]
                and entry[0] > demotion[0] + 0.2
                and not self.has_fault(entry[0] - 0.2, entry[0])
            ]
            # Nobody knows of a sender before its first datagram, so a lone burst is no split.
            is_sustained = any(
                not other[1] and other[2] == entry[2] and entry[0] - 0.5 < other[0] < entry[0] - 0.2
                for entry in late[:50]
                for other in entries
            )
            # After `coflow recover`, no lead tells a repeated Send of the demotion.
            if late and not any(
                self.has_recovered(host, demotion[0], late[0][0])
                for host in {event["host"] for event in self.events["remedy"]}
            ):
                self.report(
                    "lead gather priorities differ"
                    if key in gather_keys
                    else "B8 priorities differ"
                    if is_sustained and len(late) > 3
                    else "lead late sender starts at the normal priority",
                    f"key {key.decode()}: {demotion[2]} demoted at {demotion[0] - self.origin:.3f}; "
                    f"{late[0][2]} normal at {late[0][0] - self.origin:.3f} to {max(late)[0] - self.origin:.3f}, "
                    f"{len(late)} stamps",
                )


class CoflowChecker:
    def __init__(self, checker, coflow_id, calls):
        self.checker, self.id, self.creation = checker, coflow_id, calls[0]
        self.options = self.creation.arguments["options"]
        self.receivers = {flow[0]: flow[1] for flow in self.creation.arguments["flows"]}
        self.foreign_calls = [call for call in calls if call.uid != self.creation.uid]
        self.unlisted_sends = [
            c for c in calls if c.operation == "send" and c.arguments["flow"] not in self.receivers
        ]
        self.calls = [
            c for c in calls[1:] if c.uid == self.creation.uid and c not in self.unlisted_sends
        ]
        self.deadline = self.creation.end_time + self.options["timeout"]
        self.sends, self.moves = self.list_calls("send"), self.list_calls("move_receiver")
        # Each is (time, status, is_success, is_final, call).
        self.observations = []
        for call in self.calls:
            updates = list(call.updates)
            if call.has_succeeded and call.operation in ("cancel", "get_status"):
                updates.append({**call.result, "time": call.end_time})
            if call.has_succeeded and call.operation.endswith("_coflows"):
                updates += [
                    {**r["update"], "time": call.end_time} for r in call.result if r["update"]
                ]
            for update in updates:
                is_success = update["status"] == "complete" or update["finished_late"]
                self.observations.append(
                    (update["time"], update["status"], is_success, update["is_final"], call)
                )
            if call.has_succeeded and call.operation == "read" and call.result["status"]:
                is_success = call.result["status"] == "complete"
                self.observations.append(
                    (
                        call.end_time,
                        call.result["status"],
                        is_success,
                        is_success or not self.options["finish_late"],
                        call,
                    )
                )
            if call.error == "MissedError" or (call.operation == "send" and call.has_succeeded):
                status = (
                    "missed" if call.error else None if self.options["finish_late"] else "complete"
                )
                self.observations.append((call.end_time, status, call.has_succeeded, True, call))
        self.observations.sort(key=lambda observation: observation[0])
        self.success = next((o for o in self.observations if o[2]), None)
        self.failure = next((o for o in self.observations if o[3] and not o[2]), None)
        self.final_receivers, self.has_uncertain_move, self.move_times = (
            dict(self.receivers),
            False,
            {},
        )
        for call in {
            (c.arguments["from_host"], c.arguments["to_host"]): c for c in self.moves
        }.values():
            from_host, to_host = call.arguments["from_host"], call.arguments["to_host"]
            if call.has_succeeded:
                self.move_times[from_host] = call.end_time
                self.final_receivers = {
                    k: to_host if v == from_host else v for k, v in self.final_receivers.items()
                }
            elif call.error not in ("ConflictError", "InvalidArgumentError"):
                self.has_uncertain_move = True
        hosts = {call.host for call in calls} | set(self.receivers.values())
        self.has_removed_host = bool(hosts & set(checker.removal_times))
        self.first_send_times = {}
        for call in self.sends:
            if (
                self.has_uncertain_move
                or self.final_receivers[call.arguments["flow"]] == call.arguments["receiver"]
            ):
                flow_id = call.arguments["flow"]
                self.first_send_times[flow_id] = min(
                    call.start_time, self.first_send_times.get(flow_id, math.inf)
                )
        self.last_send_time = max(
            self.first_send_times.get(key, math.inf) for key in self.receivers
        )

    def list_calls(self, *operations):
        return [call for call in self.calls if call.operation in operations]

    def report(self, rule, *calls):
        self.checker.report(
            rule, f"coflow {self.id} lead {self.creation.host} {self.options}", *calls
        )

    def check_all(self):
        self.checker.counts[
            "coflows " + ("succeeded" if self.success else "failed" if self.failure else "unknown")
        ] += 1
        self.checker.counts["coflows shed"] += self.creation.result["is_shed"]
        self.check_statuses()
        for call in self.list_calls("watch", "open_and_watch"):
            self.check_watch(call)
        self.check_attempts()
        for call in self.list_calls("read"):
            if (
                call.end_time < math.inf
                and call.error != "JobKilled"
                and not self.has_uncertain_move
            ):
                self.check_read(call)
        self.check_final_reads()
        self.check_errors()
        self.check_progress()

    def has_succeeded_before(self, call):
        """With finish_late, a coflow can succeed after `call` has failed, by repeated requests."""
        return self.success[0] < call.end_time or not self.options["finish_late"]

    def has_lost_history(self, call):
        """Whether the operator or several lost disks can have left a host of `call` in doubt."""
        checker, interval = self.checker, (self.creation.start_time, call.end_time)
        hosts = {call.host, self.creation.host, call.arguments.get("receiver", call.host)}
        return any(
            checker.list_disk_losses(*interval, host)
            or checker.has_recovered(host, *interval)
            or checker.has_fault(call.start_time - 8, call.end_time, host, ["missing-quorum"])
            for host in hosts
        )

    def can_undo_release(self, release, read):
        """Whether the host has lost its disk after `release`, and was then recovered before `read`."""
        return any(
            event["host"] == read.host
            and release.start_time <= event["time"]
            and self.checker.has_recovered(read.host, event["time"], read.end_time)
            for event in self.checker.events["disk_loss"]
        )

    def can_lose_both_copies(self, flow_id, end_time=math.inf):
        """Whether the receiver and a holder of the flow have lost it at once, before `end_time`."""
        checker, start_time = self.checker, self.creation.start_time
        receiver = self.final_receivers[flow_id]
        sends = [call for call in self.sends if call.arguments["flow"] == flow_id]
        senders = {call.host for call in sends}
        for losses in checker.list_disk_losses(start_time, end_time, receiver):
            loss_time = losses["start_time"]
            backup_times = {
                event["host"]: event.get("backup_time", 0)
                for event in checker.events["disk_loss"]
                if loss_time <= event["time"] <= losses["time"]
            }
            # Unless it has lost the flow before, a backup that began after the success has it.
            if backup_times[receiver] > self.success[0] and not checker.has_lost_disk(
                receiver, start_time, loss_time
            ):
                continue
            # A host's list can lack a copy that was arriving.
            is_settled = self.success[0] < loss_time and not checker.has_fault(
                loss_time - 0.5, loss_time + 2, kinds=LINK_FAULTS
            )
            for host, coflow_ids in zip(losses["hosts"], losses["copies"]):
                is_listed = coflow_ids is None or not is_settled or self.id in coflow_ids
                has_moved_copy = (
                    receiver in senders
                    or any(checker.has_fault(start_time - 8, loss_time, h) for h in senders)
                    or checker.has_fault(start_time - 8, losses["time"], kinds=LINK_FAULTS)
                )
                is_sender_loss = host in senders and backup_times[host] < self.success[0]
                if host != receiver and is_listed and (is_sender_loss or has_moved_copy):
                    return True
        return False

    def check_final_reads(self):
        """Each acknowledged flow that no job has released is read, or else exported as an orphan."""
        if (
            not self.success
            or self.options["recomputable"]
            or self.options["retention"] not in (0, 3600)
            or self.has_uncertain_move
            or self.creation.host in self.checker.removal_times
        ):
            return
        counts, orphans = self.checker.counts, self.checker.orphans
        digests = collections.defaultdict(set)
        for call in self.sends:
            if call.error != "ConflictError":
                digests[call.arguments["flow"]].add(call.digest)
        for flow_id, host in self.final_receivers.items():
            calls = [call for call in self.calls if call.host == host]
            reads = [c for c in calls if c.operation == "read" and c.get_argument("is_final")]
            is_released = any(e["host"] == host for e in self.checker.events["prune"]) or any(
                call.operation in RELEASES
                and not call.get_argument("is_final")
                and flow_id in (call.get_argument("flow_ids") or [flow_id])
                for call in calls
            )
            if is_released or not reads:
                continue
            results = [
                c.result for c in reads if c.has_succeeded and flow_id in dict(c.result["flows"])
            ]
            if results and results[0]["status"]:
                counts["final flows read"] += 1
            elif self.can_lose_both_copies(flow_id) and not results:
                is_orphan = any((self.id, flow_id, d) in orphans for d in digests[flow_id])
                counts[
                    f"final flows {'exported as orphans' if is_orphan else 'lost with both disks'}"
                ] += 1
            elif not self.has_lost_history(reads[0]):
                self.report("B4 the final read lacks a flow", self.success[4], *reads[:2])
            elif results:
                counts["final flows read without a status"] += 1
            elif not any((self.id, flow_id, d) in orphans for d in digests[flow_id]):
                self.report("B4 a daemon has erased the last copy", self.success[4], *reads[:2])
            elif self.checker.list_disk_losses(self.creation.start_time, math.inf, host):
                counts["final flows exported as orphans"] += 1
            else:  # The receiver's own disk, or its witnesses, have kept the manifest.
                self.report("B4 only an orphan is left of a flow", self.success[4], *reads[:2])

    def check_statuses(self):
        first = {}
        for observation in self.observations:
            first.setdefault(observation[1], observation)
        for one, other in [("admitted", "demoted"), ("complete", "missed")]:
            if one in first and other in first:
                self.report(f"S11 both {one} and {other}", first[one][4], first[other][4])
        if self.success and self.failure:
            self.report("S2 both a success and a final miss", self.success[4], self.failure[4])
        if self.success and self.last_send_time > self.success[0]:
            self.report("B10 success before a flow was sent", self.success[4])
        if "complete" in first and self.last_send_time > self.deadline:
            self.report("S19 complete with a flow sent after the deadline", first["complete"][4])
        for call in self.list_calls("get_status", "cancel"):
            if not call.has_succeeded:
                continue
            stage = STAGES[call.result["status"]]
            earlier = [
                o[4] for s, o in first.items() if s and STAGES[s] > stage and o[0] < call.start_time
            ]
            if earlier:
                self.report("B5 get_status moves backward", earlier[0], call)
            if call.operation == "cancel" and not call.result["is_final"]:
                self.report("A6 cancel returns no final status", call)
        for call in self.calls:
            result = call.result if isinstance(call.result, dict) else {}
            if result.get("reason") == "cancelled" and not any(
                c.start_time < call.end_time for c in self.list_calls("cancel")
            ):
                self.report("X4 cancelled without a cancel of its owner", call)
            if (
                result.get("reason") == "deadline"
                and call.end_time < self.deadline - 0.4 * self.options["timeout"] - 0.1
            ):
                self.report("lead missed long before the deadline", call)
                break

    def check_watch(self, call):
        stages = [STAGES[update["status"]] for update in call.updates]
        steps = [(u["status"], u["is_final"]) for u in call.updates if not u["at_risk"]]
        if stages != sorted(stages):
            self.report("B5 watch moves backward", call)
        if len(set(steps)) != len(steps):
            self.report("A7 watch repeats a step", call)
        if (
            self.creation.result["is_shed"]
            and call.has_succeeded
            and (len(call.updates) != 1 or call.result["reason"] != "refused")
        ):
            self.report("A10 shed coflow has other updates", call)
        notice_time = min(
            [
                u["time"]
                for u in call.updates
                if u["at_risk"] or u["status"] not in ("pending", "admitted")
            ]
            + [call.end_time, self.checker.end_time]
        )
        is_early_watch = call.start_time < self.creation.start_time + self.options["timeout"] - min(
            self.options["timeout"] / 4, 0.25
        )
        if (
            is_early_watch
            and call.error != "JobKilled"
            and "client was destroyed" not in call.message
            and self.checker.is_notice_late(call, self.deadline, notice_time)
        ):
            self.report("S12 late notice", call)
        if any(u["deadline"] and u["deadline"] > self.deadline + 0.001 for u in call.updates):
            excess = max(u["deadline"] or 0 for u in call.updates) - self.deadline
            self.checker.report(
                "A9 deadline is later than the true one",
                f"coflow {self.id} by {excess:.3f} s",
                self.creation,
                call,
            )

    def check_attempts(self):
        accepted = collections.defaultdict(dict)
        sent = {
            (call.arguments["flow"], call.arguments["receiver"], call.digest) for call in self.sends
        }
        for call in self.calls:
            if call.operation == "send" and call.has_succeeded:
                accepted[call.arguments["flow"]].setdefault(call.digest, call)
                if (
                    not self.has_uncertain_move
                    and call.arguments["receiver"] != self.final_receivers[call.arguments["flow"]]
                ):
                    self.report("S21 send to a moved receiver succeeds", call)
            elif call.operation == "read" and call.has_succeeded:
                for flow_id, digest in call.result["flows"]:
                    if (flow_id, call.host, digest) not in sent:
                        self.report("B2 read returns bytes that no job sent", call)
                    if call.result["status"] and not (self.failure and self.moves):
                        accepted[flow_id].setdefault(digest, call)
        for calls in accepted.values():
            if len(calls) > 1:
                self.report("B3 two attempts of a flow are accepted", *calls.values())
        for call in self.sends:
            flow_id = call.arguments["flow"]
            if call.error != "ConflictError":
                continue
            if "were moved" in call.message:
                if (
                    not self.has_uncertain_move
                    and call.arguments["receiver"] not in self.move_times
                ):
                    self.report("S21 conflict for a move that was not made", call)
            elif call.digest in accepted[flow_id] and self.success:
                self.report(
                    "lead local conflict for the accepted attempt"
                    if "this host is sending" in call.message
                    else "S2 conflict for the accepted attempt",
                    call,
                    accepted[flow_id][call.digest],
                )

    def check_read(self, call):
        checker, selection = self.checker, call.get_argument("flow_ids")
        releases = [c for c in self.list_calls(*RELEASES) if c.host == call.host]
        own_flows = {key for key, host in self.final_receivers.items() if host == call.host}
        expected = set(selection or own_flows)
        possibly_released, released, irrevocably_released = set(), set(), set()
        for release in releases:
            flow_ids = set(release.get_argument("flow_ids") or self.receivers)
            if release.start_time < call.end_time and NO_RELEASE_TEXT not in release.message:
                possibly_released |= flow_ids
            is_confirmed = release.operation == "release" or (
                release.operation == "release_coflows" and release.result
            )
            if release.has_succeeded and release.end_time < call.start_time and is_confirmed:
                released |= flow_ids
                if not self.can_undo_release(release, call):
                    irrevocably_released |= flow_ids
        retention = self.options["retention"]
        if not self.success and not retention:
            retention = max(
                checker.missed_retention, min(self.options["timeout"], checker.copy_retention)
            )
        earliest_end_time = self.last_send_time if self.success else self.creation.start_time
        is_pruned = any(
            e["host"] == call.host and e["time"] < call.end_time for e in checker.events["prune"]
        )
        if is_pruned or (retention and call.end_time > earliest_end_time + 0.8 * retention):
            possibly_released |= set(self.receivers)
        if call.has_succeeded:
            flow_ids, missing = [flow[0] for flow in call.result["flows"]], set(
                call.result["missing"]
            )
            if (
                flow_ids != sorted(set(flow_ids))
                or missing & set(flow_ids)
                or len(missing) < len(call.result["missing"])
            ):
                self.report("A2 flows are unsorted or duplicated", call)
            if (released if call.result["status"] else irrevocably_released) & set(flow_ids):
                self.report("S9 released flow is readable", *releases, call)
            if call.start_time > self.move_times.get(call.host, math.inf) and (
                call.result["status"] or flow_ids
            ):
                self.report(
                    "S21 read at a moved receiver succeeds"
                    if call.result["status"]
                    else "lead read without a status at a moved receiver",
                    *self.moves,
                    call,
                )
            if call.result["status"] and call.host not in self.move_times:
                if self.success and (missing or expected - set(flow_ids) - possibly_released):
                    self.report("B1 read of a success lacks flows", call)
                elif self.failure and expected - set(flow_ids) - missing - possibly_released:
                    self.report(
                        "lead allow_unknown_status omits missing ids"
                        if call.arguments.get("options", {}).get("allow_unknown_status")
                        else "A2 read of a miss omits missing ids",
                        *self.moves,
                        call,
                    )
                if set(flow_ids) - expected:
                    self.report("B3 read returns flows of another receiver", call)
                first_read_time = min(
                    c.end_time
                    for c in self.list_calls("read")
                    if c.host == call.host and c.has_succeeded and c.result["status"]
                )
                if (
                    flow_ids
                    and retention
                    and call.start_time > first_read_time + 1.3 * retention + 2
                    and not checker.has_fault(first_read_time - 3, call.end_time, call.host)
                ):
                    self.report("A3 flows outlive their retention", call)
            return
        if call.host in self.move_times or not own_flows:
            return
        if call.error == "NotFoundError":
            if not expected & possibly_released or (
                not selection and self.success and own_flows - possibly_released
            ):
                self.report(
                    "B4 not_found without a release"
                    if self.success
                    else "S19 not_found without a release",
                    call,
                )
        elif self.success and not self.options["recomputable"]:
            if call.error == "DataLossError":
                if not any(
                    self.can_lose_both_copies(flow_id, call.end_time)
                    for flow_id in expected & own_flows - irrevocably_released
                ):
                    self.report(
                        "lead data_loss after an unconfirmed release"
                        if expected & possibly_released - released
                        else "S8 data_loss for released flows"
                        if expected <= released
                        else "B4 data_loss",
                        *releases,
                        call,
                    )
            elif (
                not own_flows <= possibly_released
                and not checker.has_fault(call.start_time - 8, call.end_time)
                and self.has_succeeded_before(call)
                and not self.has_lost_history(call)
            ):
                is_lead_lost = any(
                    e["host"] == self.creation.host and not e["was_drained"]
                    for e in checker.events["host_removed"]
                )
                self.report(
                    "lead known bug K7"
                    if is_lead_lost
                    else f"B4 acknowledged flows give {call.error}",
                    self.success[4],
                    call,
                )

    def has_concurrent_read_error(self, release):
        """Whether `release` has the error of a Read that was unfinished at its start."""
        return "earlier Read" in release.message and any(
            (call.operation, call.host, call.error) == ("read", release.host, release.error)
            and call.start_time <= release.start_time <= call.end_time
            for call in self.calls
        )

    def check_errors(self):
        checker = self.checker
        for call in self.unlisted_sends:
            if call.has_succeeded:
                self.report("B10 send of an unlisted flow succeeds", call)
        for call in self.foreign_calls:
            if call.has_succeeded and not (call.operation.endswith("_coflows") and not call.result):
                self.report("X4 call of another uid succeeds", call)
        for call in self.calls:
            if call.error in (None, "JobKilled") or self.has_removed_host:
                continue
            if call.error in ("OutcomeUnknownError", "UnavailableError") and self.has_lost_history(
                call
            ):
                continue
            if "is not in the cluster" in call.message and checker.has_fault(
                call.start_time, call.end_time, call.host, ["wrong-file"]
            ):
                continue
            if call.operation == "release" and self.has_concurrent_read_error(call):
                continue
            is_expected = call.error in {
                "send": ("MissedError", "ConflictError"),
                "read": ("MissedError", "NotFoundError"),
                "move_receiver": ("ConflictError",),
            }.get(call.operation, ())
            if (
                call.error in ("InvalidArgumentError", "PermissionDeniedError")
                or (call.error == "DataLossError" and call.operation != "read")
                or (call.error == "ConflictError" and not is_expected)
            ):
                self.report(
                    "lead known bug K8"
                    if self.moves and self.failure and call.operation == "send"
                    else f"A5 valid {call.operation} gives {call.error}",
                    call,
                )
            elif (
                not is_expected
                and call.end_time < self.deadline + checker.retry_period
                and not checker.has_fault(self.creation.start_time - 8, call.end_time)
            ):
                self.report(f"lead {call.operation} gives {call.error} without a fault", call)
            elif (
                self.success
                and call.error == "OutcomeUnknownError"
                and not self.options["recomputable"]
                and call.end_time
                < self.deadline + checker.retry_period * 0.8 - self.options["timeout"] * 0.2
                and "has succeeded, but" not in call.message
                and self.has_succeeded_before(call)
                and not checker.has_fault(call.start_time - 5, call.end_time)
            ):
                self.report(
                    f"S15 {call.operation} of a recent success gives outcome_unknown",
                    self.success[4],
                    call,
                )

    def check_progress(self):
        checker = self.checker
        opens = [
            c for c in self.list_calls("open", "open_and_watch") if c.has_succeeded or c.updates
        ]
        cancel_time = min([c.start_time for c in self.list_calls("cancel")] + [checker.final_time])
        is_refused = any(
            isinstance(c.result, dict)
            and c.result.get("reason") == "refused"
            or "refused" in c.message
            or c.error == "ResourceExhaustedError"
            for c in self.calls
        )
        if (
            self.success
            or not opens
            or self.has_removed_host
            or self.has_uncertain_move
            or is_refused
        ):
            return
        ready_time = max(self.last_send_time, opens[0].start_time)
        end_time = cancel_time if self.options["finish_late"] else min(cancel_time, self.deadline)
        can_resume = self.options["timeout"] > 1 and not self.options["recomputable"]
        has_lost_lead = any(
            e["host"] == self.creation.host and self.creation.start_time < e["time"] < end_time
            for e in checker.events["node_start"]
        )
        if (
            end_time - ready_time > 6
            and not checker.has_fault(end_time - 6, end_time)
            and (
                not has_lost_lead
                or (can_resume and any(o[1] in ("admitted", "missed") for o in self.observations))
            )
        ):
            self.report("lead coflow does not finish after the faults healed", self.creation)


def load_events(directory):
    with (directory / "history.jsonl").open() as history:
        return [json.loads(line) for line in history if line.endswith("\n")]


def check_directory(directory, example_count=2, rule_filter=""):
    checker = Checker(load_events(directory))
    checker.check_all()
    checker.check_stamps(directory)
    print("faults:", dict(collections.Counter(event["kind"] for event in checker.events["fault"])))
    print("counts:", dict(sorted(checker.counts.items())))
    for rule, findings in sorted(checker.findings.items()):
        print(f"== {rule}: {len(findings)}")
        for finding in findings[:example_count] if rule_filter in rule else []:
            print("  ", finding)
    return [
        f"{rule}: {len(found)}"
        for rule, found in sorted(checker.findings.items())
        if not rule.startswith("lead")
    ]


def run_self_test(directory):
    """Returns True if every corruption of the history adds findings of the expected rule."""
    events = load_events(directory)
    baseline = Checker(events)
    baseline.check_all()

    def is_complete_read(call):
        return (
            call.operation == "read"
            and call.has_succeeded
            and call.result["status"] == "complete"
            and call.result["flows"]
        )

    def is_complete_gather(call):
        return (
            call.operation == "gather"
            and call.has_succeeded
            and call.result["updates"][-1]["status"] == "complete"
        )

    def is_complete_status(call):
        return (
            call.operation == "get_status"
            and call.has_succeeded
            and call.result["status"] == "complete"
        )

    def is_release_before_not_found(call):
        return call.operation in RELEASES and any(
            (other.operation, other.host, other.error) == ("read", call.host, "NotFoundError")
            for other in baseline.coflows[call.get_argument("coflow")]
        )

    def is_read_after_release(call):
        return (call.operation, call.error) == ("read", "NotFoundError") and any(
            (other.operation, other.host) == ("release", call.host)
            and other.has_succeeded
            and other.end_time < call.start_time
            and not other.get_argument("flow_ids")
            for other in baseline.coflows[call.get_argument("coflow")]
        )

    def return_first_flow(event):
        creation = baseline.coflows[baseline.calls[event["call"]].get_argument("coflow")][0]
        flows = [[creation.arguments["flows"][0][0], "0:0"]]
        event.update(error=None, result={"status": None, "missing": [], "flows": flows})

    corruptions = [
        ("S9", is_read_after_release, return_first_flow),
        ("B2", is_complete_read, lambda e: e["result"]["flows"][0].__setitem__(1, "0:bad")),
        ("B1 ", is_complete_read, lambda e: e["result"]["flows"].pop()),
        ("B4 data_loss", is_complete_read, lambda e: e.update(error="DataLossError")),
        ("B4 not_found", is_complete_read, lambda e: e.update(error="NotFoundError")),
        (
            "B4 not_found",
            is_release_before_not_found,
            lambda e: e.update(error="OutcomeUnknownError", message=NO_RELEASE_TEXT),
        ),
        ("S11", is_complete_status, lambda e: e["result"].update(status="missed")),
        ("B5", is_complete_status, lambda e: e["result"].update(status="pending", is_final=False)),
        ("B3", lambda c: "other bytes was accepted" in c.message, lambda e: e.pop("error")),
        ("S21", lambda c: c.operation == "send" and "moved" in c.message, lambda e: e.pop("error")),
        (
            "S2 ",
            lambda c: c.operation == "send" and c.error == "MissedError",
            lambda e: e.pop("error"),
        ),
        ("X4", lambda c: c.error == "PermissionDeniedError", lambda e: e.pop("error")),
        ("B9", lambda c: c.operation == "send", lambda e: e.update(event="omitted")),
        ("G1", is_complete_gather, lambda e: e["result"]["replies"].pop()),
        (
            "G2",
            is_complete_gather,
            lambda e: e["result"]["replies"].append(e["result"]["replies"][0]),
        ),
    ]
    is_detected = []
    for prefix, is_target, corrupt_event in corruptions:
        target_ids = [call.id for call in baseline.calls.values() if is_target(call)]
        call_ids = set(target_ids[:: 1 + len(target_ids) // 100])
        corrupted = list(events)
        for index, event in enumerate(events):
            if event["event"] == "end" and event["call"] in call_ids:
                corrupted[index] = copy.deepcopy(event)
                corrupt_event(corrupted[index])
        checker = Checker(corrupted)
        checker.check_all()
        added_count = sum(
            len(found) - len(baseline.findings.get(rule, []))
            for rule, found in checker.findings.items()
            if rule.startswith(prefix)
        )
        print(f"{prefix}: {len(call_ids)} corrupted calls, {added_count} new findings")
        is_detected.append(added_count > 0)
    return all(is_detected)


def print_coflow(directory, coflow_id):
    checker = Checker(load_events(directory))
    calls = checker.coflows[coflow_id]
    lines = [(call.start_time, call.describe(checker.origin)) for call in calls]
    for event in checker.events["fault"]:
        if not calls or calls[0].start_time - 5 < event["time"]:
            lines.append(
                (
                    event["start_time"],
                    f"{event['start_time'] - checker.origin:8.3f}.."
                    f"{event['time'] - checker.origin:8.3f} FAULT {event['kind']} host {event['host']}",
                )
            )
    print("\n".join(line for _, line in sorted(lines)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--coflow", type=int)
    parser.add_argument("--example-count", type=int, default=2)
    parser.add_argument(
        "--rule", default="", help="print examples only of rules that contain this text"
    )
    parser.add_argument("--self-test", action="store_true")
    options = parser.parse_args()
    if options.coflow is not None:
        print_coflow(options.directory, options.coflow)
    elif options.self_test:
        sys.exit(0 if run_self_test(options.directory) else 1)
    else:
        sys.exit(
            1 if check_directory(options.directory, options.example_count, options.rule) else 0
        )

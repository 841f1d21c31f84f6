"""Checks the record of run_mixed_load.py: python3 check_mixed_load.py DIR [--coflow ID].

Rules that start with `lead` list errors and delays that a promise may allow; examine them by hand.
Exempt are: the durability of recomputable coflows; `unavailable` and `outcome_unknown` during a
fault; and notices that are under 20 ms late, or late while their job is stalled.
"""

import argparse
import collections
import json
import re
import sys
from pathlib import Path

STATUS_RANKS = {"pending": 0, "admitted": 1, "demoted": 1, "complete": 2, "missed": 2}
PLANNED_FAULTS = {"restart", "close_job", "move_shard", "weights", "drain", "idle"}
RESTART_FAULTS = set(
    "kill restart empty_disk old_disk rack_kill rack_disks kill_job close_job".split()
)
LEVEL_GAUGES = """cached_calls cached_reply_bytes copy_memory_bytes granted_bytes held_copies
held_copy_bytes inbound_coflows outbound_coflows orphaned_flows quarantined_coflows receiving_coflows
required_copies running_gathers running_lead_coflows sending_coflows stored_bytes unrecorded_outcomes
needs_recovery needs_init rack_exposed_flows flows_lost checksum_failures malformed_datagrams
conflicting_histories duplicate_host_reports copies_damaged""".split()


class Checker:
    def __init__(self, directory):
        self.events, self.calls = collections.defaultdict(list), {}
        self.findings, self.counts = collections.defaultdict(list), collections.Counter()
        self.coflows = collections.defaultdict(list)
        for line in (directory / "history.jsonl").open():
            event = json.loads(line)
            if event["event"] == "call":
                self.calls[event["call"]] = event | {"updates": [], "end": None}
                self.coflows[event.get("coflow")].append(self.calls[event["call"]])
            elif event["event"] == "start":
                self.calls[event["call"]]["return_time"] = event["time"]
            elif event["event"] in ("update", "end"):
                call = self.calls[event["call"]]
                if call["end"]:
                    self.report("A17 callback after the last one", str(event))
                call["updates"] += [event] if "status" in event else []
                if event["event"] == "end":
                    call["end"] = event
            else:
                self.events[event["event"]].append(event)
        self.origin = self.events["load_start"][0]["time"]
        self.faults = self.events["fault"]

    def report(self, rule, detail):
        self.findings[rule].append(detail)

    def find_faults(self, start, end, host=None):
        return [
            fault
            for fault in self.faults
            if fault["start"] <= end and fault["time"] >= start and host in (None, *fault["hosts"])
        ]

    def format_faults(self, faults):
        return " ".join(
            f"{fault['kind']}{fault['hosts']}@{fault['start'] - self.origin:.2f}-{fault['time'] - self.origin:.2f}"
            for fault in faults
        )

    def format_event(self, event):
        return " ".join(
            f"{key}={value - self.origin:.3f}"
            if key in ("time", "start", "deadline", "first")
            else f"{key}={value}"
            for key, value in event.items()
            if key not in ("event", "call", "updates", "end", "spec", "return_time")
            and value not in (65535, "none")
            and (value or key not in ("at_risk", "finished_late"))
        )

    def format_call(self, call):
        events = call["updates"] + (
            [] if call["end"] in call["updates"] + [None] else [call["end"]]
        )
        events = [{key: event[key] for key in event if key != "host"} for event in events]
        return " -> ".join([self.format_event(call), *map(self.format_event, events)])

    def is_stalled(self, host, start, end):
        return any(
            stall["host"] == host and stall["start"] <= end and stall["time"] >= start
            for stall in self.events["stall"]
        )

    def check_gathers(self):
        for event in self.events["counters"]:
            self.counts.update(event["counts"])
        for event in self.events["violation"] + self.events["crash"] + self.events["early"]:
            faults = self.find_faults(event["time"] - 2, event["time"], event["host"])
            rule = event.get("rule", event["event"])
            self.report(rule, f"{self.format_event(event)} | {self.format_faults(faults)}")
        for event in self.events["late"]:
            if not self.is_stalled(event["host"], event["deadline"] - 0.01, event["time"]):
                faults = self.find_faults(event["time"] - 1, event["time"], event["host"])
                self.report(
                    f"G3 {event['what']} over 20 ms late",
                    f"{self.format_event(event)} | {self.format_faults(faults)}",
                )
        for event in self.events["repeat"]:
            faults = self.find_faults(event["first"] - 0.1, event["time"])
            hosts = event["host"], event["caller"]
            if not any(
                fault["kind"] in RESTART_FAULTS
                and (hosts[1] >= 32768 or set(hosts) & set(fault["hosts"]))
                for fault in faults
            ):
                self.report(
                    f"lead G6 {event['service']} runs again",
                    f"{self.format_event(event)} | {self.format_faults(faults)}",
                )
        for event in self.events["failure"]:
            faults = self.find_faults(event["start"] - 1, event["time"])
            if event["kind"] == "nested" or any(
                fault["kind"] not in PLANNED_FAULTS for fault in faults
            ):
                continue
            rule = "lead gather fails " + (
                "beside planned changes" if faults else "without a fault"
            )
            message = re.sub(r"\d+", "N", event["message"])[:130]
            self.report(
                f"{rule}: {event['outcome']} {message}",
                f"{self.format_event(event)} | {self.format_faults(faults)}",
            )

    def check_coflow(self, calls):
        creation = calls[0]
        if not creation["end"] or "error" in creation["end"]:
            return
        deadline, is_durable = creation["end"]["deadline"], not creation["recomputable"]
        flows = {flow[0]: flow for flow in creation["flows"]}

        def report(rule, call=creation):
            faults = self.find_faults(creation["time"] - 1, (call["end"] or call)["time"])
            self.report(rule, f"{self.format_call(call)} | {self.format_faults(faults[-5:])}")

        def select_calls(operation, *errors):
            return [
                call
                for call in calls
                if call["op"] == operation
                and call["end"]
                and call["end"].get("error") in (errors or [None])
            ]

        updates = [update for call in calls for update in call["updates"]]
        statuses = {update["status"] for update in updates}
        sends = select_calls("send")
        if select_calls("send", "missed") or select_calls("read", "missed"):
            statuses.add("missed")
        if sends and not creation["finish_late"]:
            statuses.add("complete")
        if {"admitted", "demoted"} <= statuses or {"complete", "missed"} <= statuses:
            report(f"S11 contradictory statuses {sorted(statuses)}")
        success_times = [call["end"]["time"] for call in sends]
        success_times += [
            u["time"] for u in updates if u["status"] == "complete" or u.get("finished_late")
        ]
        success_time = min(success_times, default=None)
        self.counts[
            "stored/"
            + ("success" if success_time else "missed" if "missed" in statuses else "unknown")
        ] += 1
        if success_time and select_calls("send", "missed"):
            report("S2 Send gives missed in a successful coflow", select_calls("send", "missed")[0])
        moves = [call for call in calls if call["op"] == "move"]
        receivers = {flow_id: flow[1] for flow_id, flow in flows.items()}
        is_moved, is_move_unknown = bool(select_calls("move")), False
        if is_moved:
            receivers = {
                key: moves[0]["target"] if host == moves[0]["source"] else host
                for key, host in receivers.items()
            }
        elif moves:
            is_move_unknown = len(select_calls("move", "conflict")) < len(moves)
        accepted = collections.defaultdict(set)
        for call in sends:
            accepted[call["flow"]].add(call["attempt"])
            if call["receiver"] != receivers[call["flow"]] and not is_move_unknown:
                report("S21 Send succeeds for another receiver", call)
        if success_time:
            for flow_id in flows:
                if not any(
                    c["op"] == "send" and c["flow"] == flow_id and c["time"] < success_time
                    for c in calls
                ):
                    report("B10 success before a Send")
        for call in calls:
            end = call["end"]
            self.counts["calls"] += 1
            if not end:
                report(f"B9 {call['op']} does not end", call)
                continue
            previous = "pending"
            for update in call["updates"]:
                if STATUS_RANKS[update["status"]] < STATUS_RANKS[previous]:
                    report("B5 status moves backward", call)
                previous = update["status"]
                if update.get("deadline", 0) > deadline + 0.001:
                    report("A9 deadline too late", call)
                if (
                    previous == "missed"
                    and update.get("reason") == "deadline"
                    and update["time"] < deadline - 0.15
                ):
                    report("lead missed before the deadline", call)
                if update.get("reason") == "cancelled" and not any(
                    c["op"] == "cancel" and c["time"] < update["time"] for c in calls
                ):
                    report("A6 cancelled without Cancel", call)
            if "watch" in call["op"] and call.get("return_time", deadline) < deadline - 0.02:
                notice_time = min(
                    [
                        u["time"]
                        for u in call["updates"]
                        if u["at_risk"] or u["status"] not in ("pending", "admitted")
                    ]
                    + [end["time"]]
                )
                self.counts["stored/late_notices"] += notice_time > deadline
                if (
                    notice_time > deadline + 0.02
                    and end.get("error") != "job_exit"
                    and not self.is_stalled(call["host"], deadline - 0.01, notice_time)
                ):
                    report("S12 notice over 20 ms late", call)
            error = end.get("error")
            is_explained = error in ("unavailable", "outcome_unknown") and self.find_faults(
                call["time"] - 1 if success_time else creation["time"] - 1, end["time"]
            )
            if (
                error not in (None, "job_exit", "missed", "conflict", "not_found")
                and is_durable
                and not is_explained
            ):
                message = re.sub(r"\d+", "N", end["message"])[:150]
                if "client" not in message:
                    report(
                        f"lead {call['op']} {'of a success ' if success_time else ''}gives {error}: {message}",
                        call,
                    )
            quiet_start = max(
                [deadline, call["time"]]
                + [fault["time"] for fault in self.find_faults(call["time"], end["time"])]
            )
            if end["time"] > quiet_start + 5 and not creation["finish_late"]:
                report(f"lead {call['op']} ends over 5 s after the deadline and the faults", call)
            if call.get("is_cleanup"):
                report("lead finish_late coflow does not finish in 20 s", call)
            if call["op"] == "send" and error == "conflict" and not moves:
                if (
                    not any(
                        c["op"] == "send"
                        and c["flow"] == call["flow"]
                        and c["attempt"] != call["attempt"]
                        for c in calls
                    )
                    or call["attempt"] in accepted[call["flow"]]
                ):
                    report("S2 conflict for the accepted attempt", call)
        for call in calls:
            if call["op"] != "read" or not call["end"]:
                continue
            end, host = call["end"], call["host"]
            own_flows = {flow for flow in call.get("ids", flows) if receivers[flow] == host}
            releases = [c for c in calls if c["op"] == "release" and c["host"] == host]
            maybe_released = {
                flow for c in releases if c["time"] < end["time"] for flow in c.get("ids", flows)
            }
            released = {
                flow
                for c in releases
                if c["end"] and "error" not in c["end"] and c["end"]["time"] < call["time"]
                for flow in c.get("ids", flows)
            }
            is_known_success = success_time and (
                success_time < call["time"] or not creation["finish_late"]
            )
            if "error" in end:
                if (
                    is_known_success
                    and is_durable
                    and own_flows
                    and not is_move_unknown
                    and end["error"] in ("not_found", "data_loss", "missed")
                    and not own_flows & maybe_released
                ):
                    report(f"B4 Read of an unreleased success gives {end['error']}", call)
                is_late_read = success_time and success_time < call["time"] and is_durable
                if (
                    is_late_read
                    and end["error"] == "outcome_unknown"
                    and own_flows
                    and not is_move_unknown
                    and not own_flows & maybe_released
                ):
                    report("lead S3 Read after a success gives outcome_unknown", call)
                continue
            delivered = [flow[0] for flow in end["flows"]]
            self.counts["stored/flows_read"] += len(delivered)
            if delivered != sorted(set(delivered)) or set(delivered) & set(end["missing"]):
                report("B3 flow delivered twice", call)
            for flow_id, size, attempt in end["flows"]:
                if attempt < 0 or size != flows[flow_id][3]:
                    report("B2 wrong bytes", call)
                if is_known_success and is_durable:
                    accepted[flow_id].add(attempt)
                if flow_id in released and is_durable:
                    report(
                        "S9 released flow is delivered" + ("" if success_time else " (missed)"),
                        call,
                    )
            if is_move_unknown or (
                is_moved and end["time"] < select_calls("move")[0]["end"]["time"]
            ):
                continue
            if set(delivered) - own_flows:
                report("S21 flow delivered on another host", call)
            if (
                end["status"] == "complete" or is_known_success
            ) and own_flows - maybe_released - set(delivered):
                report("B1 Read of a success lacks flows", call)
            elif own_flows - maybe_released - set(delivered) - set(end["missing"]):
                report("A2 Read omits a flow from both lists", call)
            if success_time and not creation["finish_late"] and end["missing"]:
                report("S8 flow of a success named missing", call)
        if success_time and is_durable and not is_move_unknown:
            read_flows = {flow[0] for call in select_calls("read") for flow in call["end"]["flows"]}
            self.counts["stored/acknowledged_flows"] += len(flows)
            if set(flows) - read_flows:
                report("lead S3 acknowledged flows were never delivered")
        if any(len(attempts) > 1 for attempts in accepted.values()):
            report("B3 two attempts accepted")

    def check_directories(self):
        for event in self.events["directory"]:
            rows = [json.loads(line) for line in event["text"].splitlines() if line.startswith("{")]
            actual = sorted(
                [row["version"], row["shard_id"], row["live_replica_count"]] for row in rows
            )
            if actual != event["expected"]:
                difference = [row for row in event["expected"] if row not in actual]
                self.report(
                    "J6 directory differs at the end", f"host {event['host']} lacks {difference}"
                )

    def check_levels(self):
        sizes = collections.defaultdict(list)
        for event in self.events["levels"]:
            sizes[event["host"]].append(
                "/".join(
                    str(value)
                    for value in [
                        *event["sizes"].get("node", {}).values(),
                        event["sizes"].get("disk_mib"),
                    ]
                )
            )
            if not event["metrics"]:
                self.report("lead no metrics", f"host {event['host']} {event['phase']}")
            elif event["phase"] == "end":
                node, link = event["metrics"]["node"], event["metrics"]["link"]
                for name in (
                    "gathers_batched",
                    "requests_relayed",
                    "requests_hedged",
                    "version_conflicts",
                    "calls_evicted",
                ):
                    self.counts["node/" + name] += node[name]
                for name in "link_merged_replies", "link_offloaded_batches":
                    self.counts["node/" + name] += link[name]
                gauges = {name: node[name] for name in LEVEL_GAUGES if node[name]}
                for service in event["metrics"]["services"]:
                    gauges |= {
                        f"{service['name']} {name}": service[name]
                        for name in ("queued_calls", "running_calls", "stuck_workers")
                        if service[name]
                    }
                if gauges:
                    self.report("R gauges do not return to 0", f"host {event['host']}: {gauges}")
        print("node MiB/threads/descriptors/disk MiB at start, under load, at end:", dict(sizes))

    def check_stamps(self, directory):
        first_demotions, normal_stamps = {}, collections.defaultdict(list)
        for path in directory.glob("*.stamps"):
            for line in path.read_bytes().replace(b"\0", b"").split(b"\n")[:-1]:
                time_ns, kind, key, _ = line.split(b",", 3)
                if kind == b"1":
                    first_demotions[key] = min(
                        first_demotions.get(key, (1e18,)), (int(time_ns) / 1e9, path.stem)
                    )
                elif kind == b"0":
                    normal_stamps[key].append((int(time_ns) / 1e9, path.stem))
        for key, (demotion_time, sender) in first_demotions.items():
            self.counts["demoted keys in stamps"] += 1
            late = [
                s
                for s in normal_stamps[key]
                if s[0] > demotion_time + 0.2 and not self.find_faults(s[0] - 0.2, s[0])
            ]
            if late:
                detail = f"key {key.decode()}: {sender} demoted at {demotion_time - self.origin:.3f}; {max(late)[1]} normal until {max(late)[0] - self.origin:.3f}, {len(late)} stamps"
                self.report(
                    "B8 split priority",
                    f"{detail} | {self.format_faults(self.find_faults(demotion_time - 1, max(late)[0]))}",
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--coflow", type=int, nargs="+")
    parser.add_argument("--rule", default="", help="print only the rules that contain this text")
    parser.add_argument("--example-count", type=int, default=2)
    options = parser.parse_args()
    checker = Checker(options.directory)
    if options.coflow:
        for coflow_id in options.coflow:
            print("\n".join(map(checker.format_call, checker.coflows[coflow_id])), "\n")
        return print(f"origin {checker.origin}", checker.format_faults(checker.faults))
    checker.check_gathers()
    for coflow_id, calls in checker.coflows.items():
        if coflow_id is not None:
            checker.check_coflow(calls)
    for call in checker.coflows[None]:
        if not call["end"] or call["end"].get("error") not in (None, "job_exit"):
            checker.report(f"V3 {call['op']} fails or does not end", checker.format_call(call))
    checker.check_directories()
    checker.check_levels()
    checker.check_stamps(options.directory)
    print(
        "faults:",
        len(checker.faults),
        dict(collections.Counter(fault["kind"] for fault in checker.faults)),
    )
    print("counts:", dict(sorted(checker.counts.items())))
    for rule, findings in sorted(checker.findings.items()):
        if options.rule in rule:
            print(f"== {rule}: {len(findings)}")
            for finding in findings[:: max(1, len(findings) // max(1, options.example_count))][
                : options.example_count
            ]:
                print("    ", finding[:700])
    sys.exit(any(not rule.startswith("lead") for rule in checker.findings))


if __name__ == "__main__":
    main()

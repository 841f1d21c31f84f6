"""Each check of lab/audit fires on a correct history in which one record has been altered."""

import contextlib
import pathlib
import sys
import tomllib

import pytest

sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "lab/audit"))

from audit_history import History, Record, load_records  # noqa: E402
from audit_membership import Membership, parse_change  # noqa: E402
from check_audit import MIN_COMPLETE_COUNT, Checker  # noqa: E402


def create_records(index: int) -> dict[str, Record]:
    """Returns, by name, the records of a correct stored coflow and gather with the deadline 1."""
    records: dict[str, Record] = {}

    def add_call(name: str, method: str, time: float, request: Record, result: Record) -> None:
        common = {"time": time, "call": f"{name}{index}"}
        coflow_id = 3 * index + {"gather": 1, "limited": 2}.get(name, 0)
        if method == "send":
            request = {"receiver": 0, "size": 1000, **request}
        records[name] = {"kind": "call", "method": method, "id": coflow_id, **common, **request}
        if method == "gather":
            shard = {"shard": 0, "digest": "r", **common}
            handler = {"kind": "handler", "id": coflow_id, "request": "q", **shard}
            records[f"{name}.handler"] = handler
            records[f"{name}.reply"] = {"kind": "reply", "replica": 0, **shard}
        if method in ("watch", "gather"):
            for status in ("admitted", "complete"):
                update = {"kind": "update", "status": status, "at_risk": False}
                records[f"{name}.{status}"] = {**update, **common}
        records[f"{name}.return"] = {"kind": "return", **common, **result}

    complete = {"status": "complete"}
    first_read = {**complete, "digests": [[0, "a"], [1, "c"]], "missing": []}
    create_request = {"receivers": [0, 0], "finish_late": False, "recomputable": False}
    add_call("create", "create", 0, create_request, {"deadline": 1, "timeout": 1})
    add_call("watch", "watch", 0.5, {}, {**complete, "watch_start": 0})
    add_call("send", "send", 0.1, {"flow": 0, "digest": "a"}, {})
    add_call("conflicting", "send", 0.1, {"flow": 0, "digest": "b"}, {"error": "ConflictError"})
    add_call("second_send", "send", 0.1, {"flow": 1, "digest": "c"}, {})
    add_call("read", "read", 2, {"flows": None, "final": False}, first_read)
    add_call("reread", "reread", 3.2, {"digests": [[0, "a"]]}, {"digests": [[0, "a"]]})
    add_call("release", "release", 3, {"flows": [1]}, {})
    final_read = {**first_read, "digests": [[0, "a"]]}
    add_call("retained", "read", 4, {"flows": [0], "final": True}, final_read)
    add_call("released", "read", 4, {"flows": [1], "final": True}, {"error": "NotFoundError"})
    gather_result = {**complete, "deadline": 1, "absent_shards": []}
    for name, service in (("gather", "audit"), ("limited", "limited")):
        gather_request = {"service": service, "shards": [[0]], "request": "q", "timeout": 0.5}
        add_call(name, "gather", 0.5, gather_request, gather_result)
    move_request = {"from_host": 0, "to_host": 1}
    add_call("move", "move", 0.6, move_request, {"error": "ConflictError"})
    records["stall"] = {"kind": "stall", "start": index + 0.99, "time": index + 1.05}
    return records


def run_checker(
    changes: dict[str, Record | None],
    count: int = 6 * MIN_COMPLETE_COUNT,
    link_mbps: float = 1000,
    other_histories: dict[int, list[Record]] | None = None,
) -> set[str]:
    """Returns the failed checks. `changes` has new fields by record name, or None to delete."""
    history = []
    for name, record in create_records(0).items():
        if (fields := changes.get(name, {})) is not None:
            history.append(record | fields)
    for index in range(1, count):
        history += create_records(index).values()
    histories = {0: [*history, {"kind": "end"}], **(other_histories or {})}
    return set(Checker(histories, link_mbps=link_mbps).check_histories())


def test_correct_history_passes() -> None:
    assert run_checker({}) == set()


@pytest.mark.parametrize(
    ("expected_check", "name", "fields"),
    [
        ("P1/wrong-bytes", "read.return", {"digests": [[0, "x"], [1, "c"]]}),
        ("P1/wrong-bytes", "gather.reply", {"digest": "x"}),
        ("P1/wrong-bytes", "reread.return", {"digests": [[0, "x"]]}),
        ("api/unexpected-error", "reread.return", {"error": "UnavailableError"}),
        ("api/shed-coflow", "create.return", {"is_shed": True}),
        ("P4/false-refusal", "conflicting.return", {"message": "its flows were moved"}),
        ("P1/wrong-request", "gather.handler", {"request": "x"}),
        ("P1/duplicate", "gather.admitted", {"kind": "reply", "shard": 0, "digest": ""}),
        ("P1/two-attempts", "conflicting.return", {"error": None}),
        ("P1/two-attempts", "retained.return", {"digests": [[0, "b"]]}),
        ("P1/false-conflict", "second_send.return", {"error": "ConflictError"}),
        ("P1/incomplete", "read.return", {"digests": [[0, "a"]], "missing": [1]}),
        ("P1/incomplete", "gather.reply", None),
        ("P1/unreported-absence", "read.return", {"digests": []}),
        ("P1/lost-data", "read.return", {"error": "DataLossError"}),
        ("P1/lost-data", "read.return", {"error": "NotFoundError"}),
        ("P1/lost-data", "retained.return", {"error": "UnavailableError"}),
        ("P1/no-final-read", "retained", {"final": False}),
        ("P1/read-after-release", "read", {"time": 3.5}),
        ("P1/read-without-status", "read.return", {"status": None}),
        ("P2/backward", "watch.complete", {"status": "pending"}),
        ("P2/conflict", "watch.complete", {"status": "demoted"}),
        ("P2/conflict", "read.return", {"status": "missed"}),
        ("P2/late-notice", "watch.complete", {"time": 1.06}),
        ("P2/late-notice", "gather.complete", {"time": 1.06}),
        ("P2/no-notice", "watch.complete", None),
        ("P2/late-demoted", "watch.admitted", {"status": "demoted", "time": 1.06}),
        ("P2/late-complete", "second_send", {"time": 1.01}),
        ("P2/late-complete", "gather.handler", {"time": 1.01}),
        ("P4/false-success", "second_send", {"flow": 0}),
        ("P4/false-success", "send.return", {"error": "MissedError"}),
        ("P4/unfinished", "send.return", None),
        ("api/unexpected-error", "release.return", {"error": "InvalidArgumentError"}),
        ("P4/moved-success", "move.return", {"error": None}),
        ("api/concurrency", "stall", {"kind": "excess_worker"}),
        ("api/repeated-handler", "limited.handler", {"id": 1}),
        ("api/failed-command", "stall", {"kind": "command", "code": 11}),
        ("api/wrong-result", "gather.return", {"miss_reason": "enough_replies"}),
        ("crash", "stall", {"kind": "crash"}),
    ],
)
def test_altered_record_fails(expected_check: str, name: str, fields: Record | None) -> None:
    assert expected_check in run_checker({name: fields})


def test_notice_within_a_measured_stall_is_exempt() -> None:
    assert run_checker({"watch.complete": {"time": 1.04}}) == set()


@pytest.mark.parametrize(
    ("sender_loss_time", "link_mbps", "error", "is_exempt"),
    [
        (None, 1000, "DataLossError", False),
        (0.05, 1000, "DataLossError", False),  # Before the send.
        (1.2, 1000, "DataLossError", True),
        (1.2, 1000, "UnavailableError", False),  # No host is silent.
        (1.2, 1000, "NotFoundError", False),  # No loss of disks permits a false release.
        (0.5, 1000, "DataLossError", False),  # The repair ended at 2.5.
        (0.5, 0.01, "DataLossError", True),  # The transfer takes 8 s.
    ],
)
def test_loss_is_exempt_only_after_two_disk_failures_within_the_repair_time(
    sender_loss_time: float | None, link_mbps: float, error: str, is_exempt: bool
) -> None:
    records = create_records(0)
    sender_history = [records["send"], records["send.return"]]
    if sender_loss_time is not None:
        sender_history += [{"kind": k, "time": sender_loss_time} for k in ("disk_loss", "restart")]
    changes: dict[str, Record | None] = {
        "send": None,
        "send.return": None,
        "stall": {"kind": "disk_loss", "time": 3},
        "retained.return": {"error": error},
    }
    failed_checks = run_checker(changes, link_mbps=link_mbps, other_histories={1: sender_history})
    assert ("P1/lost-data" not in failed_checks) == is_exempt


@pytest.mark.parametrize("receiver_loss_time", [None, 1.5])
def test_loss_is_not_exempt_unless_the_receiver_lost_its_disk_after_the_last_delivery(
    receiver_loss_time: float | None,
) -> None:
    records = create_records(0)
    losses = [{"kind": "disk_loss", "time": time} for time in (1.1, 1.2)]
    changes: dict[str, Record | None] = {
        "send": None,
        "send.return": None,
        "stall": {"kind": "disk_loss", "time": receiver_loss_time} if receiver_loss_time else {},
        "retained.return": {"error": "DataLossError"},
    }
    sender_history = [records["send"], records["send.return"], *losses]
    assert "P1/lost-data" in run_checker(changes, other_histories={1: sender_history})


@pytest.mark.parametrize(
    ("recomputable", "kind", "error", "is_exempt"),
    [
        (True, "restart", "DataLossError", True),
        (True, "stall", "DataLossError", False),
        (True, "restart", "NotFoundError", False),
        (False, "restart", "DataLossError", False),
    ],
)
def test_only_a_recomputable_flow_may_be_lost_in_a_restart(
    recomputable: bool, kind: str, error: str, is_exempt: bool
) -> None:
    changes: dict[str, Record | None] = {
        "create": {"recomputable": recomputable},
        "stall": {"kind": kind, "time": 3},
        "retained.return": {"error": error},
    }
    assert ("P1/lost-data" not in run_checker(changes)) == is_exempt


def test_delivery_after_data_loss_fails() -> None:
    result = {"error": "DataLossError", "digests": []}
    assert "P1/false-data-loss" in run_checker({"read": {"flows": [0]}, "read.return": result})


def test_refusal_of_a_move_that_another_call_made_fails() -> None:
    records = create_records(0)
    repeated_move = [records["move"], records["move.return"] | {"error": None}]
    assert "P4/false-refusal" in run_checker({}, other_histories={1: repeated_move})


@pytest.mark.parametrize(("removal_time", "is_exempt"), [(2.5, True), (3.5, False)])
def test_request_may_fail_for_a_host_only_after_its_removal(
    removal_time: float, is_exempt: bool
) -> None:
    error = {"error": "InvalidArgumentError", "message": "lead 1 is not in the cluster"}
    history = [{"kind": "end", "has_left": True, "removal_time": removal_time}]
    failed_checks = run_checker({"release.return": error}, other_histories={1: history})
    assert ("api/unexpected-error" not in failed_checks) == is_exempt


def test_cluster_file_and_host_lists_follow_the_changes(tmp_path: pathlib.Path) -> None:
    changes = [parse_change(text) for text in ("add:2@10", "drain:1@20", "remove:1@30")]
    membership = Membership(3, 100, changes)
    source, destination = tmp_path / "cluster.toml", tmp_path / "host0.toml"
    entries = "".join(f"[[hosts]]\nid = {host}\n" for host in range(3))
    source.write_text(entries)
    for now, expected_ids in ((105, [0, 1]), (125, [0, 1, 2]), (135, [0, 2])):
        membership.write_cluster_file(source, destination, now)
        settings = tomllib.loads(destination.read_text())
        assert [host["id"] for host in settings["hosts"]] == expected_ids
    assert membership.list_active_hosts(115) == [0, 1, 2]
    assert membership.list_storage_hosts(115) == [0, 2]
    assert membership.list_active_hosts(125) == [0, 2]


def test_clock_offset_is_bounded_by_the_fastest_request() -> None:
    records = [create_records(index) for index in range(2)]
    handlers = [named["gather.handler"] | {"time": time} for named, time in zip(records, (3, 2.5))]
    histories = {0: [named["gather"] for named in records], 1: handlers}
    assert Checker(histories, has_separate_clocks=True).convert_time(1, 0, 1) == 3
    assert Checker(histories).convert_time(1, 0, 1) == 1


def test_too_little_progress_fails() -> None:
    assert run_checker({}, MIN_COMPLETE_COUNT - 1) == {"progress"}


def test_history_survives_a_truncated_record(tmp_path: pathlib.Path) -> None:
    path = tmp_path / "host0.history"
    path.write_text('\n{"kind": "ca')
    with contextlib.closing(History(path)) as history:
        record = history.append_record("end")
    assert load_records(path) == [record]

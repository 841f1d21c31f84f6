"""The planted bugs: at least one for each check of lab/harness/README.md that a campaign makes."""

from dataclasses import dataclass

# A path under src/, a text that occurs there exactly once apart from whitespace, and its
# replacement, in which \g<0> stands for that text.
Edit = tuple[str, str, str]


@dataclass(frozen=True)
class Mutant:
    name: str
    check: str  # The check that must report the bug.
    edits: list[Edit]


def insert_before(path: str, anchor: str, code: str) -> Edit:
    return (path, anchor, code + r" \g<0>")


SESSION = "client/session.cc"
GATHER_VIEW = "client/gather_view.cc"
CALL_RESPONDER = "core/gather/call_responder.cc"
CALL_SERVER = "core/gather/call_server.cc"
COPY_FRAMES = "core/retention/stored_copy_frames.cc"
INVENTORY = "core/retention/inventory.cc"
READERS = "core/retention/readers.cc"
SENT_COFLOW = "core/retention/sent_coflow.cc"
STORED_COFLOWS = "core/retention/stored_coflows.cc"
LED_COFLOW = "core/status/led_coflow.cc"
WATCHERS = "core/status/watchers.cc"
WITNESS = "core/replication/witness.cc"
WITNESS_GROUP = "core/replication/witness_group.cc"
WITNESS_PLACEMENT = "core/replication/witness_placement.cc"
WITNESS_SET = "core/replication/witness_set.cc"
TRANSFER = "core/transfer/outbound_transfer.cc"

MUTANTS = [
    Mutant(
        "wrong-stored-checksum",
        "P1/wrong-bytes",
        [(READERS, "{id, flow->attempt.checksum,", "{id, flow->attempt.checksum + (id == 7),")],
    ),
    Mutant(
        "combine-handler-runs",
        "P1/wrong-bytes",
        [
            (
                "core/gather/gather.cc",
                "shard->receiver->GetSender() == peer) { AcceptData",
                "true) { AcceptData",
            ),
            ("core/gather/message_receiver.cc", "? message : nullptr", "? message : message"),
            (
                "core/gather/reply_receiver.cc",
                "ComputeChecksum({bytes_, size_}) == checksum_ ? std::move(reply) : nullptr",
                "reply",
            ),
        ],
    ),
    Mutant(
        "deliver-twice",
        "P1/duplicate",
        [
            insert_before(
                READERS,
                "return std::move(data);",
                "if (data.flows.size() > 2) data.flows.push_back(data.flows.front());",
            )
        ],
    ),
    Mutant(
        "omit-flow-under-repair",
        "P1/incomplete",
        [
            insert_before(
                READERS,
                "if (flow != nullptr && holding.NeedsCopies() &&",
                "if (reads_all) continue;",
            )
        ],
    ),
    Mutant(
        "complete-at-minimum-count",
        "P1/incomplete",
        [(GATHER_VIEW, "if (reply_count_ < shards_.size())", "if (false)")],
    ),
    Mutant(
        "announce-before-sync",
        "P1/lost-data",
        [
            insert_before(
                "core/replication/log_writer.cc",
                "bool has_run = false;",
                "for (Waiter& waiter : waiters_) waiter.sequence = 0;",
            )
        ],
    ),
    Mutant(
        "no-repair-after-restart",
        "P1/lost-data",
        [
            (
                STORED_COFLOWS,
                "follower_.HandleRestart(peer); repairer_.CheckHolder(peer);",
                "follower_.HandleRestart(peer);",
            )
        ],
    ),
    Mutant(
        "no-repair-after-host-loss",
        "P1/lost-data",
        [(STORED_COFLOWS, "repairer_.ReplaceHolder(holder);", "std::ignore = holder;")],
    ),
    Mutant(
        "claim-absent-copy",
        "P1/lost-data",
        [
            (SENT_COFLOW, "std::nullopt, IsCopied(flow)}", "std::nullopt, true}"),
            (SENT_COFLOW, "if (!flow.is_copy_pending ||", "if (true ||"),
        ],
    ),
    Mutant(
        "keep-source-as-copy",
        "P1/lost-data",
        [
            (
                "core/retention/copy_writer.cc",
                "return AppendCopy(id, job, std::move(chunk));",
                "return AppendCopy(id, job, job.source);",
            ),
            (
                "core/retention/copy_store.cc",
                "payload = log_.AppendRecord(group, record, std::move(payload)); InsertCopy",
                "log_.AppendRecord(group, record, payload); InsertCopy",
            ),
        ],
    ),
    Mutant(
        "seal-without-second-copy",
        "P1/lost-data",
        [
            (
                "core/retention/repairer.cc",
                "uncopied_flows_[id].is_local = flow.holder == services_.options.host;",
                "return;",
            )
        ],
    ),
    Mutant(
        "hide-moved-receivers",
        "P4/moved-success",
        [
            (
                LED_COFLOW,
                '#include "core/status/led_coflow.h"',
                r"\g<0>" + "\n#define DescribeMoves(moves) Outcome()",
            )
        ],
    ),
    Mutant(
        "hand-over-without-a-copy",
        "P1/lost-data",
        [
            (
                COPY_FRAMES,
                "if (AreCopiesObsolete(key)) return !inventory_.IsReleasePending(key);",
                "if (true) return true;",
            )
        ],
    ),
    Mutant(
        "refuse-a-move-that-was-made",
        "P4/moved-success",
        [
            (
                LED_COFLOW,
                "if (HasMove(move)) {",
                "if (HasMove(move) && !decided_.IsFailure(spec_)) {",
            )
        ],
    ),
    Mutant(
        "acknowledge-any-attempt",
        "P1/two-attempts",
        [(INVENTORY, "flow == nullptr || flow->attempt != attempt", "flow == nullptr")],
    ),
    Mutant(
        "forget-partial-release",
        "P1/read-after-release",
        [(INVENTORY, "manifest.SetFlowState(*flow, FlowState::kReleased);", "")],
    ),
    Mutant(
        "release-only-in-memory",
        "P1/read-after-release",
        [
            (
                INVENTORY,
                "EnterState(holding, HoldingState::kReleased); WriteFact(holding);",
                "EnterState(holding, HoldingState::kReleased);",
            )
        ],
    ),
    Mutant(
        "read-any-status",
        "P1/read-without-status",
        [(READERS, "request.allow_unknown_status ?", "true ?")],
    ),
    Mutant(
        "move-status-backward",
        "P2/backward",
        [
            insert_before(
                SESSION,
                "const bool has_advanced =",
                "if (watch.status != Status::kPending) "
                "deliveries_.push_back({entry.handler, StatusUpdate{}});",
            )
        ],
    ),
    Mutant(
        "forget-status-at-restart",
        "P2/conflict",
        [(LED_COFLOW, "decided_ = announced_ = fact.outcome;", "")],
    ),
    Mutant(
        "skip-decision",
        "P2/skipped-step",
        [(WATCHERS, "outcome.HasEnded() && lacks_decision", "false && lacks_decision")],
    ),
    Mutant(
        "ignore-clock-slew",
        "P2/late-notice",
        [
            (
                "core/status/follower.cc",
                "deadline -= Scale(span, kClockRateTolerance);",
                "deadline -= Scale(span, 0.001);",
            )
        ],
    ),
    Mutant(
        "no-gather-timer-notice",
        "P2/late-notice",
        [insert_before(GATHER_VIEW, "state_.at_risk = true;", "return std::nullopt;")],
    ),
    Mutant(
        "error-without-notice",
        "P2/no-notice",
        [(SESSION, "error->code == ErrorCode::kOutcomeUnknown", "false")],
    ),
    Mutant(
        "deliver-late-demotion",
        "P2/late-demoted",
        [(SESSION, "if (update.status == Status::kDemoted &&", "if (false &&")],
    ),
    Mutant(
        "complete-after-deadline",
        "P2/late-complete",
        [
            insert_before(
                LED_COFLOW, "lead_.running_keys_.insert(key);", "deadline_ += spec.timeout;"
            )
        ],
    ),
    Mutant(
        "answer-cancel-early",
        "P2/undecided-cancel",
        [(WATCHERS, "watcher.kind == Kind::kStatus &&", "")],
    ),
    Mutant(
        "ignore-demotion",
        "P3/split",
        [
            insert_before(
                TRANSFER,
                "group_.GetTerms().status);",
                "GetServices().options.host == 1 ? Status::kPending :",
            )
        ],
    ),
    Mutant(
        "forget-demotion-of-gather",
        "P3/reversal",
        [
            (
                CALL_RESPONDER,
                "call.status = sender_.MergeStatus(key, call.status);",
                "if (shard_index % 2 == 1) call.status = Status::kPending;",
            )
        ],
    ),
    Mutant(
        "queue-by-service-class",
        "P3/mixed-queues",
        [
            insert_before(
                TRANSFER,
                "return GetPayloadQueue(",
                "if (granted_class_ == ServiceClass::kScavenger) return kBulkQueue;",
            )
        ],
    ),
    Mutant(
        "forget-unfinished-flow",
        "P4/unfinished",
        [
            (
                SENT_COFLOW,
                "void SentCoflow::OfferAgainSoon(SentFlow& flow) {",
                r"\g<0> flow.handles.clear();",
            )
        ],
    ),
    Mutant(
        "acknowledge-stored-flow",
        "P4/false-success",
        [
            (
                SENT_COFLOW,
                "case AttemptResult::kStored:",
                r"\g<0> return RemoveFlow(flow, Done{}, true);",
            )
        ],
    ),
    Mutant(
        "conflict-for-duplicate",
        "api/unexpected-error",
        [
            (
                SENT_COFLOW,
                "case AttemptResult::kStandby:",
                r"break; \g<0> return fail(ErrorCode::kConflict, kConflictCause);",
            )
        ],
    ),
    Mutant(
        "omit-failed-shards",
        "api/wrong-result",
        [
            (
                GATHER_VIEW,
                "shards_[index] != ShardState::kReplied",
                "shards_[index] == ShardState::kAbsent",
            )
        ],
    ),
    Mutant(
        "free-reply-early",
        "api/repeated-handler",
        [
            insert_before(
                CALL_SERVER,
                "Call* found = calls_.Find(key);",
                "if (frame.is_retry && calls_.Find(key)) EraseCall(*calls_.Find(key));",
            )
        ],
    ),
    Mutant(
        "drain-forever",
        "progress",
        [
            (
                "core/node.cc",
                "void Node::SetDraining(bool is_draining) {",
                r"\g<0> is_draining = true;",
            )
        ],
    ),
    Mutant(
        "no-deputy",
        "P1/lost-data",
        [(WITNESS, "if (replica.deputy ||", "if (true ||")],
    ),
    Mutant(
        "drain-ignores-witnesses",
        "P1/lost-data",
        [(WITNESS, "++metrics.witnessed_hosts;", "")],
    ),
    Mutant(
        "keep-dead-witnesses",
        "progress",
        [(WITNESS_GROUP, "return link.silent_tick_count >= loss_tick_count_;", "return false;")],
    ),
    Mutant(
        "vote-by-host",
        "P1/",
        [(WITNESS_SET, "return id == identity.directory_id;", "return true;")],
    ),
    Mutant(
        "waive-omitted-witness",
        "P1/",
        [
            insert_before(
                "core/replication/witness_quorums.cc",
                "if (link == nullptr || link->state == WitnessState::kOpening) return Vote::kNo;",
                "if (!services_.options.membership->Contains(host)) return Vote::kYes;",
            ),
            insert_before(
                "core/replication/witness_quorums.cc",
                "if (response == nullptr || !response->has_store) return Vote::kNo;",
                "if (!services_.options.membership->Contains(host)) return Vote::kYes;",
            ),
        ],
    ),
    Mutant(
        "erase-without-evidence",
        "P1/erased-data",
        [
            (
                "core/retention/copy_erasure.cc",
                "if (is_released || receiver == services_.options.host ||",
                "if (true ||",
            )
        ],
    ),
    Mutant(
        "orphan-every-unknown-copy",
        "leak/orphans",
        [
            (
                "core/retention/copy_erasure.cc",
                "(frame.evidence.orphan_mask & bit) == 0 &&",
                "false &&",
            )
        ],
    ),
    Mutant(
        "recover-without-quarantine",
        "P1/read-after-release",
        [
            (
                "core/retention/quarantine.cc",
                "return assume_current ? fact.value :",
                "return true ? fact.value :",
            )
        ],
    ),
    Mutant(
        "drain-last-witness",
        "P1/unsafe-drain",
        [(WITNESS_PLACEMENT, "return (IsOwner() ? 1 : 2) -", "return (IsOwner() ? 0 : 2) -")],
    ),
    Mutant(
        "call-lost-flows-released",
        "P1/false-release",
        [
            (
                READERS,
                "if (!host) { return MakeError(ErrorCode::kDataLoss",
                "if (!host) { return MakeError(ErrorCode::kNotFound",
            )
        ],
    ),
    Mutant(
        "change-queue-after-stamp",
        "P3/wrong-dscp",
        [
            (
                "../lab/sim/host.cc",
                "datagram->queue = header.queue;",
                "datagram->queue = kBulkQueue;",
            )
        ],
    ),
    Mutant(
        "keep-facts",
        "leak",
        [
            (
                INVENTORY,
                "if (!holding.spec.recomputable) "
                "facts_.EraseFacts(holding.key, FactKind::kReceiver);",
                "",
            )
        ],
    ),
    Mutant(
        "route-calls-of-any-version",
        "shards/wrong-version",
        [("core/gather/call_routing.cc", "options.version != address.version &&", "false &&")],
    ),
    Mutant(
        "route-calls-of-any-shard",
        "shards/wrong-process",
        [
            (
                "core/gather/call_routing.cc",
                "std::ranges::binary_search(options.shard_ids, *address.shard_id)",
                "true",
            )
        ],
    ),
    Mutant(
        "accept-the-versions-of-all-siblings",
        "shards/wrong-version",
        [
            (
                "core/gather/gather.cc",
                "if (*verdict == GatherVersion::Verdict::kAccept)",
                r"\g<0> {} if (true)",
            )
        ],
    ),
    Mutant(
        "bind-no-unversioned-service",
        "shards/mixed-tree",
        [
            (
                "core/gather/version_chooser.cc",
                "*version == kAnyVersion",
                r"\g<0> || version->empty()",
            )
        ],
    ),
    Mutant(
        "free-surplus-copies-without-the-holder",
        "P1/erased-surplus",
        [
            insert_before(
                "core/retention/repairer_handover.cc",
                "if (listed->state != FlowState::kStored || HasPendingWork(id)) return;",
                "if (listed->state == FlowState::kStored) { CopyHandoverFrame ack = frame; "
                "ack.is_ack = ack.has_evidence = true; return transmitter_.Post(source, ack); }",
            )
        ],
    ),
]

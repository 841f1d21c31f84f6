#include "sim/acknowledgement_checker.h"

#include <fmt/format.h>

namespace coflow {

void AcknowledgementChecker::AddViolation(const std::string& check, const Coflow& coflow,
                                          std::string_view description) {
  if (coflow.is_forgotten) return;
  violations_.Add(check,
                  fmt::format("coflow {} at {:.3f} s: {}", coflow.index,
                              ToSeconds(cluster_.GetTime().time_since_epoch()), description));
}

void AcknowledgementChecker::RecordStatus(Coflow& coflow, Status status) {
  coflow.is_complete |= status == Status::kComplete;
  coflow.is_missed |= status == Status::kMissed;
  if (coflow.is_complete && coflow.is_missed)
    AddViolation("P2/conflict", coflow, "one client saw complete and another saw missed");
}

void AcknowledgementChecker::Submit(Coflow& coflow, HostId host, std::string_view name,
                                    ClientRequest request, ReplyHandler handler) {
  if (!cluster_.GetHost(host).IsClientRunning()) return;
  const std::string prefix = fmt::format("coflow {}: {} on host {}", coflow.index, name, host);
  log_(prefix);
  cluster_.GetHost(host).Submit(
      std::move(request), [this, &coflow, prefix, handler = std::move(handler)](NodeReply reply) {
        std::optional<Status> status;
        if (const auto* update = std::get_if<StatusUpdate>(&reply)) status = update->status;
        if (const auto* data = std::get_if<FlowData>(&reply)) status = data->status;
        const auto* error = std::get_if<Error>(&reply);
        log_(fmt::format("{}: {} {}", prefix,
                         error != nullptr ? GetName(error->code)
                         : status         ? GetName(*status)
                                          : "ok",
                         error != nullptr ? error->message : ""));
        if (status) RecordStatus(coflow, *status);
        if (handler) handler(std::move(reply));
      });
}

void AcknowledgementChecker::StoreCoflow(HostId lead, std::vector<ExpectedFlow> flows,
                                         Duration timeout, uint64_t flow_bytes) {
  if (!cluster_.GetHost(lead).IsClientRunning()) return;
  const size_t index = coflows_.size();
  const CoflowSpec spec =
      cluster_.GetHost(lead).CreateSpec({.id = index, .timeout = timeout, .flows = flows}).value();
  Coflow& coflow = coflows_.emplace_back(
      Coflow{index, lead, flows.front().receiver, spec, flows.size(), flow_bytes});
  log_(fmt::format("coflow {} has the receiver {}", index, coflow.receiver));
  Submit(coflow, lead, "Open", OpenRequest{spec, flows, /*watch=*/true});
  for (const ExpectedFlow& flow : flows) {
    Submit(coflow, flow.sender, "Send",
           MakeSendRequest(spec, flow.id, coflow.GetContent(flow.id), flow.receiver),
           [this, &coflow](const NodeReply& reply) {
             if (!std::holds_alternative<Error>(reply)) RecordStatus(coflow, Status::kComplete);
           });
  }
}

void AcknowledgementChecker::CheckFlows(const Coflow& coflow, const FlowData& data) {
  if (data.status == Status::kComplete && data.flows.size() != coflow.flow_count) {
    AddViolation("P1/incomplete", coflow,
                 fmt::format("Read gave {} of {} flows", data.flows.size(), coflow.flow_count));
  }
  for (const StoredFlow& flow : data.flows) {
    std::vector<std::byte> bytes(flow.payload->GetSize());
    if (!flow.payload->Read(0, bytes) || bytes.size() != coflow.flow_bytes ||
        !coflow.GetContent(flow.id).MatchesBytes(0, bytes)) {
      AddViolation("P1/wrong-bytes", coflow, fmt::format("flow {} differs", flow.id));
    }
  }
}

void AcknowledgementChecker::SubmitRead(Coflow& coflow, bool must_succeed) {
  const auto check_reply = [this, &coflow, must_succeed, before = coflow](const NodeReply& reply) {
    pending_audit_count_ -= must_succeed ? 1 : 0;
    if (const auto* data = std::get_if<FlowData>(&reply)) {
      if (before.is_released && !data->flows.empty())
        AddViolation("P1/read-after-release", coflow, "Read gave released flows");
      return CheckFlows(coflow, *data);
    }
    const Error& error = std::get<Error>(reply);
    // A Release without a reply may have taken effect in part.
    if (!before.is_complete || (coflow.has_release_request && !before.is_released)) return;
    if (before.is_released) {
      if (error.code == ErrorCode::kDataLoss)
        AddViolation("api/unexpected-error", coflow, "Read of released flows gave data_loss");
      return;
    }
    // invalid_argument: the cluster file omits the lead.
    if (!must_succeed &&
        (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOutcomeUnknown ||
         error.code == ErrorCode::kInvalidArgument)) {
      return;
    }
    AddViolation("P1/lost-data", coflow,
                 fmt::format("acknowledged, but Read on host {} gave {}: {}", coflow.receiver,
                             GetName(error.code), error.message));
  };
  Submit(coflow, coflow.receiver, "Read", ReadRequest{coflow.spec}, check_reply);
}

void AcknowledgementChecker::ReleaseCoflow(size_t index) {
  Coflow& coflow = coflows_[index];
  if (!coflow.is_complete || !cluster_.GetHost(coflow.receiver).IsClientRunning()) return;
  coflow.has_release_request = true;
  Submit(coflow, coflow.receiver, "Release", ReleaseRequest{coflow.spec},
         [&coflow](const NodeReply& reply) {
           coflow.is_released |= !std::holds_alternative<Error>(reply);
         });
}

void AcknowledgementChecker::AuditCoflows() {
  for (Coflow& coflow : coflows_) {
    if (!coflow.is_complete || coflow.is_forgotten) continue;
    ++pending_audit_count_;
    SubmitRead(coflow, /*must_succeed=*/true);
  }
  if (!cluster_.RunUntil([&] { return pending_audit_count_ == 0; }))
    violations_.Add("P4/unfinished", fmt::format("{} reads did not end", pending_audit_count_));
}

void AcknowledgementChecker::ForgetHost(HostId host) {
  for (Coflow& coflow : coflows_) coflow.is_forgotten |= coflow.receiver == host;
}

}  // namespace coflow

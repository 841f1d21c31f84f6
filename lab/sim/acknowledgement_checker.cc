#include "sim/acknowledgement_checker.h"

#include <fmt/format.h>

#include "wire/key.h"

namespace coflow {

void AcknowledgementChecker::AddViolation(const std::string& check, const Coflow& coflow,
                                          std::string_view description) {
  if (coflow.is_forgotten) return;
  violations_.Add(check,
                  fmt::format("coflow {} at {:.3f} s: {}", coflow.index,
                              ToSeconds(cluster_.GetTime().time_since_epoch()), description));
}

void AcknowledgementChecker::RecordStatus(Coflow& coflow, Status status) {
  if (status == Status::kComplete && !std::exchange(coflow.is_complete, true) && handle_success_)
    handle_success_(coflow);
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
        if (const auto* data = std::get_if<FlowData>(&reply)) {
          status = data->status;
          CheckMissingFlows(coflow, *data);
        }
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
                                         Duration timeout, uint64_t flow_bytes,
                                         std::optional<ExpectedFlow> straggler) {
  if (!cluster_.GetHost(lead).IsClientRunning()) return;
  const size_t index = coflows_.size();
  const size_t prompt_flow_count = flows.size();
  if (straggler) flows.push_back(*straggler);
  const HostId receiver = flows.front().receiver;
  const CoflowSpec spec =
      cluster_.GetHost(lead).CreateSpec({.id = index, .timeout = timeout, .flows = flows}).value();
  Coflow& coflow = coflows_.emplace_back(
      Coflow{.index = index,
             .lead = lead,
             .receiver = receiver,
             .spec = spec,
             .flow_count =
                 static_cast<size_t>(std::ranges::count(flows, receiver, &ExpectedFlow::receiver)),
             .flow_bytes = flow_bytes,
             .start_time = cluster_.GetTime(),
             .last_send_time = straggler ? kNever : cluster_.GetTime(),
             .straggler = straggler});
  log_(fmt::format("coflow {} has the receiver {} and the key {:x}", index, receiver,
                   ComputeKey(spec)));
  Submit(coflow, lead, "Open", OpenRequest{spec, flows, /*watch=*/true});
  for (const ExpectedFlow& flow : std::span(flows).first(prompt_flow_count))
    SubmitSend(coflow, flow);
}

void AcknowledgementChecker::SendStraggler(size_t index) {
  Coflow& coflow = coflows_[index];
  if (!coflow.straggler || coflow.last_send_time != kNever) return;
  coflow.last_send_time = cluster_.GetTime();
  SubmitSend(coflow, *coflow.straggler);
}

void AcknowledgementChecker::SubmitSend(Coflow& coflow, const ExpectedFlow& flow) {
  Submit(coflow, flow.sender, "Send",
         MakeSendRequest(coflow.spec, flow.id, coflow.GetContent(flow.id), flow.receiver),
         [this, &coflow](const NodeReply& reply) {
           if (!std::holds_alternative<Error>(reply)) RecordStatus(coflow, Status::kComplete);
         });
}

void AcknowledgementChecker::ReadFlow(size_t index, FlowId id) {
  Coflow& coflow = coflows_[index];
  Submit(coflow, coflow.receiver, "Read of one flow", ReadRequest{coflow.spec, {id}});
}

void AcknowledgementChecker::CheckMissingFlows(Coflow& coflow, const FlowData& data) {
  for (const FlowId id : data.missing_flows) {
    if (!coflow.delivered_flows.contains(id)) continue;
    AddViolation("P1/false-missing", coflow,
                 fmt::format("Read names flow {} as missing, which an earlier one returned", id));
  }
  if (!data.status) return;
  for (const StoredFlow& flow : data.flows) coflow.delivered_flows.insert(flow.id);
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

void AcknowledgementChecker::SubmitRead(Coflow& coflow, ReadOptions options) {
  pending_audit_count_ += options.is_audit ? 1 : 0;
  Submit(coflow, coflow.receiver, options.allows_unknown_status ? "Read of any status" : "Read",
         ReadRequest{coflow.spec, {}, options.allows_unknown_status},
         [this, &coflow, options, before = coflow](const NodeReply& reply) {
           pending_audit_count_ -= options.is_audit ? 1 : 0;
           CheckReadReply(coflow, before, options, reply);
         });
}

void AcknowledgementChecker::CheckReadReply(Coflow& coflow, const Coflow& before,
                                            ReadOptions options, const NodeReply& reply) {
  Error error{ErrorCode::kOutcomeUnknown, "flows are absent"};
  if (const auto* data = std::get_if<FlowData>(&reply)) {
    // A recovery quarantines the flows because it can have lost their release.
    if (before.release_time && !data->flows.empty() &&
        (data->status || !disks_.HasRecovered(coflow.receiver, *before.release_time))) {
      AddViolation("P1/read-after-release", coflow, "Read gave released flows");
    }
    CheckFlows(coflow, *data);
    if (data->status || data->flows.size() == coflow.flow_count) return;
  } else {
    error = std::get<Error>(reply);
  }
  if (!before.is_complete) return;
  if (error.code == ErrorCode::kOutcomeUnknown && !options.allows_unknown_status) {
    SubmitRead(coflow, {options.is_audit, /*allows_unknown_status=*/true});
    if (options.may_lack_status) return;
  }
  // An unconfirmed Release may have taken effect, also in part.
  if (coflow.release_count > 0) {
    if (error.code == ErrorCode::kDataLoss && before.release_time &&
        !disks_.HasRecovered(coflow.receiver, *before.release_time)) {
      AddViolation("api/unexpected-error", coflow, "Read of released flows gave data_loss");
    }
    return;
  }
  // invalid_argument: the cluster file omits the lead.
  if (!options.is_audit &&
      (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOutcomeUnknown ||
       error.code == ErrorCode::kInvalidArgument)) {
    return;
  }
  disks_.RecordFailedRead();
  failed_reads_.push_back({coflow, cluster_.GetTime(), error, options.allows_unknown_status,
                           cluster_.GetHost(coflow.receiver).GetMembership().removed_hosts});
}

void AcknowledgementChecker::CheckFailedRead(const FailedCoflowRead& read) {
  const Coflow& coflow = read.coflow;
  std::set<ReadFailureCause> causes;
  for (FlowId id = 0; id < coflow.flow_count; ++id) {
    causes.insert(disks_.FindCause({.key = ComputeKey(coflow.spec),
                                    .lead = coflow.lead,
                                    .receiver = coflow.receiver,
                                    .flow_id = id,
                                    .coflow_start_time = coflow.start_time,
                                    .time = read.time,
                                    .error = read.error.code,
                                    .allows_unknown_status = read.allows_unknown_status,
                                    .removed_hosts = read.removed_hosts}));
  }
  const char* check = read.error.code == ErrorCode::kNotFound      ? "P1/false-release"
                      : causes.contains(ReadFailureCause::kErased) ? "P1/erased-data"
                                                                   : nullptr;
  if (check == nullptr && (causes.contains(ReadFailureCause::kLostHistory) ||
                           (causes.contains(ReadFailureCause::kDeclaredLost) &&
                            read.error.code == ErrorCode::kDataLoss) ||
                           (causes.contains(ReadFailureCause::kDestroyed) && may_destroy_flows_))) {
    ++expected_error_count_;
    return;
  }
  AddViolation(check != nullptr ? check : "P1/lost-data", coflow,
               fmt::format("acknowledged, but Read on host {} gave {} at {:.3f} s: {}",
                           coflow.receiver, GetName(read.error.code),
                           ToSeconds(read.time.time_since_epoch()), read.error.message));
}

void AcknowledgementChecker::ReleaseCoflow(size_t index) {
  Coflow& coflow = coflows_[index];
  if (!coflow.is_complete || !cluster_.GetHost(coflow.receiver).IsClientRunning()) return;
  ++coflow.release_count;
  Submit(coflow, coflow.receiver, "Release", ReleaseRequest{coflow.spec},
         [this, &coflow](const NodeReply& reply) {
           const auto* error = std::get_if<Error>(&reply);
           if (error == nullptr) {
             coflow.release_time = cluster_.GetTime();
           } else if (error->code != ErrorCode::kUnavailable) {
             --coflow.release_count;
           }
         });
}

void AcknowledgementChecker::AuditCoflows(const std::set<HostId>& uncertain_leads) {
  for (Coflow& coflow : coflows_) {
    if (!coflow.is_complete || coflow.is_forgotten ||
        !cluster_.GetHost(coflow.receiver).IsRunning())
      continue;
    SubmitRead(coflow,
               {.is_audit = true, .may_lack_status = uncertain_leads.contains(coflow.lead)});
  }
  if (!cluster_.RunUntil([&] { return pending_audit_count_ == 0; }))
    violations_.Add("P4/unfinished", fmt::format("{} reads did not end", pending_audit_count_));
  for (const FailedCoflowRead& read : std::exchange(failed_reads_, {})) CheckFailedRead(read);
}

void AcknowledgementChecker::ForgetHost(HostId host) {
  for (Coflow& coflow : coflows_) coflow.is_forgotten |= coflow.receiver == host;
}

}  // namespace coflow

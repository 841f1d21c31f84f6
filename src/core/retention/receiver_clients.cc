#include "base/error.h"
#include "core/retention/receiver.h"

namespace coflow {
namespace {

// How long a read waits without progress for acknowledged flows, in outcome timeouts.
constexpr int kRecoveryTimeoutMultiple = 5;
constexpr Duration kMaxListWait = 300ms;
constexpr int kMaxReleaseCheckCount = 8;
constexpr size_t kSendersPerReleaseCheck = 4;

}  // namespace

void Receiver::HandleRead(RequestHandle handle, ReadRequest request) {
  AddWaiter(request.spec, {handle, std::move(request.flow_ids)});
}

void Receiver::HandleRelease(RequestHandle handle, ReleaseRequest request) {
  AddWaiter(request.spec,
            {handle, std::move(request.flow_ids), /*is_release=*/true, request.force_sync});
}

void Receiver::AddWaiter(const CoflowSpec& spec, InboundCoflow::Waiter waiter) {
  const CoflowKey key = ComputeKey(spec);
  const auto fail = [&](const tl::unexpected<Error>& error) {
    context_.environment.SendReply(waiter.handle, error.value());
  };
  if (tombstones_.Find(key) != nullptr) {
    if (waiter.is_release) return ConfirmRelease(waiter);
    return fail(MakeError(ErrorCode::kNotFound,
                          "the flows of coflow {} were released, or their retention has ended",
                          spec.id));
  }
  InboundCoflow* coflow = FindOrCreateCoflow(key);
  if (coflow == nullptr) return fail(tl::unexpected(GetRefusal().value_or(Error{})));
  SetSpec(*coflow, spec);
  // The lead sends the list by itself, unless the coflow is over or its lead has restarted.
  RequestList(*coflow, std::min<Duration>(spec.timeout, kMaxListWait));
  ApplyOutcome(*coflow);
  coflow->waiters.push_back(std::move(waiter));
  if (coflow->is_recovery_over && !coflow->IsWhole() && !coflow->waiters.back().is_release &&
      coflow->outcome.IsSuccess()) {
    coflow->is_recovery_over = false;
    coflow->progress_time = context_.now;
  }
  answerable_keys_.push_back(key);
}

void Receiver::HandleDisconnect(ClientId client) {
  for (auto& [key, coflow] : coflows_) {
    std::erase_if(coflow.waiters, [&](const InboundCoflow::Waiter& waiter) {
      return waiter.handle.client == client && !waiter.is_release;
    });
  }
}

void Receiver::CheckRecovery(InboundCoflow& coflow) {
  const bool is_acknowledged = coflow.outcome.IsSuccess() && coflow.manifest;
  const Time end = coflow.progress_time + context_.options.outcome_timeout *
                                              (is_acknowledged ? kRecoveryTimeoutMultiple : 1);
  if (context_.now < end) {
    coflow.recovery_timer.Set(end);
    return;
  }
  coflow.is_recovery_over = true;
  answerable_keys_.push_back(coflow.key);
}

// The manifest is a sum, so it confirms a guess: the excess is one flow, or every flow whose sender
// does not know it to have been stored.
void Receiver::RemoveUnlistedFlows(InboundCoflow& coflow) {
  const Manifest manifest = coflow.manifest.value_or(Manifest{});
  const Manifest excess{coflow.stored.flow_count - manifest.flow_count,
                        coflow.stored.digest - manifest.digest};
  Manifest unconfirmed;
  std::optional<FlowId> single_id;
  for (const auto& [id, flow] : coflow.flows) {
    if (!flow->is_stored) continue;
    const uint64_t fingerprint = ComputeFingerprint(id, flow->checksum);
    if (excess == Manifest{1, fingerprint}) single_id = id;
    if (flow->was_stored_before) continue;
    ++unconfirmed.flow_count;
    unconfirmed.digest += fingerprint;
  }
  if (!coflow.IsWhole() && !single_id && excess != unconfirmed) return;
  std::vector<InboundFlow*> unlisted;
  for (const auto& [id, flow] : coflow.flows) {
    if (!flow->is_stored || id == single_id ||
        (excess == unconfirmed && !flow->was_stored_before)) {
      unlisted.push_back(flow);
    }
  }
  for (InboundFlow* flow : unlisted) {
    PostReceipt(coflow, flow->sender, flow->id, flow->checksum, FlowVerdict::kUnexpected);
    RemoveFlow(*flow);
  }
  CheckCompletion(coflow);
}

void Receiver::AnswerWaiters(InboundCoflow& coflow) {
  if (coflow.waiters.empty()) return;
  const CoflowSpec& spec = coflow.view->spec;
  if (!coflow.outcome.IsFinal(spec) && !coflow.outcome.is_unknown) return;
  const bool is_readable =
      coflow.outcome.IsFailure(spec) || coflow.IsWhole() || coflow.is_recovery_over;
  std::vector<InboundCoflow::Waiter> releases;
  std::erase_if(coflow.waiters, [&](InboundCoflow::Waiter& waiter) {
    if (waiter.is_release) {
      // A flow that is still being pulled back cannot be marked as released.
      if (!is_readable && !waiter.flow_ids.empty()) return false;
      releases.push_back(std::move(waiter));
      return true;
    }
    if (is_readable) {
      context_.environment.SendReply(waiter.handle, ReadFlows(coflow, waiter.flow_ids));
    }
    return is_readable;
  });
  if (!coflow.waiters.empty() && !coflow.recovery_timer.IsSet()) CheckRecovery(coflow);
  bool is_released = false;
  for (const auto& release : releases) is_released |= ReleaseFlows(coflow, release.flow_ids);
  if (is_released) FreeCoflow(coflow);
  for (const auto& release : releases) ConfirmRelease(release);
}

NodeReply Receiver::ReadFlows(InboundCoflow& coflow, const std::vector<FlowId>& flow_ids) const {
  const CoflowSpec& spec = coflow.view->spec;
  const bool is_success = coflow.outcome.IsSuccess() && coflow.manifest;
  if (is_success && !coflow.IsWhole()) {
    return MakeError(ErrorCode::kDataLoss,
                     "this host lost the flows of coflow {}, and the senders have returned {} of "
                     "{}, or other attempts",
                     spec.id, coflow.stored.flow_count, coflow.manifest->flow_count)
        .value();
  }
  std::vector<FlowId> ids = flow_ids;
  if (!ids.empty()) {
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  } else if (coflow.has_list && !is_success) {
    for (const ListedFlow& listed : coflow.list) ids.push_back(listed.id);
  } else {
    ids.reserve(coflow.flows.size());
    for (const auto& [id, flow] : coflow.flows) ids.push_back(id);
    if (!is_success) std::ranges::sort(ids);
  }
  std::vector<const InboundFlow*> stored_flows;
  stored_flows.reserve(ids.size());
  FlowData data;
  if (is_success || coflow.outcome.IsFailure(spec)) data.status = coflow.outcome.ending;
  for (const FlowId id : ids) {
    const InboundFlow* flow = FindFlow(&coflow, id);
    if (flow != nullptr && flow->is_released && flow_ids.empty()) continue;
    if (flow != nullptr ? flow->is_released : is_success) {
      return MakeError(ErrorCode::kNotFound,
                       "flow {} of coflow {} was released, or is not received by this host", id,
                       spec.id)
          .value();
    }
    if (flow != nullptr && flow->is_stored) {
      stored_flows.push_back(flow);
    } else {
      data.missing_flows.push_back(id);
    }
  }
  // In the order of the log, so that each block of an evicted batch is read from disk once.
  std::ranges::sort(stored_flows, {}, [](const InboundFlow* flow) {
    return std::tuple(flow->batch_index, flow->batch_offset, flow->id);
  });
  data.flows.reserve(stored_flows.size());
  PayloadSlicer slicer(stored_flows.size());
  for (const InboundFlow* flow : stored_flows) {
    data.flows.push_back({flow->id, flow->checksum, writer_.GetPayload(*flow, slicer)});
  }
  return data;
}

bool Receiver::ReleaseFlows(InboundCoflow& coflow, const std::vector<FlowId>& flow_ids) {
  if (flow_ids.empty()) return true;
  for (const FlowId id : flow_ids) {
    InboundFlow* flow = FindFlow(&coflow, id);
    if (flow != nullptr && !std::exchange(flow->is_released, true)) ++coflow.released_count;
  }
  if (coflow.IsWhole() && coflow.released_count == coflow.flows.size()) return true;
  if (coflow.is_logged) context_.AppendRecord(coflow.GetGroup(), ReleaseRecord{flow_ids});
  return false;
}

void Receiver::ConfirmRelease(const InboundCoflow::Waiter& waiter) {
  context_.WaitUntilDurable(waiter.force_sync, [this, handle = waiter.handle] {
    context_.environment.SendReply(handle, Done{});
  });
}

// An old disk holds coflows that were released after its snapshot. A sender that still has its copy
// has offered it to this incarnation; the others are asked. See journal/promise-check-processes.md.
void Receiver::SendReleaseChecks(InboundCoflow& coflow) {
  if (coflow.outcome.IsFailure(coflow.view->spec)) return;
  std::vector<const InboundFlow*> silent_flows;
  for (const auto& [id, flow] : coflow.flows) {
    if (!flow->is_offered && flow->sender != context_.options.host &&
        context_.options.membership->Contains(flow->sender)) {
      silent_flows.push_back(flow);
    }
  }
  const size_t first_index = coflow.release_check_count * kSendersPerReleaseCheck;
  for (size_t index = 0; index < std::min(silent_flows.size(), kSendersPerReleaseCheck); ++index) {
    const InboundFlow& flow = *silent_flows[(first_index + index) % silent_flows.size()];
    transmitter_.Post(flow.sender, ReleaseCheckFrame{coflow.key, flow.id, flow.sender_boot_id},
                      kLazyDelay);
  }
  if (silent_flows.empty() || ++coflow.release_check_count == kMaxReleaseCheckCount) return;
  coflow.release_check_timer.Set(
      context_.now +
      context_.AddJitter(context_.options.missed_retention * (1 << coflow.release_check_count)));
}

void Receiver::HandleReleaseProof(HostId peer, const ReleaseCheckFrame& frame) {
  const InboundFlow* flow = FindFlow(FindCoflow(frame.key), frame.flow_id);
  if (flow != nullptr && flow->sender == peer && flow->sender_boot_id == frame.sender_boot_id) {
    FreeCoflow(flow->coflow);
  }
}

void Receiver::UpdateExpiry(InboundCoflow& coflow) {
  const NodeOptions& options = context_.options;
  std::optional<Duration> retention;
  if (coflow.view == nullptr) {
    retention = options.outcome_timeout;
  } else if (coflow.outcome.IsFailure(coflow.view->spec)) {
    retention = options.missed_retention;
  } else if (coflow.outcome.IsSuccess() ? !coflow.IsWhole() || coflow.flows.empty()
                                        : coflow.outcome.is_unknown && !coflow.was_reported) {
    // Flows that this host reported as synced may be acknowledged, so only a release frees them.
    retention = coflow.flows.empty() && coflow.outcome.IsSuccess() && coflow.IsWhole()
                    ? options.missed_retention
                    : options.copy_retention;
  }
  if (retention) {
    coflow.expiry_timer.Set(context_.now + *retention);
  } else {
    coflow.expiry_timer.Stop();
  }
}

void Receiver::FreeCoflow(InboundCoflow& coflow) {
  if (coflow.view != nullptr) demotions_.StopAt(coflow.key, coflow.view->deadline);
  for (const InboundCoflow::Waiter& waiter : coflow.waiters) {
    if (waiter.is_release) {
      ConfirmRelease(waiter);
    } else {
      context_.environment.SendReply(
          waiter.handle, MakeError(ErrorCode::kNotFound, "the flows of coflow {} were released",
                                   coflow.view->spec.id)
                             .value());
    }
  }
  if (coflow.view != nullptr) {
    const bool is_failure = coflow.outcome.IsFailure(coflow.view->spec);
    Tombstones::Entry tombstone{coflow.outcome, coflow.IsWhole()};
    if (!is_failure) tombstone.fingerprints.reserve(coflow.flows.size());
    const std::array delays{GetReceiptDelay(coflow, false), GetReceiptDelay(coflow, true)};
    for (auto& [id, flow] : coflow.flows) {
      if (!is_failure || flow->needs_receipt) {
        PostReceipt(*flow, /*is_released=*/true, delays[flow->needs_acknowledgement]);
      }
      if (!is_failure) tombstone.fingerprints.push_back(ComputeFingerprint(id, flow->checksum));
    }
    // A sender that missed the release would bring the flows back, so bulk ones are remembered
    // for as long as senders keep copies.
    const NodeOptions& options = context_.options;
    const bool is_extended = IsBulk(coflow.view->spec) && !is_failure && !coflow.flows.empty();
    tombstones_.Add(coflow.key, std::move(tombstone),
                    std::max(coflow.view->deadline, context_.now) + options.retry_period,
                    is_extended ? options.copy_retention : Duration::zero());
    coflow.view->state.needs_list = false;
    follower_.Release(*coflow.view);
  }
  for (auto& [id, flow] : coflow.flows) {
    writer_.Abandon(*flow);
    context_.metrics.stored_bytes -= flow->size;
  }
  flow_count_ -= coflow.flows.size();
  writer_.DiscardBatch(coflow);
  if (coflow.is_logged) context_.store.Drop(coflow.GetGroup());
  coflows_.erase(CoflowKey{coflow.key});
}

void Receiver::Restore(CoflowKey key, const InboundRecord& record) {
  restored_[key].record = record;
}

void Receiver::Restore(CoflowKey key, const FlowRecord& record, PayloadRef payload) {
  restored_[key].flows[record.flow_id] = {record, std::move(payload)};
}

void Receiver::Restore(CoflowKey key, const FlowBatchRecord& record, const PayloadRef& payload) {
  if (!payload) return;
  PayloadSlicer slicer(record.flows.size());
  uint64_t offset = 0;
  for (const FlowRecord& flow : record.flows) {
    Restore(key, flow, slicer.Slice(payload, offset, flow.size));
    offset += flow.size;
  }
}

void Receiver::Restore(CoflowKey key, const ReleaseRecord& record) {
  std::vector<FlowId>& ids = restored_[key].released_ids;
  ids.insert(ids.end(), record.flow_ids.begin(), record.flow_ids.end());
}

void Receiver::FinishRestore() {
  for (auto& [key, restored] : restored_) {
    if (!restored.record || tombstones_.Find(key) != nullptr) {
      context_.store.Drop(MakeGroup(key, GroupKind::kInbound));
      continue;
    }
    const InboundRecord& record = *restored.record;
    InboundCoflow& coflow = coflows_.try_emplace(key, *this, key).first->second;
    coflow.is_logged = true;
    coflow.was_reported = record.was_reported;
    coflow.manifest = record.manifest;
    SetSpec(coflow, record.spec);
    for (auto& [id, entry] : restored.flows) {
      const FlowRecord& flow_record = entry.first;
      InboundFlow& flow = CreateFlow(coflow, id, flow_record.size, flow_record.checksum);
      flow.sender = flow_record.sender;
      flow.sender_boot_id = flow_record.sender_boot_id;
      // Clients verify what they read, so an acknowledged blob need not be read back now.
      writer_.Restore(flow, flow_record.durable_size, std::move(entry.second),
                      /*trust_blob=*/record.outcome.IsFinal(record.spec));
      if (!flow.IsReceived()) QueueReceipt(flow, kLazyDelay);
    }
    for (const FlowId id : restored.released_ids) {
      InboundFlow* flow = FindFlow(&coflow, id);
      if (flow != nullptr && !std::exchange(flow->is_released, true)) ++coflow.released_count;
    }
    follower_.MergeOutcome(*coflow.view, record.outcome);
    if (!record.outcome.IsFinal(record.spec) || !coflow.IsWhole()) {
      coflow.view->state.needs_list = true;
      follower_.Publish(*coflow.view, Follower::Delivery::kPrompt);
    }
    ApplyOutcome(coflow);
    coflow.release_check_timer.Set(context_.now +
                                   context_.AddJitter(context_.options.missed_retention));
  }
  restored_.clear();
}

void Receiver::Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const {
  for (const auto& [key, coflow] : coflows_) {
    CoflowReport* report = coflow.view == nullptr ? nullptr : get_report(coflow.view->spec);
    if (report == nullptr) continue;
    report->update = coflow.outcome.ToUpdate();
    report->update.deadline = coflow.view->deadline;
    report->outcome_unknown = coflow.outcome.is_unknown;
    report->inbound_flow_count = std::max(coflow.list.size(), coflow.flows.size());
    report->verified_flow_count = coflow.stored.flow_count;
    for (const auto& [id, flow] : coflow.flows) {
      report->announced_bytes += flow->size;
      report->received_bytes += flow->transfer.GetReceivedSize();
    }
  }
}

}  // namespace coflow

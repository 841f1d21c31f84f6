#include "core/retention/sender.h"

#include "base/error.h"

namespace coflow {
namespace {

// A Send is refused above this multiple of the memory quota.
constexpr uint64_t kRefusalQuotaMultiple = 16;
// Above this multiple, a flow is copied at once, and sent from the disk.
constexpr uint64_t kSpillQuotaMultiple = 8;
constexpr Duration kSpillInterval = 50ms;
constexpr size_t kRecentOutcomeCount = 4096;

}  // namespace

template <typename Action>
void Sender::UpdateCoflow(CoflowKey key, Action action) {
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return;
  action(found->second);
  if (found->second.HasFlows()) return;
  RememberOutcome(key, found->second.GetOutcome());
  coflow_counts_.Remove(found->second.spec.owner_uid);
  coflows_.erase(found);
}

void Sender::RememberOutcome(CoflowKey key, const Outcome& outcome) {
  if (!outcome.HasLowPriority()) return;
  if (recent_outcomes_[0].size() == kRecentOutcomeCount) {
    recent_outcomes_[1] = std::exchange(recent_outcomes_[0], {});
  }
  recent_outcomes_[0][key].Merge(outcome);
}

Outcome Sender::FindRecentMiss(CoflowKey key) const {
  Outcome outcome;
  for (const auto& outcomes : recent_outcomes_) {
    if (const auto found = outcomes.find(key); found != outcomes.end())
      outcome.Merge(found->second);
  }
  return outcome.ending == Status::kMissed ? outcome.GetStatuses() : Outcome{};
}

Result<> Sender::HandleSend(RequestHandle handle, CoflowKey key, const SendRequest& request) {
  const auto found = coflows_.find(key);
  SentFlow* const flow =
      found == coflows_.end() ? nullptr : found->second.FindFlow(request.receiver, request.flow_id);
  if (flow != nullptr && flow->CanShareSource(request)) {
    flow->AddRequest(handle, request);
    return {};
  }
  const NodeOptions& options = services_.options;
  const uint64_t pinned_bytes =
      services_.metrics.copy_memory_bytes + log_.GetStore().GetUnsyncedBytes();
  if (flow_counts_.GetTotal() >= options.max_flow_count ||
      (found == coflows_.end() && coflows_.size() >= options.max_coflow_count) ||
      pinned_bytes > kRefusalQuotaMultiple * options.memory_quota_bytes) {
    return MakeError(
        ErrorCode::kResourceExhausted,
        "this host holds too many unreleased flows: {} unfinished flows of {} coflows, "
        "{} copies, and {} bytes in memory",
        flow_counts_.GetTotal(), coflows_.size(), services_.metrics.held_copies, pinned_bytes);
  }
  const uint32_t uid = request.spec.owner_uid;
  if (auto share = flow_counts_.CheckShare(options, uid, options.max_flow_count); !share)
    return share;
  if (found == coflows_.end()) {
    if (auto share = coflow_counts_.CheckShare(options, uid, options.max_coflow_count); !share)
      return share;
  }
  if (auto share = source_byte_counts_.CheckShare(
          options, uid, kRefusalQuotaMultiple * options.memory_quota_bytes);
      !share) {
    return share;
  }
  if (flow != nullptr) {
    flow->AddRequest(handle, request);
    return {};
  }
  if (IsCopiedHere(request)) {
    const CopyId id{key, request.receiver, request.flow_id, request.checksum};
    if (auto room = CheckCopyRoom(id, request.spec, request.payload->GetSize()); !room) return room;
  }
  if (CanShed(request.spec)) ports_.GetShedder().RecordFlows(request.spec.owner_uid, 1);
  ++services_.metrics.flows_sent;
  const bool is_new = coflows_.try_emplace(key, *this, request.spec, key).second;
  if (is_new) coflow_counts_.Add(uid);
  UpdateCoflow(key, [&](SentCoflow& coflow) {
    for (const auto& outcomes : recent_outcomes_) {
      const auto outcome = is_new ? outcomes.find(key) : outcomes.end();
      if (outcome != outcomes.end()) coflow.MergeOutcome(outcome->second);
    }
    coflow.AddFlow(handle, request);
  });
  if (IsShortOfMemory()) spill_timer_.SetIfEarlier(services_.now + kSpillInterval);
  return {};
}

// After a move, the copy for the old receiver is erased once this host learns of that move.
Result<> Sender::CheckCopyRoom(const CopyId& id, const CoflowSpec& spec, uint64_t size) {
  Result<> room = copies_.CheckRoom(id, spec.owner_uid, size);
  const auto old_size = room || !IsBulk(spec) ? std::nullopt : copies_.FindSizeForOtherReceiver(id);
  if (!old_size) return room;
  return size <= *old_size ? Result<>() : copies_.CheckRoom(id, spec.owner_uid, size - *old_size);
}

void Sender::AddSourceBytes(uint32_t uid, uint64_t size) {
  source_byte_counts_.Add(uid, size);
  services_.metrics.copy_memory_bytes += size;
}

void Sender::RemoveSourceBytes(uint32_t uid, uint64_t size) {
  source_byte_counts_.Remove(uid, size);
  services_.metrics.copy_memory_bytes -= size;
}

// With a small user_quota_share, sources must still move to the disk before a user is refused.
bool Sender::IsShortOfMemory() const {
  constexpr double kSpillShareOfUserLimit = 2.0 / 3;
  const NodeOptions& options = services_.options;
  const double multiple =
      std::min<double>(kSpillQuotaMultiple,
                       kSpillShareOfUserLimit * options.user_quota_share * kRefusalQuotaMultiple);
  return static_cast<double>(services_.metrics.copy_memory_bytes) >
         multiple * static_cast<double>(options.memory_quota_bytes);
}

void Sender::SpillSlice() {
  if (!IsShortOfMemory()) return;
  size_t remaining_count = kSliceSize;
  for (auto entry = coflows_.lower_bound(spill_key_); entry != coflows_.end(); ++entry) {
    spill_key_ = entry->first;
    if (!entry->second.SpillFlows(remaining_count))
      return spill_timer_.Set(services_.now + kSliceInterval);
  }
  spill_key_ = 0;
  spill_timer_.Set(services_.now + kSpillInterval);
}

void Sender::HandleSilentReceiver(HostId receiver) {
  for (auto& [key, coflow] : coflows_) {
    if (coflow.HasFlowTo(receiver)) coflow.WatchLead();
  }
}

bool Sender::HandleGrant(HostId peer, const GrantFrame& frame) {
  const auto found = coflows_.find(frame.key);
  SentFlow* flow = found == coflows_.end() ? nullptr : found->second.FindFlow(peer, frame.flow_id);
  if (flow == nullptr) return false;
  // The first pass can have preceded the change, but another would only delay the error.
  if (flow->is_source_changed && frame.range.begin == 0 && !frame.RequestsAnnouncement() &&
      flow->GetSentSize() == flow->GetSize()) {
    FailFlow(flow->GetCopyId(),
             {ErrorCode::kDataLoss,
              "the bytes do not match the checksum; the source changed after Send"});
  } else {
    found->second.HandleGrant(*flow, frame);
  }
  return true;
}

void Sender::HandleReceipt(HostId peer, const ReceiptFrame& frame) {
  UpdateCoflow(frame.key, [&](SentCoflow& coflow) {
    SentFlow* flow = coflow.FindFlow(peer, frame.flow_id);
    if (flow != nullptr && flow->checksum == frame.checksum) coflow.HandleReceipt(*flow, frame);
  });
}

void Sender::MergeOutcome(CoflowKey key, const Outcome& outcome) {
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return RememberOutcome(key, outcome);
  found->second.MergeOutcome(outcome);
}

void Sender::HandleListedFlows(CoflowKey key, uint64_t flow_sum) {
  listed_flow_sums_[key % listed_flow_sums_.size()] = {key, flow_sum};
  if (const auto found = coflows_.find(key); found != coflows_.end()) found->second.CheckListing();
}

void Sender::HandleViewChange(const CoflowView& view) { MergeOutcome(view.key, view.GetOutcome()); }

void Sender::HandleTimeout(CoflowKey key) {
  UpdateCoflow(key, [](SentCoflow& coflow) { coflow.HandleTimeout(); });
}

void Sender::HandleIncarnation(HostId peer) {
  for (auto& [key, coflow] : coflows_) coflow.HandleIncarnation(peer);
}

void Sender::HandleMembership() {
  for (auto& [key, coflow] : coflows_) coflow.HandleMembership();
}

void Sender::HandlePortEvents() {
  for (Proposal& proposal : std::exchange(events_.proposals, {})) {
    UpdateCoflow(proposal.key,
                 [&](SentCoflow& coflow) { coflow.HandleProposal(std::move(proposal)); });
  }
  for (const SourceFailure& failure : std::exchange(events_.source_failures, {})) {
    UpdateCoflow(failure.key, [&](SentCoflow& coflow) { coflow.HandleSourceFailure(failure); });
  }
}

SentFlow* Sender::FindFlow(const CopyId& id) {
  const auto found = coflows_.find(id.key);
  SentFlow* flow =
      found == coflows_.end() ? nullptr : found->second.FindFlow(id.receiver, id.flow_id);
  return flow != nullptr && flow->checksum == id.checksum ? flow : nullptr;
}

bool Sender::FinishCopy(const CopyId& id) {
  SentFlow* flow = FindFlow(id);
  if (flow == nullptr) return false;
  flow->coflow.ExtendCopy(*flow, flow->GetSize());
  // The receiver waits while this host responds, so its bytes must replace a stalled source.
  if (copy_writer_.IsStalledSince(id, services_.now - GetRepairDelay(services_))) {
    copy_writer_.CancelCopy(id);
    flow->coflow.HandleCopyEnd(*flow);
  }
  return flow->is_copy_pending;
}

bool Sender::HandleCopyRequest(const CopyId& id) {
  SentFlow* flow = FindFlow(id);
  bool is_copying = false;
  if (flow != nullptr)
    UpdateCoflow(id.key, [&](SentCoflow& coflow) { is_copying = coflow.HandleCopyRequest(*flow); });
  return is_copying;
}

void Sender::HandleLocalFlowStored(CoflowKey key, const Attempt& attempt) {
  if (SentFlow* flow = FindFlow(MakeCopyId(key, services_.options.host, attempt)))
    flow->coflow.ReplaceTemporaryCopy(*flow);
}

void Sender::FailFlow(const CopyId& id, const Error& cause) {
  if (FindFlow(id) == nullptr) return;
  UpdateCoflow(id.key, [&](SentCoflow& coflow) {
    coflow.HandleSourceFailure(
        {.key = id.key, .flow_id = id.flow_id, .receiver = id.receiver, .error = cause});
  });
}

void Sender::HandleCopyEnd(const CopyId& id, bool is_source_changed) {
  SentFlow* flow = FindFlow(id);
  if (flow == nullptr) return;
  flow->is_source_changed = is_source_changed;
  flow->coflow.HandleCopyEnd(*flow);
}

size_t Sender::CountCoflows() const {
  return copies_.GetCoflowCount() + std::ranges::count_if(coflows_, [&](const auto& entry) {
           return !copies_.HasCoflow(entry.first);
         });
}

void Sender::Describe(CoflowListing& listing) const {
  listing.VisitTable(coflows_, [&](CoflowKey key, const SentCoflow& coflow) {
    if (CoflowReport* report = listing.AddReport(key, coflow.spec)) coflow.Describe(*report);
  });
}

}  // namespace coflow

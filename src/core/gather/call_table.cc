#include "core/gather/call_table.h"

#include "base/check.h"

namespace coflow {
namespace {

// A longer interval expires more calls at once, from a warm cache, but holds their memory longer.
using RetentionInterval = std::chrono::duration<int64_t, std::ratio<1, 20>>;
constexpr size_t kMaxSpareCallCount = 512;

CallUsage ComputeShare(const Call& call) {
  const uint64_t bytes =
      CallTable::kCallOverheadBytes + CallTable::EstimateMemoryBytes(call.payload_size);
  const uint64_t unanswered_count = call.IsUnanswered() ? 1 : 0;
  return {1, unanswered_count, bytes, unanswered_count * bytes};
}

}  // namespace

CallUsage& CallTable::GetOrCreateUsage(uint32_t uid) {
  if (last_usage_ == nullptr || last_usage_->first != uid) [[unlikely]] {
    if (last_usage_ != nullptr && last_usage_->second.call_count == 0)
      usages_.erase(usages_.find(last_usage_->first));
    last_usage_ = &*usages_.try_emplace(uid).first;
  }
  return last_usage_->second;
}

CallUsage CallTable::GetUsage(uint32_t uid) const {
  const auto found = usages_.find(uid);
  return found == usages_.end() ? CallUsage() : found->second;
}

void CallTable::ChangeUsage(Call& call, const CallUsage& old_share, const CallUsage& new_share) {
  for (CallUsage* usage : {&GetOrCreateUsage(call.spec.owner_uid), &total_usage_}) {
    usage->call_count += new_share.call_count - old_share.call_count;
    usage->unanswered_count += new_share.unanswered_count - old_share.unanswered_count;
    usage->memory_bytes += new_share.memory_bytes - old_share.memory_bytes;
    usage->unanswered_bytes += new_share.unanswered_bytes - old_share.unanswered_bytes;
  }
  services_.memory.call_bytes = total_usage_.memory_bytes;
}

void CallTable::PrefetchNewCall(HostId lead, CallKey key) const {
  calls_.prefetch(key);
  expired_calls_.Prefetch(lead);
  finished_calls_.PrefetchEnds();
  if (!spare_calls_.empty()) PrefetchObject(*spare_calls_.back());
}

Call& CallTable::Add(CallKey key, const CoflowSpec& spec, PayloadRef request) {
  std::unique_ptr<Call>& slot = calls_[key];
  if (spare_calls_.empty()) {
    slot = std::make_unique<Call>(timers_, due_call_);
  } else {
    slot = std::move(spare_calls_.back());
    spare_calls_.pop_back();
    std::destroy_at(slot.get());
    std::construct_at(slot.get(), timers_, due_call_);
  }
  Call& call = *slot;
  call.key = key;
  call.spec = spec;
  ChangeUsage(call, {}, ComputeShare(call));
  SetPayload(call, std::move(request));
  return call;
}

void CallTable::SetPayload(Call& call, PayloadRef payload) {
  const CallUsage old_share = ComputeShare(call);
  payload_bytes_ -= call.payload_size;
  call.payload_size = payload ? payload->GetSize() : 0;
  payload_bytes_ += call.payload_size;
  call.payload = std::move(payload);
  ChangeUsage(call, old_share, ComputeShare(call));
}

void CallTable::Finish(Call& call, CallState state) {
  const CallUsage old_share = ComputeShare(call);
  SetState(call.state, state);
  ChangeUsage(call, old_share, ComputeShare(call));
  SetPayload(call, nullptr);
  call.service = nullptr;
  finished_calls_.MoveToBack(call);
}

void CallTable::Erase(Call& call) {
  if (call.is_expired || call.deadline <= services_.now)
    expired_calls_.Add(call.key.first, call.spec);
  SetPayload(call, nullptr);
  ChangeUsage(call, ComputeShare(call), {});
  call.timer.Stop();
  call.eviction_link.Unlink();
  call.retention_link.Unlink();
  call.proposal_retry.reset();
  const auto found = calls_.find(call.key);
  if (spare_calls_.size() < kMaxSpareCallCount) spare_calls_.push_back(std::move(found->second));
  calls_.erase(found);
}

void CallTable::Schedule(Call& call) {
  const Time time = std::min(call.ack_time, call.deadline);
  call.retention_link.Unlink();
  const bool is_sending =
      call.state == CallState::kAnswered || call.transfer == ReplyTransfer::kCreated;
  if (is_sending) sending_calls_.MoveToBack(call);
  if (call.IsUnanswered() ? !call.is_short : call.ack_time != kNever) {
    call.timer.Set(time);
  } else if (call.IsUnanswered() || is_sending) {
    call.timer.SetLazily(time);
  } else {
    call.timer.Stop();
    retained_calls_[std::chrono::ceil<RetentionInterval>(time)].MoveToBack(call);
  }
}

Call* CallTable::TakeDueCall() {
  if (timers_.FireNext(services_.now)) return due_call_;
  while (!retained_calls_.empty() && retained_calls_.begin()->first <= services_.now) {
    auto& due_calls = retained_calls_.begin()->second;
    if (Call* call = due_calls.GetFront()) {
      // Nothing has accessed these calls since their replies left.
      PrefetchObject(*call);
      call->retention_link.Unlink();
      calls_.prefetch(call->key);
      expired_calls_.Prefetch(call->spec.lead);
      if (call->payload) PrefetchObject(*call->payload);
      if (const Call* next_call = due_calls.GetFront()) PrefetchObject(*next_call);
      return call;
    }
    retained_calls_.erase(retained_calls_.begin());
  }
  return nullptr;
}

void CallTable::ListHotState(CacheLineList& list) const {
  if (last_usage_ != nullptr) list.AddObjects(*last_usage_);
  list.AddHandles(timers_, calls_, spare_calls_);
  list.AddNodes(retained_calls_);
}

Time CallTable::GetNextTimeout() const {
  if (calls_.empty()) return kNever;
  const Time lazy_time = std::min(
      timers_.GetNextLazyTime(), retained_calls_.empty() ? kNever : retained_calls_.begin()->first);
  return std::min(timers_.GetNextExactTime(),
                  lazy_time == kNever ? kNever : RoundUpToSecond(lazy_time + 1s));
}

}  // namespace coflow

#include "core/gather/held_gathers.h"

#include "base/error.h"

namespace coflow {
namespace {

// It also bounds the work of the iteration that starts them.
constexpr size_t kMaxHeldGatherCount = 1024;

}  // namespace

Result<> HeldGathers::Add(Entry entry) {
  if (entries_.size() == kMaxHeldGatherCount) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} has not loaded its directory, and {} gathers already wait for it",
                     services_.options.host, entries_.size());
  }
  const Time deadline = std::min(entry.request.deadline, services_.now + entry.request.timeout);
  entries_.emplace(deadline, std::move(entry));
  timer_.SetIfEarlier(deadline);
  return {};
}

void HeldGathers::Cancel(ClientId client, std::optional<uint64_t> request_id) {
  std::erase_if(entries_, [&](const auto& pair) {
    const RequestHandle handle = pair.second.handle;
    return handle.client == client && handle.request_id == request_id.value_or(handle.request_id);
  });
}

void HeldGathers::EndExpiredGathers() {
  while (!entries_.empty() && entries_.begin()->first <= services_.now) {
    ++services_.metrics.gathers_started;
    ++services_.metrics.gathers_missed;
    const GatherUpdate update{.status = Status::kMissed, .miss_reason = MissReason::kDeadline};
    services_.environment.SendReply(TakeFirst().handle, GatherProgress{.update = update});
  }
  if (!entries_.empty()) timer_.Set(entries_.begin()->first);
}

}  // namespace coflow

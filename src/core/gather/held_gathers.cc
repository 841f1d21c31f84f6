#include "core/gather/held_gathers.h"

#include "base/error.h"
#include "core/gather/gather_shedding.h"

namespace coflow {
namespace {

// It also bounds the work of the iteration that starts them.
constexpr size_t kMaxHeldGatherCount = 1024;
// A released gather has this share of its timeout left, or the time below if that is less.
constexpr double kReleasedTimeoutShare = 0.25;
constexpr Duration kMaxReleasedTimeout = 500ms;
constexpr Duration kHeldGatherTestInterval = 10ms;

}  // namespace

Time HeldGathers::GetReleaseTime(const GatherRequest& request) const {
  const Time deadline = std::min(request.deadline, services_.now + request.timeout);
  return std::min(
      directory_.GetLoadDeadline(),
      deadline - std::min(Scale(request.timeout, kReleasedTimeoutShare), kMaxReleasedTimeout));
}

bool HeldGathers::IsResolvable(uint32_t uid, const GatherRequest& request) {
  const bool is_loading = directory_.GetLoadState() == LoadState::kLoading;
  if (!request.IsById()) {
    // The directory also tells whether a library that cannot report versions may use a service.
    if (is_loading && request.parent_call_id != 0 && !request.reports_versions) return false;
    const auto is_known = [&](HostId host) {
      return directory_.ContainsHost(host) || !directory_.MayContainHost(host);
    };
    return std::ranges::all_of(request.shards, [&](const ReplicaList& hosts) {
      return is_loading ? std::ranges::all_of(hosts, is_known)
                        : std::ranges::any_of(hosts, is_known);
    });
  }
  const ServiceEntry* service =
      is_loading ? nullptr
                 : directory_.FindService(request.service_owner_uid.value_or(uid), request.service);
  if (service == nullptr) return false;
  std::optional<std::string> version =
      request.served_version ? request.served_version : request.version;
  if (!version && !request.tree_version.GetVersion().empty())
    version = request.tree_version.GetVersion();
  return std::ranges::any_of(service->versions, [&](const auto& entry) {
    return (version ? *version == entry.first || entry.first == kAnyVersion
                    : entry.second.weight_sum > 0) &&
           std::ranges::all_of(request.shard_ids,
                               [&](uint64_t id) { return entry.second.replicas.contains(id); });
  });
}

Result<> HeldGathers::Add(Entry entry) {
  if (entries_.size() == kMaxHeldGatherCount) {
    RecordRefusedGather(services_, entry.handle, entry.uid, entry.request);
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} has not loaded its directory, and {} gathers already wait for it",
                     services_.options.host, entries_.size());
  }
  entry.request.deadline = std::min(entry.request.deadline, services_.now + entry.request.timeout);
  const Time release_time = GetReleaseTime(entry.request);
  entries_.emplace(release_time, std::move(entry));
  timer_.SetIfEarlier(release_time);
  return {};
}

void HeldGathers::Cancel(ClientId client, std::optional<uint64_t> request_id) {
  std::erase_if(entries_, [&](const auto& pair) {
    const RequestHandle handle = pair.second.handle;
    return handle.client == client && handle.request_id == request_id.value_or(handle.request_id);
  });
}

std::vector<HeldGathers::Entry> HeldGathers::TakeReleased() {
  const LoadState state = directory_.GetLoadState();
  const bool has_new_records =
      state == LoadState::kPartial && change_count_ != directory_.GetChangeCount();
  const bool tests_all = std::exchange(load_state_, state) != state ||
                         state == LoadState::kLoaded ||
                         (has_new_records && services_.now >= next_test_time_);
  if (tests_all) {
    change_count_ = directory_.GetChangeCount();
    next_test_time_ = services_.now + kHeldGatherTestInterval;
  } else if (has_new_records) {
    timer_.SetIfEarlier(next_test_time_);
  }
  std::vector<Entry> released;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool is_due = entry->first <= services_.now;
    if (!is_due && !tests_all) break;
    if (!is_due && ShouldHold(entry->second.uid, entry->second.request)) {
      ++entry;
    } else {
      released.push_back(std::move(entries_.extract(entry++).mapped()));
    }
  }
  if (!entries_.empty()) timer_.SetIfEarlier(entries_.begin()->first);
  return released;
}

}  // namespace coflow

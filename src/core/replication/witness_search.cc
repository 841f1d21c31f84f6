#include "core/replication/witness_search.h"

namespace coflow {
namespace {

// A host that misses this many queries is silent, and is queried less often.
constexpr int kPromptQueryCount = 4;
constexpr Duration kSilentQueryInterval = 250ms;

}  // namespace

WitnessSearch::WitnessSearch(NodeServices& services, Transmitter& transmitter, HostId owner,
                             const WitnessSet& stored_set, std::function<void()> on_progress)
    : services_(services),
      transmitter_(transmitter),
      owner_(owner),
      on_progress_(std::move(on_progress)),
      request_id_(services.random()),
      timer_(services.timers, [this] { SendBatch(); }) {
  AddSet(stored_set, /*is_backup=*/false);
  timer_.Set(services.now);
}

void WitnessSearch::QueryHost(HostId host) {
  if (!services_.options.membership->Contains(host)) return;
  if (HasResponded(host)) return transmitter_.Post(host, WitnessOpenFrame{owner_, request_id_});
  Query& query = queries_[host];
  SendQuery(host, query);
  timer_.SetIfEarlier(query.retry_time);
}

void WitnessSearch::QueryMembers(const WitnessSet& set) {
  for (const HostId host : ListMembers(set)) QueryHost(host);
}

void WitnessSearch::SendQuery(HostId host, Query& query) {
  const Duration timeout = transmitter_.GetRtt().GetRetransmissionTimeout();
  query.retry_time = services_.now + (query.attempt_count < kPromptQueryCount
                                          ? timeout * (1 << query.attempt_count)
                                          : kSilentQueryInterval);
  query.attempt_count = std::min(query.attempt_count, kPromptQueryCount) + 1;
  transmitter_.Post(host, WitnessOpenFrame{owner_, request_id_});
}

void WitnessSearch::HandleResponse(HostId host, const WitnessStateFrame& frame) {
  responses_[host] = frame;
  queries_.erase(host);
  AddSet(frame.witnesses, IsBackup(frame.witnesses, host, frame.directory_id));
}

void WitnessSearch::AddSet(const WitnessSet& set, bool is_backup) {
  if (!set.Exists()) return;
  if (!is_backup) live_histories_.insert(set.GetHistory());
  WitnessSet& newest = sets_[set.GetHistory()];
  if (IsNewerSet(set, newest)) newest = set;
}

void WitnessSearch::HandleIncarnation(HostId host, bool has_restarted) {
  if (queries_.contains(host) || (has_restarted && responses_.erase(host) > 0)) QueryHost(host);
}

void WitnessSearch::HandleMembership() {
  const auto is_absent = [&](const auto& entry) {
    return !services_.options.membership->Contains(entry.first);
  };
  std::erase_if(queries_, is_absent);
  std::erase_if(responses_, is_absent);
  offset_ = 1;
  timer_.SetIfEarlier(services_.now);
}

void WitnessSearch::Accelerate() {
  is_accelerated_ = true;
  for (auto& [host, query] : queries_) query.retry_time = std::min(query.retry_time, services_.now);
  timer_.SetIfEarlier(services_.now);
}

// The first batch has the usual voters, and the second covers a small cluster. After them, as many
// hosts may be awaited as handshakes may be.
void WitnessSearch::SendBatch() {
  const HandshakeOptions& options = services_.options.handshake;
  const size_t window_size =
      is_accelerated_ || batch_count_ == 1 ? options.burst_size : options.window_size;
  size_t retry_count = 0;
  for (auto& [host, query] : queries_) {
    if (query.retry_time > services_.now) continue;
    if (retry_count++ == options.burst_size) break;
    SendQuery(host, query);
  }
  size_t count = CountAwaitedHosts();
  offset_ = VisitRing(*services_.options.membership, owner_, offset_, [&](HostId host) {
    if (HasResponded(host) || queries_.contains(host)) return true;
    if (count++ >= window_size) return false;
    SendQuery(host, queries_[host]);
    return true;
  });
  Time next_time = kNever;
  for (const auto& [host, query] : queries_) next_time = std::min(next_time, query.retry_time);
  const Duration interval = is_accelerated_ || batch_count_++ == 0
                                ? transmitter_.GetRtt().GetRetransmissionTimeout()
                                : options.interval;
  if (!HasVisitedAllHosts() || retry_count > options.burst_size)
    next_time = services_.now + interval;
  if (next_time != kNever) timer_.Set(next_time);
  on_progress_();
}

const WitnessStateFrame* WitnessSearch::FindResponse(HostId host) const {
  const auto found = responses_.find(host);
  return found == responses_.end() ? nullptr : &found->second;
}

bool WitnessSearch::HasStore(HostId host) const {
  const WitnessStateFrame* response = FindResponse(host);
  return response != nullptr && response->has_store;
}

bool WitnessSearch::HasVisitedAllHosts() const {
  return offset_ >= GetRingSize(*services_.options.membership, owner_);
}

size_t WitnessSearch::CountAwaitedHosts() const {
  return std::ranges::count_if(
      queries_, [](const auto& entry) { return entry.second.attempt_count <= kPromptQueryCount; });
}

std::vector<HostId> WitnessSearch::ListSilentHosts() const {
  return ListNearestHosts(*services_.options.membership, owner_, kVoterCount,
                          [&](HostId host) { return !HasResponded(host); });
}

bool WitnessSearch::HasCandidateQuorum() const {
  const std::vector<HostId> candidates =
      ListNearestHosts(*services_.options.membership, owner_, kVoterCount, [&](HostId host) {
        const WitnessStateFrame* response = FindResponse(host);
        return response == nullptr || response->has_store;
      });
  const auto is_awaited = [&](HostId host) {
    const auto query = queries_.find(host);
    return query == queries_.end() ? !HasResponded(host) : query->second.attempt_count <= 1;
  };
  return std::ranges::none_of(candidates, is_awaited) &&
         HasQuorum(Quorum::kWrite, candidates, [&](HostId host) { return HasResponded(host); });
}

Voters WitnessSearch::ChooseFirstVoters() const {
  Voters voters;
  VisitRing(*services_.options.membership, owner_, 1, [&](HostId host) {
    const WitnessStateFrame* response = FindResponse(host);
    if (response == nullptr || !response->has_store) return true;
    AddRegistrar(voters.registrars, host, response->directory_id);
    if (voters.spares.size() < kSpareCount) {
      (voters.witnesses.size() < kWitnessCount ? voters.witnesses : voters.spares).push_back(host);
      if (response->directory_id != 0) voters.directories.push_back({host, response->directory_id});
    }
    return voters.registrars.size() < kRegistrarCount;
  });
  return voters;
}

std::vector<HostId> WitnessSearch::ListUnconfirmedRegistrars(const WitnessSet& set) const {
  const auto is_unchanged = [&](const Registrar& registrar) {
    return HasStore(registrar.host) &&
           HasDirectory(registrar, FindResponse(registrar.host)->directory_id);
  };
  // A recovery that knew a joint set has told a quorum of each side, but it may have known only the
  // earlier set, or only the final one.
  std::vector<HostId> hosts =
      ListRegistrarsMissingForTakeover(set.current.registrars, is_unchanged);
  return hosts.empty() && set.next
             ? ListRegistrarsMissingForTakeover(set.next->registrars, is_unchanged)
             : hosts;
}

bool WitnessSearch::IsSuperseded(HistoryId history) const {
  return std::ranges::any_of(sets_, [&](const auto& entry) {
    const auto& [other, set] = entry;
    return Supersedes(set, history) ||
           (!live_histories_.contains(history) && live_histories_.contains(other) &&
            OverridesBackups(set) && !Supersedes(sets_.at(history), other));
  });
}

const WitnessSet* WitnessSearch::FindCurrentSet() const {
  const WitnessSet* current = nullptr;
  for (const auto& [history, set] : sets_) {
    if (!IsSuperseded(history) && std::exchange(current, &set) != nullptr) return nullptr;
  }
  return current;
}

}  // namespace coflow

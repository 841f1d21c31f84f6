#include "core/replication/witness_search.h"

namespace coflow {
namespace {

// A host that misses this many queries is silent, and is queried less often.
constexpr int kPromptQueryCount = 4;
constexpr Duration kMinSilentQueryInterval = 250ms;
// A silent host is awaited for 15 retransmission timeouts, so this visits 10,000 in about 3 s.
constexpr size_t kAcceleratedWindowSize = 256;

}  // namespace

WitnessSearch::WitnessSearch(NodeServices& services, Transmitter& transmitter, Peers& peers,
                             HostId owner, const WitnessSet& stored_set,
                             std::function<void()> on_progress)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      owner_(owner),
      on_progress_(std::move(on_progress)),
      request_id_(services.random()),
      order_(services.options, owner),
      timer_(services.timers, [this] { SendBatch(); }) {
  AddSet(stored_set, /*is_backup=*/false);
  timer_.Set(services.now);
}

void WitnessSearch::QueryHost(HostId host) {
  if (!services_.options.membership->Contains(host)) return;
  if (HasResponded(host)) return transmitter_.Post(host, WitnessOpenFrame{owner_, request_id_});
  SendQuery(host);
  const auto query = queries_.find(host);
  timer_.SetIfEarlier(query != queries_.end() ? query->second.retry_time
                                              : services_.now + GetSilentQueryInterval());
}

void WitnessSearch::QueryMembers(const WitnessSet& set) {
  for (const HostId host : ListMembers(set)) QueryHost(host);
}

void WitnessSearch::SendQuery(HostId host) {
  transmitter_.Post(host, WitnessOpenFrame{owner_, request_id_});
  if (!silent_times_.contains(host)) {
    if (Query& query = queries_[host]; query.attempt_count < kPromptQueryCount) {
      const Duration timeout =
          transmitter_.GetRtt().GetRetransmissionTimeout() + 2 * peers_.GetQueueDelay(host);
      query.retry_time = services_.now + timeout * (1 << query.attempt_count++);
      return;
    }
  }
  ForgetQuery(host);
  silent_times_.emplace(host, services_.now);
  silent_queue_.emplace(services_.now, host);
}

void WitnessSearch::ForgetQuery(HostId host) {
  queries_.erase(host);
  if (const auto silent = silent_times_.extract(host)) silent_queue_.erase({silent.mapped(), host});
}

void WitnessSearch::HandleResponse(HostId host, const WitnessStateFrame& frame) {
  responses_[host] = frame;
  ForgetQuery(host);
  AddSet(frame.witnesses, IsBackup(frame.witnesses, host, frame.directory_id));
}

void WitnessSearch::AddSet(const WitnessSet& set, bool is_backup) {
  if (!set.Exists()) return;
  if (!is_backup) live_histories_.insert(set.GetHistory());
  WitnessSet& newest = sets_[set.GetHistory()];
  if (IsNewerSet(set, newest)) newest = set;
}

void WitnessSearch::HandleIncarnation(HostId host, bool has_restarted) {
  if (!IsPending(host) && !(has_restarted && responses_.erase(host) > 0)) return;
  ForgetQuery(host);
  QueryHost(host);
}

void WitnessSearch::HandleMembership() {
  const auto is_absent = [&](const auto& entry) {
    return !services_.options.membership->Contains(entry.first);
  };
  std::erase_if(queries_, is_absent);
  std::erase_if(responses_, is_absent);
  absl::erase_if(silent_times_, is_absent);
  absl::erase_if(silent_queue_, [&](const auto& entry) { return !IsPending(entry.second); });
  order_ = CandidateOrder(services_.options, owner_);
  offset_ = 0;
  timer_.SetIfEarlier(services_.now);
}

void WitnessSearch::Accelerate() {
  is_accelerated_ = true;
  // Few hosts have the same members, but all of them may be waiting for any other host.
  if (silent_times_.size() <= services_.options.handshake.burst_size)
    acceleration_time_ = services_.now - peers_.GetFleetInterval();
  for (const auto& [history, set] : sets_) {
    for (const HostId host : ListMembers(set)) {
      if (silent_times_.contains(host)) SendQuery(host);
    }
  }
  for (auto& [host, query] : queries_) query.retry_time = std::min(query.retry_time, services_.now);
  timer_.SetIfEarlier(services_.now);
}

// A whole fleet can search at once, so neither the queries that one host sends nor those that it
// gets grow with the fleet's size. No request waits for a deputy.
Duration WitnessSearch::GetSilentQueryInterval() const {
  const Duration interval = IsOwner()
                                ? kMinSilentQueryInterval
                                : WitnessTicks::kLoss * GetWitnessTickInterval(services_.options);
  const size_t burst_count = silent_times_.size() / services_.options.handshake.burst_size;
  return std::max(interval * static_cast<int64_t>(1 + burst_count), peers_.GetFleetInterval());
}

// A deputy needs only a newer set than its own, whose voters are among the first hosts that run.
bool WitnessSearch::HasMoreHostsToVisit() const {
  return !HasVisitedAllHosts() && (IsOwner() || responses_.size() < CandidateOrder::kSpreadCount);
}

bool WitnessSearch::RepeatQueries() {
  std::vector<HostId> hosts;
  for (const auto& [host, query] : queries_) {
    if (query.retry_time <= services_.now) hosts.push_back(host);
  }
  const size_t max_count = std::max<size_t>(hosts.size(), services_.options.handshake.burst_size);
  const auto is_due = [&, interval = GetSilentQueryInterval()](Time time) {
    return time < acceleration_time_ || time + interval <= services_.now;
  };
  auto silent = silent_queue_.begin();
  for (; silent != silent_queue_.end() && is_due(silent->first) && hosts.size() < max_count;
       ++silent)
    hosts.push_back(silent->second);
  const bool is_finished = silent == silent_queue_.end() || !is_due(silent->first);
  for (const HostId host : hosts) SendQuery(host);
  return is_finished;
}

// The first batch has the usual registrars. The second has the hosts of the first handshakes, which
// cover a small cluster and the sets of release 0.6.0. After them, as many hosts may be awaited as
// handshakes may be.
void WitnessSearch::SendBatch() {
  const HandshakeOptions& options = services_.options.handshake;
  const size_t window_size = is_accelerated_     ? kAcceleratedWindowSize
                             : batch_count_ == 0 ? kRegistrarCount
                                                 : options.window_size;
  const bool has_repeated_all = RepeatQueries();
  const auto is_queried = [&](HostId host) { return HasResponded(host) || IsPending(host); };
  if (batch_count_ == 1 && IsOwner()) {
    const CandidateOrder id_order(services_.options, owner_, BaseOrder::kId, /*spread_count=*/0);
    for (const HostId host : id_order.ListHosts(options.burst_size)) {
      if (!is_queried(host)) SendQuery(host);
    }
  }
  size_t new_count = 0;
  offset_ = order_.VisitHosts(offset_, [&](HostId host) {
    if (!HasMoreHostsToVisit()) return false;
    if (is_queried(host)) return true;
    if (CountAwaitedHosts() >= window_size || new_count++ == options.burst_size) return false;
    SendQuery(host);
    return true;
  });
  Time next_time =
      silent_queue_.empty() ? kNever : silent_queue_.begin()->first + GetSilentQueryInterval();
  for (const auto& [host, query] : queries_) next_time = std::min(next_time, query.retry_time);
  const Duration interval = batch_count_++ == 0 || is_accelerated_
                                ? transmitter_.GetRtt().GetRetransmissionTimeout()
                                : options.interval;
  if (HasMoreHostsToVisit() || !has_repeated_all) next_time = services_.now + interval;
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

bool WitnessSearch::HasVisitedAllHosts() const { return offset_ >= order_.GetEndOffset(); }

std::vector<HostId> WitnessSearch::ListSilentHosts() const {
  std::vector<HostId> hosts =
      order_.ListHosts(kVoterCount, [&](HostId host) { return !HasResponded(host); });
  std::ranges::sort(hosts, {}, std::bind_front(GetIdDistance, owner_));
  return hosts;
}

bool WitnessSearch::HasCandidateQuorum() const {
  std::vector<HostId> candidates = order_.ListHosts(
      kRegistrarCount, [&](HostId host) { return !HasResponded(host) || HasStore(host); });
  const auto is_awaited = [&](HostId host) {
    const auto query = queries_.find(host);
    return query != queries_.end() ? query->second.attempt_count <= 1
                                   : !HasResponded(host) && !IsPending(host);
  };
  if (std::ranges::any_of(candidates, is_awaited)) return false;
  candidates.resize(std::min(candidates.size(), kVoterCount));
  return HasQuorum(Quorum::kWrite, candidates, [&](HostId host) { return HasResponded(host); });
}

Voters WitnessSearch::ChooseFirstVoters() const {
  const auto has_store = [&](HostId host) { return HasStore(host); };
  const auto get_directory_id = [&](HostId host) { return FindResponse(host)->directory_id; };
  std::vector<HostId> hosts = order_.ListHosts(kRegistrarCount, has_store);
  if (std::ranges::count(hosts, DirectoryId{0}, get_directory_id) > 0) {
    hosts = CandidateOrder(services_.options, owner_, BaseOrder::kId)
                .ListHosts(kRegistrarCount, has_store);
  }
  const FailureDomains& domains = services_.options.membership->domains;
  SpreadHosts(domains, owner_, hosts, 0, kWitnessCount);
  Voters voters =
      AssignRoles(owner_, SelectHosts(domains, owner_, hosts, kWitnessCount, kVoterCount));
  const std::vector<HostId> voter_hosts = ListVoters(voters);
  std::ranges::stable_sort(hosts, {},
                           [&](HostId host) { return !ContainsHost(voter_hosts, host); });
  hosts = SelectHosts(domains, owner_, hosts, voter_hosts.size(), kRegistrarCount);
  for (const HostId host : ListVoters(voters)) {
    if (get_directory_id(host) != 0) voters.directories.push_back({host, get_directory_id(host)});
    AddRegistrar(voters.registrars, host, get_directory_id(host));
  }
  for (const HostId host : hosts) AddRegistrar(voters.registrars, host, get_directory_id(host));
  return voters;
}

bool WitnessSearch::IsUnchanged(const Registrar& registrar) const {
  return HasStore(registrar.host) &&
         HasDirectory(registrar, FindResponse(registrar.host)->directory_id);
}

bool WitnessSearch::CanTellRegistrars(const WitnessSet& set,
                                      const WitnessSet& recovered_set) const {
  const auto can_be_told = [&](const Registrar& registrar) {
    return IsUnchanged(registrar) &&
           !HasUnknownRegistrars(FindResponse(registrar.host)->witnesses, recovered_set);
  };
  return HoldsForBothSides(set, [&](const Voters& voters) {
    return ListMissingRegistrars(Quorum::kWrite, voters.registrars, can_be_told).empty();
  });
}

std::vector<HostId> WitnessSearch::ListUnconfirmedRegistrars(const WitnessSet& set) const {
  const auto is_unchanged = std::bind_front(&WitnessSearch::IsUnchanged, this);
  // A recovery that knew a joint set has told a quorum of each side, but it may have known only the
  // earlier set, or only the final one.
  std::vector<HostId> hosts =
      ListMissingRegistrars(Quorum::kRead, set.current.registrars, is_unchanged);
  return hosts.empty() && set.next
             ? ListMissingRegistrars(Quorum::kRead, set.next->registrars, is_unchanged)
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

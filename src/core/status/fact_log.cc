#include "core/status/fact_log.h"

#include "base/error.h"

namespace coflow {
namespace {

// Beyond this many changes, a host without a quorum refuses new coflows.
constexpr size_t kMaxQueuedChangeCount = 200'000;
// See HasReadQuorum.
constexpr Duration kUnverifiedQuorumDelay = 500ms;
constexpr Duration kWriteErrorPollInterval = 100ms;

// Restores the order in which values were written, with the erasures last. A crash then leaves a
// prefix in which no status lacks its manifest.
void SortChanges(std::vector<FactChange>& changes) {
  std::ranges::stable_sort(changes, {}, [](const FactChange& change) {
    return std::pair(!change.value, change.version);
  });
}

}  // namespace

FactLog::FactLog(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
                 std::function<void()> on_caught_up)
    : services_(services),
      log_(log),
      on_caught_up_(std::move(on_caught_up)),
      table_(services, log, services.options.host),
      group_(services, transmitter, peers, log, table_, *this),
      commit_latency_(log.GetSyncLatency() + services.options.initial_rtt),
      progress_timer_(services.timers,
                      [this] {
                        AdvanceCommit();
                        AdvanceCatchUp();
                      }),
      hedge_timer_(services.timers, [this] { HedgeCommit(); }) {}

void FactLog::ClaimFacts(CoflowKey key, FactKind kind) {
  if (state_ == CatchUpState::kMerging) claims_.emplace(key, kind);
}

FactVersion FactLog::GetCompleteVersion() const {
  return IsCaughtUp() ? FactVersion{group_.GetEpoch(), last_sequence_} : FactVersion{};
}

void FactLog::ApplyChange(const FactId& id, PayloadRef value) {
  COFLOW_CHECK(state_ != CatchUpState::kMerging || claims_.contains({id.key, id.kind}));
  COFLOW_CHECK(!value || value->GetSize() <= kMaxFactBytes);
  if (group_.GetEpoch() == 0 || !deferred_calls_.empty()) {
    deferred_calls_.emplace_back([this, id, value] { ApplyChange(id, value); });
    return;
  }
  ++last_sequence_;
  FactChange change{id, {group_.GetEpoch(), last_sequence_}, std::move(value), last_sequence_};
  uncommitted_changes_.push_back(change);
  table_.ApplyChange(id, change.version, change.value);
  table_.AdvanceWatermark(GetCompleteVersion());
  for (WitnessLink& link : group_.GetLinks()) {
    change.watermark = link.state == WitnessState::kScanned ? GetCompleteVersion() : FactVersion{};
    if (link.HasSession()) link.stream.AppendChange(change);
  }
  group_.StartHeartbeats();
  if (group_.GetWriteQuorum() == 0) HandleProgress();
}

void FactLog::EraseFacts(CoflowKey key, FactKind kind) {
  const FactId id{key, kind, FactId::kAllIndexes};
  const FactTable::Map& facts = table_.GetFacts();
  if (!IsCaughtUp() || facts.lower_bound({key, kind, 0}) != facts.lower_bound(id)) {
    ApplyChange(id, nullptr);
  }
}

std::optional<CoflowKey> FactLog::TakeNextKey(std::optional<CoflowKey>& cursor) const {
  const FactTable::Map& facts = table_.GetFacts();
  const auto fact = facts.lower_bound({std::exchange(cursor, std::nullopt).value_or(0)});
  if (fact == facts.end()) return std::nullopt;
  if (fact->first.key != kEndFactId.key) cursor = fact->first.key + 1;
  return fact->first.key;
}

void FactLog::WaitUntilCommitted(std::optional<Duration> sync_delay,
                                 std::function<void()> callback) {
  if (sync_delay) group_.RepeatRequests();
  if (!deferred_calls_.empty()) {
    deferred_calls_.emplace_back([=, this] { WaitUntilCommitted(sync_delay, callback); });
    return;
  }
  Waiter waiter{last_sequence_, services_.now, false, std::move(callback)};
  if (sync_delay && committed_sequence_ < last_sequence_) {
    waiter.is_latency_sample = *sync_delay == 0s;
    RequestWitnessSyncs(*sync_delay);
  }
  log_.WaitUntilDurable(sync_delay, [this, waiter = std::move(waiter)]() mutable {
    waiters_.push_back(std::move(waiter));
    HandleProgress();
  });
}

// Only a quorum is asked to sync. The spare witness gets the same changes later, with others,
// unless the commit is overdue.
void FactLog::RequestWitnessSyncs(Duration sync_delay) {
  if (awaited_sequence_ <= committed_sequence_) commit_time_ = services_.now;
  awaited_sequence_ = last_sequence_;
  std::list<WitnessLink>& links = group_.GetLinks();
  const bool has_spare = group_.GetWriteQuorum() < links.size() &&
                         std::ranges::all_of(links, &WitnessLink::HasSession);
  if (has_spare && std::ranges::count(links, spare_witness_, &WitnessLink::host) == 0) {
    spare_witness_ = links.back().host;
  }
  for (WitnessLink& link : links) {
    if (!has_spare || link.host != spare_witness_) link.stream.RequestSync(sync_delay);
  }
  if (!has_spare) return;
  const Time hedge_time = services_.now + sync_delay + 2 * commit_latency_;
  hedge_times_.emplace(hedge_time, last_sequence_);
  hedge_timer_.SetIfEarlier(hedge_time);
}

void FactLog::HedgeCommit() {
  hedge_times_.clear();
  std::list<WitnessLink>& links = group_.GetLinks();
  for (WitnessLink& link : links) link.stream.RequestSync(0s);
  const auto slowest = std::ranges::min_element(links, {}, [&](const WitnessLink& link) {
    return std::pair(link.host == spare_witness_, link.stream.GetDurableSequence());
  });
  if (slowest != links.end()) spare_witness_ = slowest->host;
}

void FactLog::AdvanceCommit() {
  if (group_.GetEpoch() == 0) return;
  for (const auto& call : std::exchange(deferred_calls_, {})) call();

  std::array<uint64_t, kWitnessCount + 1> sequences{last_sequence_};
  std::ranges::transform(group_.GetLinks(), sequences.begin() + 1,
                         [](const WitnessLink& link) { return link.stream.GetDurableSequence(); });
  std::ranges::sort(sequences, std::greater());
  committed_sequence_ = std::max(committed_sequence_, sequences.at(group_.GetWriteQuorum()));
  while (!uncommitted_changes_.empty() &&
         uncommitted_changes_.front().sequence <= committed_sequence_) {
    uncommitted_changes_.pop_front();
    commit_time_ = services_.now;
  }
  while (!hedge_times_.empty() && hedge_times_.begin()->second <= committed_sequence_) {
    hedge_times_.erase(hedge_times_.begin());
  }
  hedge_timer_.Stop();
  if (!hedge_times_.empty()) hedge_timer_.Set(hedge_times_.begin()->first);

  while (!waiters_.empty() && waiters_.front().sequence <= committed_sequence_) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (waiter.is_latency_sample) {
      const Duration latency = services_.now - waiter.start_time;
      commit_latency_ +=
          (std::min<Duration>(latency, 4 * commit_latency_ + 100us) - commit_latency_) / 8;
    }
    waiter.callback();
  }
}

void FactLog::HandleSession(WitnessLink& link) {
  link.differences.clear();
  for (const FactChange& change : uncommitted_changes_) link.stream.AppendChange(change);
  if (awaited_sequence_ > committed_sequence_) link.stream.RequestSync(0s);
}

FactChange FactLog::GetCurrentValue(const FactId& id) const {
  const auto found = table_.GetFacts().find(id);
  if (found == table_.GetFacts().end()) return {.id = id};
  return {id, found->second.version, found->second.value};
}

void FactLog::HandleDifference(WitnessLink& link, const WitnessPageFrame& page) {
  absl::btree_map<FactId, const Fact*> differences;
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the caller checked it.
  for (const Fact& fact : *page.facts) {
    if (!fact.value.empty()) differences.emplace(fact.id, &fact);
  }
  const FactTable::Map& facts = table_.GetFacts();
  for (auto own = facts.lower_bound(page.begin); own != facts.end() && own->first < page.end;
       ++own) {
    const Fact* fact = differences[own->first];
    if (fact != nullptr && fact->version == own->second.version) differences.erase(own->first);
  }
  for (const auto& [id, fact] : differences) {
    if (state_ != CatchUpState::kMerging) {
      link.stream.AppendChange(GetCurrentValue(id));
      continue;
    }
    link.differences[id] = fact != nullptr
                               ? FactChange{id, fact->version, MemoryPayload::Copy(fact->value)}
                               : FactChange{id};
  }
}

// A status depends on the facts before it, so a replica is merged whole or not at all.
void FactLog::HandleScanEnd(WitnessLink& link) {
  std::vector<FactChange> changes;
  for (const auto& [id, change] : link.differences) changes.push_back(change);
  SortChanges(changes);
  for (const FactChange& change : changes) {
    if (state_ != CatchUpState::kMerging) {
      link.stream.AppendChange(GetCurrentValue(change.id));
      continue;
    }
    differing_ids_.insert(change.id);
    if (!claims_.contains({change.id.key, change.id.kind})) MergeFact(link, change);
  }
  link.differences.clear();
}

void FactLog::MergeFact(const WitnessLink& link, const FactChange& fact) {
  const FactId& id = fact.id;
  const FactChange own = GetCurrentValue(id);
  if (!fact.value) {
    if (own.version <= link.response.watermark) table_.ApplyChange(id, {}, nullptr);
    return;
  }
  FactVersion known_version = own.version;
  if (!own.value) {
    // The replicas that were compared before lack the fact. One of them may know it to be erased.
    known_version = table_.GetWatermark();
    for (const WitnessLink& other : group_.GetLinks()) {
      const auto unmerged = other.differences.find(id);
      const bool has_fact = unmerged != other.differences.end() && unmerged->second.value;
      if (other.scan_cursor > id && !has_fact)
        known_version = std::max(known_version, other.response.watermark);
    }
  }
  if (fact.version > known_version) table_.ApplyChange(id, fact.version, fact.value);
}

// A read quorum suffices if only one disk was lost. A witness that has restarted may have lost a
// second one, so unless the quorum consists of verified replicas, the last witness is given time.
bool FactLog::HasReadQuorum() {
  size_t scanned_count = 0;
  size_t verified_count = 0;
  for (const WitnessLink& link : group_.GetLinks()) {
    if (link.state != WitnessState::kScanned) continue;
    ++scanned_count;
    verified_count += link.response.is_verified;
  }
  if (scanned_count < group_.GetReadQuorum()) return false;
  if (verified_count >= group_.GetReadQuorum() || scanned_count == group_.GetLinks().size()) {
    return true;
  }
  unverified_quorum_time_ =
      std::min(unverified_quorum_time_, services_.now + kUnverifiedQuorumDelay);
  if (services_.now < unverified_quorum_time_) {
    progress_timer_.SetIfEarlier(unverified_quorum_time_);
    return false;
  }
  return std::ranges::count(group_.GetLinks(), WitnessState::kScanning, &WitnessLink::state) == 0;
}

void FactLog::AdvanceCatchUp() {
  if (IsCaughtUp() || group_.GetEpoch() == 0) return;
  if (state_ == CatchUpState::kMerging) {
    if (!HasReadQuorum()) return;
    SetState(state_, CatchUpState::kRewriting);
    claims_.clear();
    for (const FactId& id : std::exchange(differing_ids_, {}))
      rewrites_.push_back(GetCurrentValue(id));
    SortChanges(rewrites_);
    std::ranges::reverse(rewrites_);
  }
  if (state_ == CatchUpState::kRewriting) {
    for (size_t count = 0; count < kSliceSize / 4 && !rewrites_.empty(); ++count) {
      const FactId id = rewrites_.back().id;
      rewrites_.pop_back();
      ApplyChange(id, GetCurrentValue(id).value);
      rewritten_sequence_ = last_sequence_;
      rewritten_log_sequence_ = log_.GetStore().GetAppendedSequence();
    }
    if (!rewrites_.empty()) return progress_timer_.Set(services_.now + kSliceInterval);
    SetState(state_, CatchUpState::kCommitting);
    if (rewritten_sequence_ > 0) WaitUntilCommitted(0s, [] {});
  }
  // As for the epoch, a full disk must not keep jobs from reading and releasing their flows.
  const Store& store = log_.GetStore();
  if (committed_sequence_ < rewritten_sequence_ ||
      (store.GetDurableSequence() < rewritten_log_sequence_ && !store.GetWriteError())) {
    return progress_timer_.SetIfEarlier(services_.now + kWriteErrorPollInterval);
  }
  SetState(state_, CatchUpState::kCaughtUp);
  ApplyChange(kEndFactId, nullptr);  // Gives the replicas their first watermark.
  on_caught_up_();
}

bool FactLog::IsBacklogged() const {
  constexpr uint64_t kMaxAwaitedChangeCount = 128;
  return awaited_sequence_ > committed_sequence_ + kMaxAwaitedChangeCount &&
         services_.now < commit_time_ + services_.options.outcome_timeout;
}

std::optional<Error> FactLog::GetWriteError() const {
  if (auto error = log_.GetStore().GetWriteError()) {
    return Error{ErrorCode::kResourceExhausted, std::move(error->message)};
  }
  if (uncommitted_changes_.size() + deferred_calls_.size() < kMaxQueuedChangeCount) {
    return std::nullopt;
  }
  return MakeError(ErrorCode::kUnavailable, "host {} cannot write to a majority of {}",
                   services_.options.host, DescribeWitnesses())
      .value();
}

Error FactLog::ExplainError(Error error) const {
  const HostId host = services_.options.host;
  if (!IsCaughtUp()) error.code = ErrorCode::kUnavailable;
  if (const auto cause = log_.GetStore().GetWriteError()) {
    error.message += fmt::format("; host {} cannot write to its disk: {}", host, cause->message);
  } else if (!IsCaughtUp()) {
    error.message += fmt::format(
        "; host {} has restarted, and has not caught up with a majority of {}, of which a "
        "permanently lost one must be removed from the cluster file",
        host, DescribeWitnesses());
  } else if (!waiters_.empty() &&
             services_.now > waiters_.front().start_time + services_.options.outcome_timeout) {
    error.message +=
        fmt::format("; host {} is waiting for a majority of {}", host, DescribeWitnesses());
  }
  return error;
}

void FactLog::AddGauges(NodeMetrics& metrics) const {
  metrics.own_facts = table_.GetFacts().size();
  metrics.catching_up = !IsCaughtUp();
  metrics.lagging_witnesses = std::ranges::count_if(group_.GetLinks(), [](const WitnessLink& link) {
    return link.state != WitnessState::kScanned || link.silent_tick_count > 1;
  });
  metrics.commit_latency_ns = commit_latency_.count();
}

std::string FactLog::DescribeWitnesses() const {
  std::vector<HostId> hosts;
  for (const WitnessLink& link : group_.GetLinks()) hosts.push_back(link.host);
  return fmt::format("its witnesses (hosts {})", fmt::join(hosts, ", "));
}

// A witness read its clock before the reading arrived, so the result is not later than `time`.
std::vector<ClockTime> FactLog::ExportTime(Time time) const {
  std::vector<ClockTime> times{{services_.options.clock_id, time}};
  for (const WitnessLink& link : group_.GetLinks()) {
    const ClockTime& clock = link.response.clock;
    if (link.HasSession() && std::ranges::count(times, clock.clock_id, &ClockTime::clock_id) == 0) {
      times.push_back({clock.clock_id, link.ConvertTime(time, services_.now)});
    }
  }
  return times;
}

// A witness read its clock after the session was requested, and shortly before its last response.
std::optional<Time> FactLog::ImportTime(const std::vector<ClockTime>& times) const {
  std::optional<Time> earliest;
  for (const ClockTime& time : times) {
    if (time.clock_id == services_.options.clock_id) return time.time;
    for (const WitnessLink& link : group_.GetLinks()) {
      if (!link.HasSession() || link.response.clock.clock_id != time.clock_id) continue;
      earliest = std::min({earliest.value_or(kNever), time.time - link.clock_offset,
                           link.request_time + (time.time - link.response.clock.time)});
    }
  }
  return earliest;
}

}  // namespace coflow

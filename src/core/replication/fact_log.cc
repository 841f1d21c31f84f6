#include "core/replication/fact_log.h"

#include "base/error.h"

namespace coflow {
namespace {

// Beyond this many changes, a host without a quorum refuses new coflows.
constexpr size_t kMaxQueuedChangeCount = 200'000;
constexpr Duration kWriteErrorPollInterval = 100ms;
constexpr Duration kSyncedVersionInterval = 200ms;

}  // namespace

FactLog::FactLog(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
                 Callbacks callbacks)
    : services_(services),
      log_(log),
      callbacks_(std::move(callbacks)),
      table_(services, log, services.options.host),
      group_(services, transmitter, peers, log, services.options.host, table_, *this),
      ballot_check_(services, transmitter, group_),
      commands_(table_, group_, *this),
      commit_latency_(log.GetSyncLatency() + services.options.initial_rtt),
      progress_timer_(services.timers,
                      [this] {
                        AdvanceCommit();
                        AdvanceCatchUp();
                        CheckClocks();
                      }),
      hedge_timer_(services.timers, [this] { HedgeCommit(); }) {}

void FactLog::Start() {
  group_.Start();
  for (const auto& [id, entry] : table_.GetFacts()) {
    uint64_t& sequence = restored_sequences_[entry.version.epoch];
    sequence = std::max(sequence, entry.version.sequence);
  }
}

void FactLog::HandleMembership() {
  group_.HandleMembership();
  commands_.HandleMembership();
}

HistoryStatus FactLog::GetHistoryStatus() const {
  HistoryStatus status = group_.Diagnose();
  if (status.state >= HistoryState::kConflicting ||
      (status.state > HistoryState::kStarting &&
       services_.now - services_.options.outcome_timeout >= group_.GetStallTime())) {
    return status;
  }
  const HostId host = services_.options.host;
  if (!IsCaughtUp())
    return {HistoryState::kStarting, {}, fmt::format("host {} is catching up", host)};
  if (services_.options.allow_single_copy || !group_.IsOnlyStoringHost()) return {};
  return {HistoryState::kNeedsSecondHost, {}, DescribeSingleCopy(host)};
}

// The catch-up ends with the history's first durable watermark.
bool FactLog::IsInheritingFacts() const {
  return IsFirstRecoveredSet(group_.GetWitnessSet()) && !IsCaughtUp() &&
         table_.GetWatermark() == FactVersion{};
}

// The facts keep their versions, by which FinishMerge recognizes them even after a crash. No set
// names the table while it changes.
void FactLog::InheritFacts(const ReplicaContent& content, bool assume_current) {
  assume_current_ = assume_current;
  // After a power loss, only this watermark may keep the next recovery from adopting an erased
  // fact.
  table_.RenewDirectoryId(/*keeps_watermark=*/GetHistoryId(content.watermark.epoch) ==
                          GetHistoryId(table_.GetWatermark().epoch));
  std::vector<FactChange> changes;
  for (const auto& [id, fact] : content.facts) changes.push_back(fact);
  for (const auto& [id, entry] : table_.GetFacts()) {
    if (!content.facts.contains(id)) changes.push_back({.id = id});
  }
  SortChanges(changes);
  for (const FactChange& change : changes) {
    if (!IsClaimed(change.id)) table_.ApplyChange(change.id, change.version, change.value);
  }
}

void FactLog::HandleRecoveredHistory() {
  if (HasMerged()) AddRewrites({}, /*are_inherited=*/false);
  HandleProgress();
}

bool FactLog::IsOfOtherHistory(FactVersion version) const {
  return GetHistoryId(version.epoch) != group_.GetWitnessSet().GetHistory();
}

void FactLog::ClaimFacts(CoflowKey key, FactKind kind) {
  if (state_ != CatchUpState::kMerging) return;
  claims_.emplace(key, kind);
  if (group_.GetEpoch() != 0) group_.StartFencing();
}

FactVersion FactLog::GetCompleteVersion() const {
  if (!IsCaughtUp() || group_.GetState() == CoordinatorState::kResigned) return {};
  return {group_.GetEpoch(), last_sequence_};
}

void FactLog::ApplyChange(const FactId& id, PayloadRef value) {
  COFLOW_CHECK(state_ != CatchUpState::kMerging || IsClaimed(id) || id == kEndFactId);
  COFLOW_CHECK(!value || value->GetSize() <= kMaxFactBytes);
  if (group_.GetEpoch() == 0 || !deferred_calls_.empty()) {
    deferred_calls_.emplace_back([this, id, value] { ApplyChange(id, value); });
    return;
  }
  ++last_sequence_;
  FactChange change{id, {group_.GetEpoch(), last_sequence_}, std::move(value), last_sequence_};
  if (change.value) last_value_version_ = change.version;
  uncommitted_changes_.push_back(change);
  lease_.HandleChange(services_.now);
  table_.ApplyChange(id, change.version, change.value);
  table_.AdvanceWatermark(GetCompleteVersion());
  for (WitnessLink& link : group_.GetLinks()) {
    change.watermark = link.state == WitnessState::kScanned ? GetCompleteVersion() : FactVersion{};
    if (link.HasSession()) link.stream.AppendChange(change);
  }
  group_.StartHeartbeats();
  if (!group_.HasAllSessions() || group_.GetWitnesses().empty()) HandleProgress();
}

void FactLog::WriteValue(const FactId& id, PayloadRef value) {
  if (deferred_erasures_.erase({id.key, id.kind}) > 0)
    ApplyChange({id.key, id.kind, FactId::kAllIndexes}, nullptr);
  ApplyChange(id, std::move(value));
}

// Only a watermark keeps a stale replica from restoring an erased fact, and there is none before
// this host has caught up.
void FactLog::EraseFacts(CoflowKey key, FactKind kind) {
  const FactId id{key, kind, FactId::kAllIndexes};
  const FactTable::Map& facts = table_.GetFacts();
  if (!IsCaughtUp()) {
    deferred_erasures_.emplace(key, kind);
  } else if (facts.lower_bound({key, kind, 0}) != facts.lower_bound(id)) {
    // The stored watermark lags by seconds, which can exceed retry_period.
    const auto fact = facts.find({key, kind, 0});
    const Store& store = log_.GetStore();
    if (fact != facts.end() && fact->second.log_sequence <= store.GetDurableSequence() &&
        !IsOfOtherHistory(fact->second.version)) {
      table_.AdvanceSyncedVersion(fact->second.version);
      if (!store.GetWriteError()) table_.StoreWatermark(fact->second.version);
    }
    ApplyChange(id, nullptr);
  }
}

void FactLog::ApplyDeferredErasures() {
  for (const auto& [key, kind] : std::exchange(deferred_erasures_, {})) EraseFacts(key, kind);
}

void FactLog::RecommitFacts(CoflowKey key, FactKind kind, std::function<void()> callback) {
  if (group_.GetEpoch() == 0 || !deferred_calls_.empty()) {
    deferred_calls_.emplace_back([=, this] { RecommitFacts(key, kind, callback); });
    return;
  }
  const FactTable::Map& facts = table_.GetFacts();
  if (!facts.contains({key, kind, 0}) || GetFencingError()) return;
  const uint64_t epoch = group_.GetEpoch();
  std::vector<FactId> ids;
  const auto end = facts.lower_bound({key, kind, FactId::kAllIndexes});
  for (auto fact = facts.lower_bound({key, kind, 1}); fact != end && ids.size() < kSliceSize;
       ++fact) {
    if (fact->second.version.epoch != epoch) ids.push_back(fact->first);
  }
  const bool is_last_slice = ids.size() < kSliceSize;
  ids.push_back({key, kind, 0});
  for (const FactId& id : ids) ApplyChange(id, table_.GetCurrentValue(id).value);
  // A change keeps its version if an election precedes its commit.
  WaitUntilReplicated(0s, [=, this, callback = std::move(callback)] {
    is_last_slice&& epoch == group_.GetEpoch() ? callback() : RecommitFacts(key, kind, callback);
  });
}

void FactLog::ConfirmCurrent(std::function<void()> callback) {
  if (IsCaughtUp()) RenewLease(/*is_retry=*/false, std::move(callback));
}

void FactLog::RenewLease(bool is_retry, std::function<void()> callback) {
  if (is_retry) group_.RepeatRequests();
  // An idle owner notices a later ballot or a lost witness only when it writes.
  if (IsCaughtUp() && uncommitted_changes_.empty()) ApplyChange(kEndFactId, nullptr);
  ballot_check_.StartCheck(is_retry, [this, time = services_.now, callback = std::move(callback)] {
    lease_.Renew(time);
    callback();
  });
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
  Waiter waiter{last_sequence_, services_.now, std::nullopt, std::move(callback)};
  if (sync_delay && committed_sequence_ < last_sequence_) {
    if (*sync_delay == 0s) waiter.sample = commit_latency_.StartSample(services_.now);
    RequestWitnessSyncs(*sync_delay);
  }
  log_.WaitUntilDurable(
      sync_delay, [this, version = last_value_version_, waiter = std::move(waiter)]() mutable {
        AdvanceSyncedVersion(version);
        waiters_.push_back(std::move(waiter));
        HandleProgress();
      });
}

bool FactLog::AreFactsDurable(CoflowKey key, FactKind kind) const {
  const FactTable::Map& facts = table_.GetFacts();
  const LogSequence durable_sequence = log_.GetStore().GetDurableSequence();
  return std::all_of(
      facts.lower_bound({key, kind, 0}), facts.lower_bound({key, kind, FactId::kAllIndexes}),
      [&](const auto& fact) { return fact.second.log_sequence <= durable_sequence; });
}

void FactLog::AdvanceSyncedVersion(FactVersion version) {
  if (!IsOfOtherHistory(version)) table_.AdvanceSyncedVersion(version);
}

void FactLog::CommitSyncedVersion(bool is_urgent, std::function<void()> callback) {
  if (table_.GetSyncedVersion() == committed_synced_version_) return callback();
  synced_version_callbacks_.push_back(std::move(callback));
  is_synced_version_urgent_ |= is_urgent;
  synced_version_timer_.SetIfEarlier(
      is_urgent ? services_.now : std::max(services_.now, next_synced_version_time_));
}

// A witness stores the synced version of a frame that has a change of kEndFactId.
void FactLog::WriteSyncedVersion() {
  next_synced_version_time_ = services_.now + kSyncedVersionInterval;
  ApplyChange(kEndFactId, nullptr);
  WaitUntilReplicated(std::exchange(is_synced_version_urgent_, false) ? 0s : kSyncedVersionInterval,
                      [this, version = table_.GetSyncedVersion(),
                       callbacks = std::exchange(synced_version_callbacks_, {})] {
                        committed_synced_version_ = version;
                        for (const auto& callback : callbacks) callback();
                      });
}

// A later epoch is no evidence, because a disk that was rolled back can write claimed facts.
bool FactLog::HasRestoredVersion(FactVersion synced_version) const {
  const auto restored = restored_sequences_.find(synced_version.epoch);
  return group_.IsOwnerNamed() &&
         (synced_version <= table_.GetWatermark() ||
          (restored != restored_sequences_.end() && synced_version.sequence <= restored->second));
}

void FactLog::WaitUntilReplicated(std::optional<Duration> sync_delay,
                                  std::function<void()> callback) {
  if (!deferred_calls_.empty()) {
    deferred_calls_.emplace_back([=, this] { WaitUntilReplicated(sync_delay, callback); });
    return;
  }
  if (sync_delay && committed_sequence_ < last_sequence_) RequestWitnessSyncs(*sync_delay);
  replication_waiters_.push_back(
      {last_sequence_, services_.now, std::nullopt, std::move(callback)});
  HandleProgress();
}

// Only a quorum is asked to sync. The third witness gets the same changes later, with others,
// unless the commit is overdue.
void FactLog::RequestWitnessSyncs(Duration sync_delay) {
  if (awaited_sequence_ <= committed_sequence_) commit_time_ = services_.now;
  awaited_sequence_ = last_sequence_;
  const std::vector<HostId>& witnesses = group_.GetWitnesses();
  const bool can_defer = witnesses.size() > 1 && group_.HasAllSessions();
  if (can_defer && std::ranges::count(witnesses, deferred_witness_) == 0) {
    deferred_witness_ = witnesses.back();
  }
  for (WitnessLink& link : group_.GetLinks()) {
    if (!can_defer || link.host != deferred_witness_) link.stream.RequestSync(sync_delay);
  }
  if (!can_defer) return;
  const Time hedge_time = services_.now + sync_delay + 2 * GetCommitLatency();
  hedge_times_.emplace(hedge_time, last_sequence_);
  hedge_timer_.SetIfEarlier(hedge_time);
}

void FactLog::HedgeCommit() {
  hedge_times_.clear();
  std::list<WitnessLink>& links = group_.GetLinks();
  for (WitnessLink& link : links) link.stream.RequestSync(0s);
  const auto slowest = std::ranges::min_element(links, {}, [&](const WitnessLink& link) {
    return std::tuple(!link.HasSession(), link.host == deferred_witness_,
                      link.stream.GetDurableSequence());
  });
  if (slowest != links.end()) deferred_witness_ = slowest->host;
}

void FactLog::AdvanceCommit() {
  if (group_.GetEpoch() == 0) return;
  for (const auto& call : std::exchange(deferred_calls_, {})) call();
  const uint64_t previous_epoch = std::exchange(last_epoch_, group_.GetEpoch());
  if (previous_epoch != last_epoch_)
    previous_epoch == 0 ? callbacks_.on_first_epoch() : callbacks_.on_reelection();
  // A simulated cluster starts without earlier incarnations.
  const bool may_have_predecessor = previous_epoch != 0 || !services_.options.get_verified_boot_id;
  if (previous_epoch != last_epoch_ && may_have_predecessor) lease_.HandleElection(services_.now);

  committed_sequence_ = std::max(committed_sequence_, group_.GetQuorumSequence(last_sequence_));
  while (!uncommitted_changes_.empty() &&
         uncommitted_changes_.front().sequence <= committed_sequence_) {
    uncommitted_changes_.pop_front();
    lease_.HandleCommit();
    commit_time_ = services_.now;
  }
  while (!hedge_times_.empty() && hedge_times_.begin()->second <= committed_sequence_) {
    hedge_times_.erase(hedge_times_.begin());
  }
  hedge_timer_.Stop();
  if (!hedge_times_.empty()) hedge_timer_.Set(hedge_times_.begin()->first);

  RunWaiters(replication_waiters_);
  RunWaiters(waiters_);
}

void FactLog::RunWaiters(std::deque<Waiter>& waiters) {
  while (!waiters.empty() && waiters.front().sequence <= committed_sequence_) {
    const Waiter waiter = std::move(waiters.front());
    waiters.pop_front();
    if (waiter.sample) commit_latency_.FinishSample(*waiter.sample, services_.now);
    waiter.callback();
  }
}

void FactLog::HandleResignation() {
  if (const auto error = GetFencingError()) services_.environment.LogWarning(error->message);
}

void FactLog::HandleSession(WitnessLink& link) {
  for (const FactChange& change : uncommitted_changes_) link.stream.AppendChange(change);
  if (awaited_sequence_ > committed_sequence_) link.stream.RequestSync(0s);
}

// A status depends on the facts before it, so a replica is merged whole or not at all.
void FactLog::HandleScanEnd(WitnessLink& link, const std::vector<FactChange>& differences) {
  std::optional<FactId> last_merged_id;
  // A witness lacks a fact of a current table only if it has freed it, because this host was
  // declared removed, or if the fact has expired. The stored watermark lags by seconds.
  const WitnessStateFrame& response = link.response;
  const bool is_current = response.watermark <= table_.GetWatermark() ||
                          (response.watermark <= group_.GetWitnessSet().erased_version &&
                           HasRestoredVersion(response.GetSyncedVersion()));
  const FactVersion watermark = is_current ? FactVersion{} : response.watermark;
  for (const FactChange& change : differences) {
    if (state_ != CatchUpState::kMerging) {
      callbacks_.on_unmerged_fact(change);
      link.stream.AppendChange(table_.GetCurrentValue(change.id));
      continue;
    }
    differing_ids_.insert(change.id);
    if (IsClaimed(change.id)) continue;
    if (table_.MergeFact(change, GetErasedVersion(change.id, link), watermark))
      last_merged_id = std::max(last_merged_id.value_or(change.id), change.id);
  }
  // A page that is in flight can confirm the digest of a range from before this merge.
  for (WitnessLink& other : group_.GetLinks()) {
    if (other.state == WitnessState::kScanning && last_merged_id >= other.scan_cursor)
      other.Open(other.needs_session);
  }
  if (state_ != CatchUpState::kMerging) return;
  merged_watermark_ = std::max(merged_watermark_, response.watermark);
  merged_synced_version_ = std::max(merged_synced_version_, response.GetSyncedVersion());
  has_history_ |= merged_watermark_ != FactVersion{};
}

FactVersion FactLog::GetErasedVersion(const FactId& id, const WitnessLink& source) const {
  FactVersion version = table_.GetWatermark();
  for (const WitnessLink& link : group_.GetLinks()) {
    const auto unmerged = link.differences.find(id);
    const bool has_fact = unmerged != link.differences.end() && unmerged->second.value;
    if (&link != &source && link.scan_cursor > id && !has_fact && group_.IsNamedWitness(link))
      version = std::max(version, link.response.watermark);
  }
  return version;
}

// Every witness may have lost its disk since the owner erased them. Epoch 0 only says that there
// have been facts, and not that an incarnation has caught up.
void FactLog::EraseObsoleteFacts(FactVersion erased_version) {
  if (erased_version.epoch == 0 || erased_version <= table_.GetWatermark()) return;
  has_history_ = true;
  const bool is_current =
      merged_watermark_ >= erased_version && HasRestoredVersion(merged_synced_version_);
  if (is_current && HasRestoredVersion(erased_version)) return;
  // A receiver can accept a success that only the lead's witnesses had, so even a current table may
  // lack the end of a running coflow.
  const auto may_lack_ending = [&](const FactId& id) {
    if (id.kind != FactKind::kLead) return false;
    const FactId first_id{id.key, id.kind, 0};
    const auto fact = ReadFact<LeadFact>(first_id);
    return !fact || (!fact->outcome.IsFinal(fact->spec) &&
                     table_.GetCurrentValue(first_id).version <= erased_version);
  };
  std::vector<FactId> ids;
  for (const auto& [id, entry] : table_.GetFacts()) {
    if (entry.version <= erased_version && !IsClaimed(id) && (!is_current || may_lack_ending(id)))
      ids.push_back(id);
  }
  for (const FactId& id : ids) table_.ApplyChange(id, {}, nullptr);
  differing_ids_.insert(ids.begin(), ids.end());
}

// Witnesses that were rolled back lack the fact too, and so does any later epoch that has caught up
// from those.
bool FactLog::WasErasedByWriter(FactVersion version) const {
  return merged_watermark_.epoch == version.epoch && merged_watermark_ >= version &&
         version > deputy_erased_version_;
}

// A deputy erases the facts of a removed owner, which keeps them if the removal is undone. Under
// their old versions, EraseObsoleteFacts would erase them after the loss of its disk.
void FactLog::AddRewrites(absl::btree_set<FactId> ids, bool are_inherited) {
  rewritten_erased_version_ = group_.GetWitnessSet().erased_version;
  for (const auto& [id, entry] : table_.GetFacts()) {
    if (IsOfOtherHistory(entry.version) || entry.version <= rewritten_erased_version_)
      ids.insert(id);
  }
  std::vector<FactChange> facts;
  for (const FactId& id : ids) facts.push_back(table_.GetCurrentValue(id));
  SortChanges(facts);
  for (const FactChange& fact : facts) {
    rewrites_.push_back({fact.id, are_inherited && fact.value && IsOfOtherHistory(fact.version) &&
                                      !IsClaimed(fact.id)});
  }
}

void FactLog::RewriteSlice() {
  for (size_t count = 0; count < kSliceSize / 4 && !rewrites_.empty(); ++count) {
    const Rewrite rewrite = rewrites_.front();
    rewrites_.pop_front();
    const FactChange fact = table_.GetCurrentValue(rewrite.id);
    // A running coflow may have written the fact since.
    const bool is_inherited = rewrite.is_inherited && fact.value && IsOfOtherHistory(fact.version);
    ApplyChange(fact.id,
                is_inherited ? callbacks_.inherit_fact(fact, assume_current_) : fact.value);
  }
  if (!rewrites_.empty()) return progress_timer_.Set(services_.now + kSliceInterval);
  if (IsCaughtUp()) SyncWitnesses();
  group_.ScheduleUpdate();
}

void FactLog::SyncWitnesses() {
  for (WitnessLink& link : group_.GetLinks()) {
    link.MarkFillIndex();
    link.stream.RequestSync(0s);
  }
}

void FactLog::FinishMerge() {
  const WitnessSet& set = group_.GetWitnessSet();
  // A deputy records its erasure in a set of its own epoch, in which it writes no fact.
  if (set.version.epoch != set.erased_version.epoch) deputy_erased_version_ = set.erased_version;
  EraseObsoleteFacts(set.erased_version);
  has_history_ |= IsFirstRecoveredSet(set);
  SetState(state_, CatchUpState::kRewriting);
  group_.StartFencing();
  merged_sequence_ = last_sequence_;
  AddRewrites(std::exchange(differing_ids_, {}), /*are_inherited=*/true);
  claims_.clear();
}

void FactLog::AdvanceCatchUp() {
  if (state_ == CatchUpState::kMerging) {
    if (!group_.HasReadQuorum()) return;
    FinishMerge();
  }
  if (const FactVersion version = group_.GetWitnessSet().erased_version;
      IsCaughtUp() && group_.GetState() == CoordinatorState::kElected && version.epoch != 0 &&
      version != rewritten_erased_version_) {
    AddRewrites({}, /*are_inherited=*/false);
  }
  if (!rewrites_.empty()) RewriteSlice();
  if (IsCaughtUp() || !rewrites_.empty()) return;
  if (state_ == CatchUpState::kRewriting) {
    SetState(state_, CatchUpState::kCommitting);
    callbacks_.on_merged(/*is_first=*/!has_history_ && table_.GetWatermark() == FactVersion{});
    if (last_sequence_ > merged_sequence_) {
      rewritten_sequence_ = last_sequence_;
      rewritten_log_sequence_ = log_.GetStore().GetAppendedSequence();
      WaitUntilCommitted(0s, [] {});
    }
  }
  // As for the epoch, a full disk must not keep jobs from reading and releasing their flows.
  const Store& store = log_.GetStore();
  if ((committed_sequence_ < rewritten_sequence_ && !group_.IsDecided(rewritten_sequence_)) ||
      (store.GetDurableSequence() < rewritten_log_sequence_ && !store.GetWriteError())) {
    return progress_timer_.SetIfEarlier(services_.now + kWriteErrorPollInterval);
  }
  // Only this watermark keeps the next incarnation from adopting an erased fact from an old disk.
  const FactVersion watermark{group_.GetEpoch(), rewritten_sequence_};
  const bool has_earlier_facts = (has_history_ || table_.GetWatermark() != FactVersion{}) &&
                                 NeedsHeartbeats(table_, group_.GetWitnessSet());
  if (has_earlier_facts && table_.GetWatermark() < watermark && !store.GetWriteError()) {
    table_.AdvanceWatermark(watermark);
    table_.StoreWatermark(watermark);
    rewritten_log_sequence_ = store.GetAppendedSequence();
    log_.WaitUntilDurable(0s, [this] { HandleProgress(); });
    return progress_timer_.SetIfEarlier(services_.now + kWriteErrorPollInterval);
  }
  AdvanceSyncedVersion(merged_synced_version_);  // The witnesses adopt this host's value.
  if (table_.GetWatermark() >= watermark && store.GetDurableSequence() >= rewritten_log_sequence_)
    AdvanceSyncedVersion(watermark);
  SetState(state_, CatchUpState::kCaughtUp);
  ApplyChange(kEndFactId, nullptr);  // Gives the replicas their first watermark.
  if (NeedsHeartbeats(table_, group_.GetWitnessSet())) SyncWitnesses();
  ApplyDeferredErasures();
  group_.ScheduleUpdate();
  callbacks_.on_caught_up();
}

bool FactLog::IsBacklogged() const {
  constexpr uint64_t kMaxAwaitedChangeCount = 128;
  return awaited_sequence_ > committed_sequence_ + kMaxAwaitedChangeCount &&
         services_.now < commit_time_ + services_.options.outcome_timeout;
}

std::optional<Error> FactLog::GetFencingError() const {
  if (group_.GetState() != CoordinatorState::kResigned) return std::nullopt;
  return Error{ErrorCode::kUnavailable, group_.Diagnose().message};
}

std::optional<Error> FactLog::GetWriteError() const {
  if (auto error = GetFencingError()) return error;
  if (auto error = log_.GetStore().GetWriteError()) {
    return Error{ErrorCode::kResourceExhausted, std::move(error->message)};
  }
  if (uncommitted_changes_.size() + deferred_calls_.size() < kMaxQueuedChangeCount) {
    return std::nullopt;
  }
  return ExplainError(
      {ErrorCode::kUnavailable,
       fmt::format("host {} has too many uncommitted changes", services_.options.host)});
}

std::optional<Error> FactLog::GetAdmissionError() const {
  if (auto error = GetWriteError()) return error;
  if (services_.options.allow_single_copy || !group_.IsOnlyStoringHost()) return std::nullopt;
  return Error{ErrorCode::kUnavailable, DescribeSingleCopy(services_.options.host)};
}

Error FactLog::ExplainError(Error error) const {
  if (auto cause = GetFencingError()) return *cause;
  const HostId host = services_.options.host;
  const HistoryStatus status = group_.Diagnose();
  if (!IsCaughtUp() || status.state > HistoryState::kStarting) error.code = ErrorCode::kUnavailable;
  if (const auto cause = log_.GetStore().GetWriteError()) {
    error.message += fmt::format("; host {} cannot write to its disk: {}", host, cause->message);
  } else if (status.state != HistoryState::kReady) {
    error.message += "; " + status.message;
  } else if (!IsCaughtUp() ||
             (!waiters_.empty() &&
              services_.now > waiters_.front().start_time + services_.options.outcome_timeout)) {
    error.message += fmt::format("; host {} is waiting for a majority of its witnesses (hosts {})",
                                 host, fmt::join(group_.GetWitnesses(), ", "));
  }
  return error;
}

void FactLog::AddGauges(NodeMetrics& metrics) const {
  metrics.own_facts = table_.GetFacts().size();
  metrics.catching_up = !IsCaughtUp();
  const HistoryState state = GetHistoryStatus().state;
  metrics.needs_init = state == HistoryState::kNeedsInit;
  metrics.conflicting_histories = state == HistoryState::kConflicting || table_.HasConflict();
  metrics.needs_recovery =
      state == HistoryState::kNeedsRecovery || state == HistoryState::kConflicting;
  metrics.lagging_witnesses +=
      std::max<size_t>(group_.CountLaggingWitnesses(), IsCaughtUp() && !rewrites_.empty());
  // Nobody tells a witness of a release once this host has left the cluster.
  metrics.witnessed_hosts +=
      is_draining_ && std::ranges::any_of(group_.GetLinks(), [](const WitnessLink& link) {
        return link.stream.HasUnsyncedValue();
      });
  metrics.commit_latency_ns = GetCommitLatency().count();
}

// A witness read its clock before the reading arrived, so the result is not later than `time`.
std::vector<ClockTime> FactLog::ExportTime(Time time) const {
  std::vector<ClockTime> times{{services_.options.clock_id, time}};
  for (const WitnessLink& link : group_.GetLinks()) {
    const ClockTime& clock = link.response.clock;
    if (link.HasSession() && times.size() <= kWitnessCount &&
        std::ranges::count(times, clock.clock_id, &ClockTime::clock_id) == 0) {
      times.push_back({clock.clock_id, link.ConvertTime(time, services_.now)});
    }
  }
  return times;
}

void FactLog::CheckClocks() {
  uint64_t sum = 0;
  for (const ClockTime& time : ExportTime(services_.now)) sum += time.clock_id;
  if (std::exchange(clock_id_sum_, sum) != sum) callbacks_.on_clock_change();
}

double FactLog::GetExportErrorRate() const {
  double rate = 0;
  for (const WitnessLink& link : group_.GetLinks()) {
    if (link.HasSession()) rate = std::max(rate, link.BoundClockLagRate());
  }
  return rate;
}

// A witness read its clock after the session was requested, and shortly before its last response.
std::optional<Time> FactLog::ImportTime(const std::vector<ClockTime>& times) const {
  std::optional<Time> earliest;
  for (const ClockTime& time : times) {
    if (time.clock_id == services_.options.clock_id) return time.time;
    for (const WitnessLink& link : group_.GetLinks()) {
      if (link.state == WitnessState::kOpening || link.response.clock.clock_id != time.clock_id)
        continue;
      // Without a session, only heartbeats yield readings, and commits do not.
      const Duration age = link.HasSession() ? 0s : services_.now - link.GetResponseTime();
      earliest = std::min({earliest.value_or(kNever),
                           time.time - link.clock_offset - Scale(age, kClockRateTolerance),
                           link.request_time + (time.time - link.response.clock.time)});
    }
  }
  return earliest;
}

}  // namespace coflow

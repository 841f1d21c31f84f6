#include "core/directory/directory_loader.h"

namespace coflow {
namespace {

// This many peers stand for the whole cluster.
constexpr size_t kSearchPeerCount = 16;
constexpr size_t kMaxLoadSourceCount = 32;
// The load is overdue after the first time if all sources that respond are loading too, after the
// second if a peer is inactive, after the third if no pull advances, and else after the fourth.
constexpr Duration kUnloadedSourceTimeout = 75ms;
constexpr Duration kMinSearchTimeout = 200ms;
constexpr Duration kSearchTimeout = 1s;
constexpr Duration kMaxLoadingTime = 5s;
constexpr Duration kMaxLoadWaitTime = 10s;
// Within this time, the hosts of a running cluster contact a seed that has restarted.
constexpr Duration kFounderWaitTime = 3s;
// A source that has been silent for the first time is replaced, and after the second it is ignored.
constexpr Duration kStalledSourceTimeout = 500ms;
constexpr Duration kSilentSourceTimeout = 3s;
constexpr Duration kFirstLoadRoundInterval = 25ms;
constexpr Duration kMaxLoadRoundInterval = 250ms;
constexpr Duration kIdleLoadRoundInterval = 1s;  // After kMaxLoadWaitTime.

}  // namespace

DirectoryLoader::DirectoryLoader(NodeServices& services, const Peers& peers, RecordPuller& puller,
                                 bool may_have_run_before, std::function<void()> on_change,
                                 std::function<void()> on_round)
    : services_(services),
      peers_(peers),
      puller_(puller),
      on_change_(std::move(on_change)),
      on_round_(std::move(on_round)),
      contact_deadline_(may_have_run_before ? services.now + kFounderWaitTime : Time::min()) {
  HandleMembership();
  const NodeOptions& options = services.options;
  if (options.get_verified_boot_id) verified_peer_count_ = listed_peer_count_;
  if (!options.joiner_link_mbps && !may_have_run_before &&
      verified_peer_count_ == listed_peer_count_) {
    state_ = LoadState::kLoaded;
    timer_.Stop();
  }
}

void DirectoryLoader::HandleMembership() {
  const NodeOptions& options = services_.options;
  listed_peer_count_ =
      std::ranges::count_if(options.membership->link_mbps, [](double rate) { return rate > 0; }) -
      (options.membership->Contains(options.host) ? 1 : 0);
  if (state_ != LoadState::kLoaded && sources_.empty()) timer_.Set(services_.now);
}

Time DirectoryLoader::GetWaitDeadline() const { return start_time_ + kMaxLoadWaitTime; }

bool DirectoryLoader::AwaitsSilentHosts() const {
  if (state_ == LoadState::kLoaded) return false;
  if (services_.options.joiner_link_mbps)
    return is_founder_ ? services_.now < start_time_ + kFounderWaitTime : awaits_seed_;
  const bool has_met_enough_peers =
      verified_peer_count_ >= std::min((listed_peer_count_ + 1) / 2, kSearchPeerCount);
  const auto has_responded = [](const Source& item) { return item.response_time != Time::min(); };
  return services_.now < contact_deadline_ || !has_met_enough_peers ||
         (!sources_.empty() && std::ranges::none_of(sources_, has_responded));
}

void DirectoryLoader::Restart() {
  state_ = LoadState::kLoading;
  start_time_ = services_.now;
}

void DirectoryLoader::AddSource(HostId host, bool is_seed) {
  if (state_ == LoadState::kLoaded) return;
  awaits_seed_ |= is_seed && is_first_round_;
  if (const auto found = std::ranges::find(sources_, host, &Source::host);
      found != sources_.end()) {
    found->is_seed |= is_seed;
    return;
  }
  if (sources_.empty()) timer_.Set(services_.now);
  if (sources_.size() == kMaxLoadSourceCount) {
    const auto oldest = std::ranges::min_element(sources_, {}, [](const Source& source) {
      return std::max(source.add_time, source.response_time);
    });
    if (std::max(oldest->add_time, oldest->response_time) + kSilentSourceTimeout > services_.now)
      return;
    sources_.erase(oldest);
  }
  sources_.push_back({host, is_seed, services_.now});
}

void DirectoryLoader::HandleNewPeer(HostId peer) {
  if (!services_.options.membership->Contains(peer)) return;
  ++verified_peer_count_;
  inactive_peer_count_ += peers_.HasCapability(peer, Capability::kDirectory) &&
                          !peers_.HasCapability(peer, Capability::kActiveDirectory);
  if (state_ != LoadState::kLoaded && sources_.empty()) timer_.Set(services_.now);
}

void DirectoryLoader::Search() {
  const Duration age = services_.now - start_time_;
  if (verified_peer_count_ >= listed_peer_count_ || inactive_peer_count_ >= kSearchPeerCount ||
      (age >= kSearchTimeout && !AwaitsSilentHosts())) {
    if (services_.now >= contact_deadline_) return SetState(LoadState::kLoaded);
    SetState(LoadState::kPartial);
    return timer_.Set(contact_deadline_);
  }
  if (age >= (inactive_peer_count_ > 0 ? kMinSearchTimeout : kSearchTimeout))
    SetState(LoadState::kPartial);
  if (age < kSearchTimeout)
    return timer_.Set(start_time_ + (age < kMinSearchTimeout ? kMinSearchTimeout : kSearchTimeout));
  if (services_.now < contact_deadline_) timer_.Set(contact_deadline_);
}

void DirectoryLoader::RunRound() {
  const bool is_joiner = services_.options.joiner_link_mbps.has_value();
  // The driver reports a joiner's seeds before the first Poll.
  if (std::exchange(is_first_round_, false)) is_founder_ = is_joiner && !awaits_seed_;
  if (sources_.empty() && !is_joiner) return Search();
  const Duration age = services_.now - start_time_;
  if (age >= kSearchTimeout && !is_last_pull_ && HaveAllStartedTogether()) {
    // A joiner knows its members only from its source, which may have had few at the first pull.
    const auto source = std::ranges::find_if(sources_, [&](const Source& item) {
      return item.response_time + kSilentSourceTimeout > services_.now;
    });
    if (!is_joiner || source == sources_.end()) return SetState(LoadState::kLoaded);
    StartPull(source->host);
    is_last_pull_ = true;
  }
  if (is_founder_ || age >= kMaxLoadingTime ||
      (!IsPullAdvancing() && age >= (has_pulled_ ? kUnloadedSourceTimeout : kSearchTimeout))) {
    SetState(LoadState::kPartial);
  }
  if (sources_.empty()) return timer_.Set(start_time_ + kFounderWaitTime);
  if (state_ == LoadState::kPartial) on_round_();
  if (round_interval_ == Duration::zero()) {
    StartPull(sources_.back().host);
  } else if (!IsPullAdvancing()) {
    for (const Source& source : sources_) puller_.SendProbe(source.host);
  }
  round_interval_ =
      std::clamp(2 * round_interval_, kFirstLoadRoundInterval,
                 age < kMaxLoadWaitTime ? kMaxLoadRoundInterval : kIdleLoadRoundInterval);
  timer_.Set(services_.now + round_interval_);
}

bool DirectoryLoader::HaveAllStartedTogether() const {
  return !AwaitsSilentHosts() && !IsPullAdvancing() &&
         std::ranges::all_of(sources_, [&](const Source& source) {
           const Time last_time = std::max(source.add_time, source.response_time);
           return last_time + kSilentSourceTimeout <= services_.now ||
                  (source.response_time != Time::min() && !source.may_have_records);
         });
}

bool DirectoryLoader::IsPullAdvancing() const {
  const auto source = std::ranges::find(sources_, pull_source_, &Source::host);
  return source != sources_.end() && source->response_time + kStalledSourceTimeout > services_.now;
}

void DirectoryLoader::StartPull(HostId host) {
  pull_source_ = host;
  is_last_pull_ = false;
  puller_.StartPull(host, ~BucketSet{0}, /*accepts_lost_records=*/true);
}

void DirectoryLoader::HandlePage(HostId peer, const RecordPageFrame& frame) {
  const auto source = std::ranges::find(sources_, peer, &Source::host);
  if (source == sources_.end()) return;
  source->response_time = services_.now;
  source->may_have_records = frame.awaits_silent_hosts || frame.is_loaded;
  awaits_seed_ &= !source->is_seed;
  if (frame.request_id == RecordPuller::kProbeId && (frame.is_loaded || !has_pulled_) &&
      !IsPullAdvancing()) {
    StartPull(peer);
  }
}

void DirectoryLoader::HandlePullEnd(PullResult result) {
  if (std::exchange(pull_source_, kUnknownHost) == kUnknownHost) return;
  has_pulled_ |= result != PullResult::kFailed;
  const bool was_last = std::exchange(is_last_pull_, false);
  if (result == PullResult::kComplete || (was_last && result != PullResult::kFailed))
    SetState(LoadState::kLoaded);
}

void DirectoryLoader::SetState(LoadState state) {
  if (std::exchange(state_, state) == state) return;
  if (state == LoadState::kLoaded) {
    timer_.Stop();
    sources_.clear();
    pull_source_ = kUnknownHost;
  }
  on_change_();
}

}  // namespace coflow

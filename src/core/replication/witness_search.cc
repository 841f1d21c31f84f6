#include "core/replication/witness_search.h"

namespace coflow {
namespace {

// A host that misses this many queries is silent, and is queried less often.
constexpr int kPromptQueryCount = 4;
constexpr Duration kSilentQueryInterval = 250ms;
constexpr Duration kDeceleratedQueryInterval = 3s;

}  // namespace

WitnessSearch::WitnessSearch(NodeServices& services, Transmitter& transmitter, HostId owner,
                             std::function<void()> on_progress)
    : services_(services),
      transmitter_(transmitter),
      owner_(owner),
      on_progress_(std::move(on_progress)),
      request_id_(services.random()),
      start_time_(services.now),
      timer_(services.timers, [this] { SendBatch(); }) {
  timer_.Set(services.now);
}

void WitnessSearch::QueryHost(HostId host) {
  if (!HasResponded(host)) SendQuery(host, queries_[host]);
}

Duration WitnessSearch::GetSilentQueryInterval() const {
  return is_decelerated_ ? kDeceleratedQueryInterval : kSilentQueryInterval;
}

void WitnessSearch::SendQuery(HostId host, Query& query) {
  const Duration timeout = transmitter_.GetRtt().GetRetransmissionTimeout();
  query.retry_time = services_.now + (query.attempt_count < kPromptQueryCount
                                          ? timeout * (1 << query.attempt_count)
                                          : GetSilentQueryInterval());
  query.attempt_count = std::min(query.attempt_count, kPromptQueryCount) + 1;
  transmitter_.Post(host, WitnessOpenFrame{owner_, request_id_});
}

void WitnessSearch::HandleResponse(HostId host, const WitnessStateFrame& frame) {
  if (HasResponded(host)) return;
  store_count_ += frame.has_store;
  new_owner_count_ += frame.is_owner_new;
  known_owners_.insert(frame.known_owners.begin(), frame.known_owners.end());
  if (host >= has_responded_.size()) has_responded_.resize(host + 1);
  has_responded_[host] = true;
  queries_.erase(host);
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
  const Membership& membership = *services_.options.membership;
  const size_t window_size =
      is_accelerated_ || batch_count_ == 1 ? options.burst_size : options.window_size;
  std::erase_if(queries_, [&](const auto& entry) { return !membership.Contains(entry.first); });
  size_t retry_count = 0;
  for (auto& [host, query] : queries_) {
    if (query.retry_time > services_.now) continue;
    if (retry_count++ == options.burst_size) break;
    SendQuery(host, query);
  }
  size_t count = CountAwaitedHosts();
  offset_ = VisitRing(membership, owner_, offset_, [&](HostId host) {
    if (count >= window_size) return false;
    if (HasResponded(host) || queries_.contains(host)) return true;
    ++count;
    QueryHost(host);
    return true;
  });
  Time next_time = services_.now + GetSilentQueryInterval();
  for (const auto& [host, query] : queries_) next_time = std::min(next_time, query.retry_time);
  const Duration interval = is_accelerated_ || batch_count_++ == 0
                                ? transmitter_.GetRtt().GetRetransmissionTimeout()
                                : options.interval;
  const Time batch_time = services_.now + interval;
  timer_.Set(offset_ < GetRingSize(membership, owner_) || retry_count > options.burst_size
                 ? batch_time
                 : next_time);
  on_progress_();
}

bool WitnessSearch::HasAllResponses() const {
  const Membership& membership = *services_.options.membership;
  return VisitRing(membership, owner_, 1, [&](HostId host) { return HasResponded(host); }) >=
         GetRingSize(membership, owner_);
}

bool WitnessSearch::IsAwaited(HostId host) const {
  const auto query = queries_.find(host);
  return query == queries_.end() ? !HasResponded(host)
                                 : query->second.attempt_count <= kPromptQueryCount;
}

bool WitnessSearch::HasTimedOut() const {
  return services_.now >= start_time_ + services_.options.outcome_timeout;
}

size_t WitnessSearch::CountAwaitedHosts() const {
  return std::ranges::count_if(queries_, [&](const auto& entry) { return IsAwaited(entry.first); });
}

bool WitnessSearch::IsFinished() const {
  if (offset_ < GetRingSize(*services_.options.membership, owner_)) return false;
  return queries_.size() <= 1 ||
         (CountAwaitedHosts() == 0 && (queries_.size() < kWitnessCount || HasTimedOut()));
}

// An earlier incarnation that created a set has searched at one of any majority.
bool WitnessSearch::IsOwnerNew() const {
  return 2 * new_owner_count_ > store_count_ + queries_.size();
}

// In a cluster that has grown, the silent hosts may be the whole earlier cluster, however few they
// are. Nothing in the responses tells them from hosts that have never run.
bool WitnessSearch::MaySilentHostsHaveSet() const {
  const size_t silent_count = queries_.size();
  if (silent_count == 0 || IsOwnerNew()) return false;
  if (services_.options.membership->may_have_grown) return true;
  if (silent_count == 1) return false;
  const size_t known_count = std::ranges::count_if(
      queries_, [&](const auto& entry) { return known_owners_.contains(entry.first); });
  return known_count > 1 || 4 * silent_count > store_count_ + silent_count;
}

std::vector<HostId> WitnessSearch::ListSilentHosts(size_t count) const {
  std::vector<HostId> hosts;
  for (const auto& [host, query] : queries_) {
    if (hosts.size() < count) hosts.push_back(host);
  }
  return hosts;
}

}  // namespace coflow

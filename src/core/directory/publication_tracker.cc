#include "core/directory/publication_tracker.h"

#include "core/directory/successor_monitor.h"

namespace coflow {
namespace {

constexpr Duration kMaxPublicationTime = 2s;
// For hosts that wait for a CPU.
constexpr Duration kPublicationMargin = 20ms;
// A predecessor may be down, so the first echo ends the wait too, this many times later.
constexpr int kFirstEchoFactor = 4;
// But not before the other hosts have routed their pushes past any that are down.
constexpr Duration kMinFailureDelay = kMaxSuccessorPingDelay + 200ms;

}  // namespace

void PublicationTracker::RecordChange() {
  if (!publications_.empty() && publications_.back().callbacks.empty()) publications_.pop_back();
  publications_.push_back(
      {.end_time = services_.now + kMaxPublicationTime, .change_count = ++change_count_});
  timer_.SetIfEarlier(publications_.back().end_time);
}

void PublicationTracker::RecordPush(uint64_t sequence) {
  for (Publication& publication : publications_) {
    if (publication.sequence <= sequence) continue;
    publication.sequence = sequence;
    publication.push_time = services_.now;
    if (rings_.GetHostCount() == 0) publication.end_time = services_.now;
    timer_.SetIfEarlier(publication.end_time);
  }
}

void PublicationTracker::HandleEcho(HostId peer, uint64_t sequence) {
  const size_t predecessor_count = rings_.ListPredecessors().size();
  for (Publication& publication : publications_) {
    auto& echo_hosts = publication.echo_hosts;
    if (publication.sequence > sequence || std::ranges::count(echo_hosts, peer) > 0) continue;
    if (echo_hosts.size() < 2 * kRingCount) echo_hosts.push_back(peer);
    Duration delay = services_.now - publication.push_time + kPublicationMargin;
    if (echo_hosts.size() < predecessor_count)
      delay = std::max(delay * kFirstEchoFactor, kMinFailureDelay);
    if (pusher_.IsBatching()) delay += 2 * kPushInterval;
    if (echo_hosts.size() >= rings_.GetHostCount()) delay = {};
    publication.end_time = std::min(publication.end_time, services_.now + delay);
    timer_.SetIfEarlier(publication.end_time);
  }
}

void PublicationTracker::RunWhenPublished(std::function<void()> callback) {
  if (publications_.empty()) {
    publications_.push_back({.end_time = services_.now});
    timer_.Set(services_.now);
  }
  publications_.back().callbacks.push_back(std::move(callback));
}

// A later version of the record includes the earlier changes.
void PublicationTracker::EndPublications() {
  std::vector<std::function<void()>> callbacks;
  const auto has_ended = [&](const Publication& item) { return item.end_time <= services_.now; };
  const auto last = std::find_if(publications_.rbegin(), publications_.rend(), has_ended);
  for (auto count = publications_.rend() - last; count > 0; --count) {
    std::ranges::move(publications_.front().callbacks, std::back_inserter(callbacks));
    published_count_ = std::max(published_count_, publications_.front().change_count);
    publications_.pop_front();
  }
  for (const Publication& publication : publications_) timer_.SetIfEarlier(publication.end_time);
  for (const auto& callback : callbacks) callback();
}

}  // namespace coflow

#include "core/replication/ballot_check.h"

namespace coflow {
namespace {

constexpr size_t kMaxBallotCheckCount = 1024;

}  // namespace

void BallotCheck::StartCheck(bool asks_spares, std::function<void()> on_confirmed) {
  if (next_callbacks_.size() == kMaxBallotCheckCount)
    next_callbacks_.erase(next_callbacks_.begin());
  next_callbacks_.push_back(std::move(on_confirmed));
  next_asks_spares_ |= asks_spares;
  services_.now < next_send_time_ ? timer_.Set(next_send_time_) : SendRequests();
}

void BallotCheck::SendRequests() {
  timer_.Stop();
  if (checks_.size() == kMaxBallotCheckCount) checks_.pop_front();
  checks_.push_back(
      {services_.random(), group_.GetBallot(), {}, std::exchange(next_callbacks_, {})});
  // The spares matter only if a witness is silent.
  const bool asks_spares = std::exchange(next_asks_spares_, false);
  const WitnessSet& set = group_.GetWitnessSet();
  std::optional<Duration> interval;
  for (const WitnessLink& link : group_.GetLinks()) {
    if (!(asks_spares ? IsVoter(set, link.host) : IsWitness(set, link.host))) continue;
    transmitter_.Post(link.host,
                      WitnessOpenFrame{services_.options.host, checks_.back().request_id});
    interval = std::min(interval.value_or(Duration::max()),
                        group_.GetCoordination().peers.GetMinRepeatInterval(link.host));
  }
  next_send_time_ = services_.now + interval.value_or(0s);
  FinishIfConfirmed(checks_.end() - 1);
}

void BallotCheck::HandleResponse(HostId peer, const WitnessStateFrame& frame) {
  const auto check = std::ranges::find(checks_, frame.request_id, &Check::request_id);
  if (check == checks_.end() || frame.ballot != check->ballot) return;
  check->confirming_directories.push_back({peer, frame.directory_id});
  FinishIfConfirmed(check);
}

void BallotCheck::FinishIfConfirmed(const std::deque<Check>::iterator& check) {
  if (check->ballot != group_.GetBallot() ||
      !group_.ExcludesElection(check->confirming_directories))
    return;
  const std::vector<std::function<void()>> callbacks = std::move(check->callbacks);
  checks_.erase(check);
  for (const std::function<void()>& callback : callbacks) callback();
}

}  // namespace coflow

#include "core/replication/ballot_check.h"

namespace coflow {
namespace {

constexpr size_t kMaxBallotCheckCount = 1024;

}  // namespace

void BallotCheck::StartCheck(bool asks_spares, std::function<void()> on_confirmed) {
  if (checks_.size() == kMaxBallotCheckCount) checks_.pop_front();
  checks_.push_back({services_.random(), group_.GetBallot(), {}, std::move(on_confirmed)});
  // The spares matter only if a witness is silent.
  const WitnessSet& set = group_.GetWitnessSet();
  for (const WitnessLink& link : group_.GetLinks()) {
    if (asks_spares ? IsVoter(set, link.host) : IsWitness(set, link.host))
      transmitter_.Post(link.host,
                        WitnessOpenFrame{services_.options.host, checks_.back().request_id});
  }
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
  const std::function<void()> on_confirmed = std::move(check->on_confirmed);
  checks_.erase(check);
  on_confirmed();
}

}  // namespace coflow

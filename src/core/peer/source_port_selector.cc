#include "core/peer/source_port_selector.h"

#include <fmt/core.h>

#include <numeric>

#include "core/peer/peers.h"

namespace coflow {
namespace {

// A search starts after a silence of this many timeouts. They include the peer's recent lag, since
// probes would only slow an overloaded peer further.
constexpr int kTimeoutsBeforeSearch = 4;
constexpr int kSearchRoundsPerFleetInterval = 16;
// A port is left once the candidates have delivered this many more probes than it has. Random loss
// makes the counts drift apart, so the margin grows with them, up to twice as much.
constexpr int kMinProbeDeficit = 3;
constexpr int kProbesPerAddedDeficit = 6;
// A test has the first count of rounds, and as many more for each lost probe, up to the second.
constexpr uint8_t kMinTestRoundCount = 16;
constexpr uint8_t kMaxTestRoundCount = 64;
// After this many unanswered rounds a test ends, and the host returns to its own port: the peer may
// have restarted, and can learn this host's address only from that port.
constexpr int kMaxUnansweredRoundCount = 5;
// Random losses start tests too. So the interval between a host's tests doubles, within this range,
// with each one after which the peer keeps its port.
constexpr Duration kMinTestInterval = 250ms;
constexpr Duration kMaxTestInterval = 4s;
// The rounds that a host starts with all peers together. A test that finds a better port shows that
// paths have failed, and pays for several more. Other traffic pays for a small share of probes.
constexpr double kMaxRoundTokenCount = 128;
constexpr Duration kRoundTokenInterval = 1s;
constexpr double kRoundTokensPerChange = 64;
constexpr double kDatagramsPerRoundToken = 64;
// With fewer, a test of losses would end undecided, and use up the tokens for the next one.
constexpr double kMinLossTestTokenCount = 2 * kMinTestRoundCount;

}  // namespace

Duration SourcePortSelector::GetRoundInterval() const {
  return transmitter_.GetRtt().GetRetransmissionTimeout() / 2;
}

Duration SourcePortSelector::GetSearchDelay(HostId peer) const {
  return kTimeoutsBeforeSearch * (transmitter_.GetRtt().GetRetransmissionTimeout() +
                                  peers_.GetRetryLimiter().GetLag(peer) + services_.socket_delay);
}

// Every host searches for a dead one, and each round has two probes.
Duration SourcePortSelector::GetMinSearchInterval() const { return 8 * peers_.GetFleetInterval(); }

void SourcePortSelector::RefillTokens() {
  const Time now = services_.now;
  const uint64_t count = peers_.GetReceivedDatagramCount();
  const double refill_count =
      std::chrono::duration<double>(now - std::exchange(refill_time_, now)) / kRoundTokenInterval +
      static_cast<double>(count - std::exchange(refill_datagram_count_, count)) /
          kDatagramsPerRoundToken;
  spent_token_count_ = std::max(spent_token_count_ - refill_count, 0.0);
}

// A queue explains both silence and losses, and probes would lengthen it.
bool SourcePortSelector::TryStartRound(HostId peer, bool is_repeated_search) {
  const Time now = services_.now;
  RefillTokens();
  // A path can fail after its queue, and then brings no Pong that would show the queue's end.
  bool has_queue =
      peers_.GetCommonQueueDelay() > 0s ||
      (peers_.GetQueueDelay(peer) > 0s &&
       now < peers_.GetLastPongTime(peer) + std::max<Duration>(1s, GetMinSearchInterval()));
  // Heavy losses count as a queue, and only their test can show that the path is the cause.
  if (tests_.at(peer).symptom == Symptom::kLosses)
    has_queue &= peers_.GetLastPongDelay(peer) >= QueueMeter::kMinDelay;
  // Dead hosts leave half of the tokens to new searches.
  if (spent_token_count_ + 1 > kMaxRoundTokenCount / (is_repeated_search ? 2 : 1) || has_queue) {
    return false;
  }
  ++spent_token_count_;
  return true;
}

void SourcePortSelector::NoteUnansweredPing(HostId peer, Time ping_time) {
  // If only the path to the peer has failed, the peer is the one that hears nothing.
  const Duration silence_time =
      services_.now - std::max(ping_time, peers_.GetLastDatagramTime(peer));
  if (silence_time < GetSearchDelay(peer) ||
      (peers_.GetBootId(peer) != 0 && !peers_.HasCapability(peer, Capability::kSourcePorts))) {
    return;
  }
  Test& test = GetTest(peer);
  if (test.timer.IsSet() || services_.now < test.next_search_time) return;
  test.next_search_time =
      services_.now + std::max(std::min(silence_time, kMaxTestInterval), GetMinSearchInterval());
  if (test.symptom != Symptom::kSilence) StartTest(test, Symptom::kSilence);
  RunSearchRound(peer, test);
}

// The first rounds follow each other, and each later one needs a Ping.
void SourcePortSelector::RunSearchRound(HostId peer, Test& test) {
  const bool is_repeated = test.unanswered_count == kMaxUnansweredRoundCount;
  if (is_repeated) transmitter_.SetSourcePort(peer, 0);
  if (!TryStartRound(peer, is_repeated)) return;
  if (!is_repeated && ++test.unanswered_count < kMaxUnansweredRoundCount &&
      peers_.GetBootId(peer) != 0) {
    // The first round finds most paths. The others would mostly reach a slow host, from every host.
    const Duration delay =
        std::max(GetSearchDelay(peer), peers_.GetFleetInterval() / kSearchRoundsPerFleetInterval);
    test.timer.Set(services_.now + delay * (1 << (test.unanswered_count - 1)));
  }
  test.round = test.round % kMinTestRoundCount + 1;
  SendProbes(peer, test, test.round);
}

void SourcePortSelector::NotePong(HostId peer) {
  const auto found = tests_.find(peer);
  if (found == tests_.end()) return;
  Test& test = found->second;
  // A late Pong explains the silence, so the next one starts no search for some time.
  test.next_search_time =
      peers_.GetQueueDelay(peer) == 0s ? Time::min() : services_.now + GetMinSearchInterval();
  if (test.symptom == Symptom::kLosses) return;
  test.symptom = Symptom::kNone;
  test.timer.Stop();
}

void SourcePortSelector::NoteLosses(HostId peer) {
  const Time now = services_.now;
  if (now < loss_test_time_ + loss_test_interval_ ||
      !peers_.HasCapability(peer, Capability::kSourcePorts)) {
    return;
  }
  RefillTokens();
  if (spent_token_count_ + kMinLossTestTokenCount > kMaxRoundTokenCount) return;
  const bool is_repeated = now < loss_test_time_ + 2 * kMaxTestInterval;
  loss_test_interval_ =
      is_repeated ? std::clamp(2 * loss_test_interval_, kMinTestInterval, kMaxTestInterval)
                  : kMinTestInterval;
  loss_test_time_ = now;
  Test& test = GetTest(peer);
  StartTest(test, Symptom::kLosses);
  test.timer.Set(now);
}

void SourcePortSelector::StartTest(Test& test, Symptom symptom) {
  test.symptom = symptom;
  test.nonce = services_.random();
  test.round = 0;
  test.best_candidate = 0;
  test.is_best_next = true;
  test.unanswered_count = 0;
}

void SourcePortSelector::RunRound(HostId peer) {
  Test& test = tests_.at(peer);
  if (test.symptom == Symptom::kSilence) return RunSearchRound(peer, test);
  // The peer's current port sends in every round.
  const int lost_count = test.round - std::ranges::max(test.received_counts);
  const bool has_losses = test.symptom == Symptom::kLosses && test.round < kMaxTestRoundCount &&
                          lost_count >= test.round / kMinTestRoundCount;
  if ((test.round > 0 && test.round % kMinTestRoundCount == 0 && !has_losses) ||
      ++test.unanswered_count > kMaxUnansweredRoundCount ||
      !TryStartRound(peer, /*is_repeated_search=*/false)) {
    test.symptom = Symptom::kNone;
    return;
  }
  test.timer.Set(services_.now + GetRoundInterval());
  SendProbes(peer, test, ++test.round);
}

// Every second probe tests the best candidate so far, which at first is the host's own port. So a
// single working port suffices.
uint8_t SourcePortSelector::TakeCandidate(Test& test, uint8_t current_index) {
  const bool is_best = std::exchange(test.is_best_next, !test.is_best_next);
  if (is_best && test.best_candidate != current_index) return test.best_candidate;
  do {
    test.last_candidate = (test.last_candidate + 1) % kSourcePortCount;
  } while (test.last_candidate == current_index);
  return test.last_candidate;
}

void SourcePortSelector::SendProbes(HostId peer, Test& test, uint8_t round) {
  DatagramHeader header = transmitter_.MakeHeader(peer);
  PortProbeFrame frame{.nonce = test.nonce,
                       .peer_nonce = test.peer_nonce,
                       .round = round,
                       .port_index = header.port_index,
                       .received_counts = test.received_counts};
  transmitter_.SendProbe(header, frame);
  // A probe shows the capability of a peer whose handshake the failed path prevents.
  const bool is_capable =
      peers_.HasCapability(peer, Capability::kSourcePorts) || test.last_probe_time != Time::min();
  if (!is_capable || peers_.HasAdoptedOwnAddress(peer)) return;
  header.port_index = frame.port_index = TakeCandidate(test, frame.port_index);
  transmitter_.SendProbe(header, frame);
}

void SourcePortSelector::HandleProbe(HostId peer, const PortProbeFrame& frame) {
  const bool was_testing = IsTesting(peer);
  Test& test = GetTest(peer);
  test.last_probe_time = services_.now;
  if (std::exchange(test.peer_nonce, frame.nonce) != frame.nonce) {
    test.peer_round = 0;
    test.received_counts = {};
    if (frame.round > 0 && !was_testing) StartTest(test, Symptom::kNone);
    // Once the peer has responded, a new nonce means that it has changed its port.
    if (test.symptom == Symptom::kLosses && test.round > kMinProbeDeficit) {
      loss_test_interval_ /= 2;
      test.round = 0;
    }
  }
  uint8_t& count = test.received_counts[frame.port_index];
  if (count < UINT8_MAX) ++count;
  if (test.nonce != 0 && frame.peer_nonce == test.nonce) {
    ChoosePort(peer, test, frame.received_counts);
    test.unanswered_count = 0;
    // The peer runs, so a Pong must now follow unless a path has failed.
    if (test.symptom == Symptom::kSilence) {
      test.symptom = Symptom::kLostPings;
      test.round = 0;
      test.timer.Set(services_.now + GetRoundInterval());
    }
  }
  // If this host reads its socket that late, the peer has only taken it for silent.
  const bool is_behind = services_.socket_delay >
                         kTimeoutsBeforeSearch * transmitter_.GetRtt().GetRetransmissionTimeout();
  if (frame.round > 0 && std::exchange(test.peer_round, frame.round) != frame.round && !is_behind)
    SendProbes(peer, test, /*round=*/0);
}

// The candidates together have sent as many probes as the current port.
void SourcePortSelector::ChoosePort(HostId peer, Test& test,
                                    const PortProbeFrame::Counts& delivered_counts) {
  const uint8_t current_index = transmitter_.UseSourcePort(peer);
  PortProbeFrame::Counts counts = delivered_counts;
  const int current_count = std::exchange(counts[current_index], 0);
  const int candidate_count = std::accumulate(counts.begin(), counts.end(), 0);
  test.best_candidate = std::ranges::max_element(counts) - counts.begin();
  const int min_deficit =
      kMinProbeDeficit + std::min(current_count / kProbesPerAddedDeficit, kMinProbeDeficit);
  if (candidate_count < current_count + min_deficit || peers_.HasAdoptedOwnAddress(peer)) return;
  transmitter_.SetSourcePort(peer, test.best_candidate);
  spent_token_count_ = std::max(spent_token_count_ - kRoundTokensPerChange, 0.0);
  test.nonce = services_.random();
  services_.environment.LogWarning(
      fmt::format("the path to host {} delivered {} probes while other paths delivered {}; using "
                  "another source port",
                  peer, current_count, candidate_count));
}

void SourcePortSelector::Reset(HostId peer) {
  tests_.erase(peer);
  transmitter_.SetSourcePort(peer, 0);
}

Time SourcePortSelector::GetLastProbeTime(HostId peer) const {
  const auto found = tests_.find(peer);
  return found != tests_.end() ? found->second.last_probe_time : Time::min();
}

bool SourcePortSelector::IsTesting(HostId peer) const {
  const auto found = tests_.find(peer);
  return found != tests_.end() &&
         (found->second.timer.IsSet() ||
          services_.now <
              found->second.last_probe_time + kMaxUnansweredRoundCount * GetRoundInterval());
}

}  // namespace coflow

#include "core/peer/handshake_pacer.h"

namespace coflow {

void HandshakePacer::Start() {
  next_offset_ = 1;
  round_count_ = 0;
  burst_credit_ = services_.options.handshake.burst_size;
  timer_.Set(services_.now);
}

void HandshakePacer::SendBatch() {
  const HandshakeOptions& options = services_.options.handshake;
  const Membership& membership = *services_.options.membership;
  const size_t host_count = membership.link_mbps.size();
  std::erase_if(unanswered_, [&](const auto& entry) {
    return delegate_.IsEstablished(entry.first) || entry.second + options.timeout <= services_.now;
  });
  for (; next_offset_ < host_count; ++next_offset_) {
    const auto peer = static_cast<HostId>((services_.options.host + next_offset_) % host_count);
    if (!membership.Contains(peer) || delegate_.IsEstablished(peer)) continue;
    if (burst_credit_ > 0) {
      --burst_credit_;
    } else if (unanswered_.size() < options.window_size) {
      unanswered_.emplace_back(peer, services_.now);
    } else {
      return timer_.Set(services_.now + options.interval);
    }
    has_sent_in_round_ = true;
    delegate_.SendHandshake(peer);
  }
  next_offset_ = 1;
  if (!std::exchange(has_sent_in_round_, false)) return;
  round_count_ = std::min(round_count_ + 1, options.max_backoff_exponent);
  timer_.Set(services_.now +
             std::max(options.interval * (1 << round_count_), delegate_.GetMinHandshakeInterval()));
}

}  // namespace coflow

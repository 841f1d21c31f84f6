#include "core/directory/handshake_queue.h"

namespace coflow {
namespace {

constexpr size_t kHandshakeBatchSize = 32;
constexpr Duration kHandshakeBatchInterval = 1ms;
constexpr Duration kFirstHandshakeRetryDelay = 100ms;
constexpr int kMaxHandshakeBackoffExponent = 5;

}  // namespace

bool HandshakeQueue::NeedsHandshake(HostId host) const {
  const StoredRecord* record = store_.Find(host);
  return host != services_.options.host && record != nullptr && record->IsLive() &&
         record->version.boot_id != peers_.GetBootId(host);
}

void HandshakeQueue::AddHost(HostId host) {
  if (services_.options.membership->Contains(host) || !NeedsHandshake(host)) return;
  due_hosts_.insert(host);
  round_count_ = 0;
  if (!batch_timer_.IsSet()) batch_timer_.Set(services_.now);
}

void HandshakeQueue::SendBatch() {
  for (size_t count = 0; count < kHandshakeBatchSize && !due_hosts_.empty(); ++count) {
    const HostId host = due_hosts_.extract(due_hosts_.begin()).value();
    if (!NeedsHandshake(host)) continue;
    peers_.ProbePeer(host, Duration::zero());
    pinged_hosts_.insert(host);
  }
  if (!due_hosts_.empty()) return batch_timer_.Set(services_.now + kHandshakeBatchInterval);
  if (pinged_hosts_.empty()) return;
  round_timer_.SetIfEarlier(services_.now + kFirstHandshakeRetryDelay * (1 << round_count_));
  round_count_ = std::min(round_count_ + 1, kMaxHandshakeBackoffExponent);
}

}  // namespace coflow

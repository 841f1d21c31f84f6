// Stamps are the evidence for the promise that a coflow's senders use one priority. A stamp says in
// which switch queue a host sent a coflow's payload. Stamps are decoded from the datagrams that a
// node hands to its link, so they do not depend on what the protocol core believes that it sent.
#pragma once

#include <array>
#include <functional>

#include "base/spec.h"

namespace coflow {

enum class StampKind : uint8_t {
  kNormal,   // Payload in a queue of the normal priority. `value` is the queue.
  kDemoted,  // Payload in a queue of the demoted priority. `value` is the queue.
  kCopy,     // Bytes of a second copy of a stored flow. `value` is the flow's id.
  kId,       // Not payload: the frame shows that the coflow with this key has the id `value`.
  kArrival,  // Payload has arrived, and `value` is the DSCP of its IP header.
};

struct Stamp {
  StampKind kind = StampKind::kNormal;
  CoflowKey key = 0;
  uint64_t value = 0;
  HostId destination = 0;  // Only for kCopy.

  bool operator==(const Stamp&) const = default;
};

// Decodes the stamps of one host. It passes on equal stamps about once a millisecond.
class StampDecoder {
 public:
  using Handler = std::function<void(Time, const Stamp&)>;

  explicit StampDecoder(Handler handler) : handler_(std::move(handler)) {}

  void DecodeSent(Time now, HostId destination, uint8_t queue, Bytes plaintext);
  // Finds kArrival and kId stamps. The senders of a gather learn its id from its request.
  void DecodeReceived(Time now, uint8_t dscp, Bytes plaintext);

 private:
  struct RecentStamp {
    Stamp stamp;
    Time time;
  };

  void EmitStamp(Time now, const Stamp& stamp);

  Handler handler_;
  std::array<RecentStamp, 16> recent_stamps_{};  // Indexed by the key and the kind.
};

}  // namespace coflow

// Collects the small datagrams of one Poll, and joins those for one peer and switch queue. A send
// costs the kernel far more than its bytes do, so a loop that has fallen behind gets cheaper.
// See journal/event-loop-cost.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/payload.h"
#include "base/prefetch.h"
#include "base/spec.h"
#include "base/working_set.h"

namespace coflow {

class Coalescer {
 public:
  // The parts that form one datagram.
  struct Datagram {
    HostId peer = kUnknownHost;
    uint8_t queue = 0;
    uint32_t size = 0;
    uint32_t padding_size = 0;  // Of `size`.
    uint32_t max_size = 0;      // The largest that any of its parts has asked for.
    uint32_t first_part = 0;
    uint32_t last_part = 0;
    uint32_t next_datagram = 0;  // For the same peer, or 0.
    bool is_first = false;       // For its peer.
  };

  [[nodiscard]] bool IsEmpty() const { return datagrams_.empty(); }
  [[nodiscard]] bool HasRoom(size_t part_size) const { return used_size_ + part_size <= kCapacity; }
  [[nodiscard]] bool HasPeer(HostId peer) const {
    return !IsEmpty() && peer < open_datagrams_.size() && open_datagrams_[peer] != 0;
  }
  void ListHotState(CacheLineList& list) const { list.AddVectors(bytes_, parts_, datagrams_); }
  void PrefetchPeer(HostId peer) const {
    if (peer < open_datagrams_.size()) PrefetchObject(open_datagrams_[peer]);
  }
  // Returns the space for a part of `size` bytes, which is valid until the next call. The part
  // joins the last datagram for `peer` if that has `queue`, and if the two fit `max_size` or the
  // datagram's own. A `max_size` of 0 starts a new datagram. Requires HasRoom.
  MutableBytes AddPart(HostId peer, uint8_t queue, size_t size, size_t max_size);
  // Visits and removes all datagrams. Those of one peer are adjacent and in their order, so that
  // they can share a segmentation offload call. That needs equal sizes, so they may get padding.
  void Drain(absl::FunctionRef<void(const Datagram&)> visit);
  // For `visit`: writes the `size` bytes of `datagram`.
  void WriteDatagram(const Datagram& datagram, std::byte* output) const;

 private:
  // The parts stay in the CPU's cache until they are encrypted.
  static constexpr size_t kCapacity = 256 << 10;

  struct Part {
    uint32_t offset = 0;
    uint32_t size = 0;
    uint32_t next_part = 0;  // Of the same datagram.
  };

  void PadDatagrams(Datagram& first);

  std::vector<std::byte> bytes_;
  size_t used_size_ = 0;
  std::vector<Part> parts_;
  std::vector<Datagram> datagrams_;
  std::vector<uint32_t> open_datagrams_;  // By peer: 1 plus the index of its last datagram, or 0.
};

}  // namespace coflow

// Merges the datagrams of one gather reply into one, as the kernel's receive offload does for TCP.
//
// A ReplyFrame's payload is the rest of its datagram. So appending the payloads of the DataFrames
// that follow gives a valid plaintext, and the core handles a reply once instead of once for each
// datagram. The copy goes straight to the buffer that the caller will get, and the checksum is
// verified while the bytes are in this core's cache. The merger needs no state of the protocol, so
// any thread can run one. See journal/several-cores.md.
#pragma once

#include "base/reply_arena.h"
#include "net/link.h"

namespace coflow {

class ReplyMerger {
 public:
  // Passes `datagram` on, or holds it until its reply is whole. The datagrams of one peer keep
  // their order.
  void AddDatagram(const ReceivedDatagram& datagram, Link::Handler handler) {
    if (open_replies_.empty() && datagram.plaintext.size() < kMinFirstDatagramBytes)
      return handler(datagram);
    MergeDatagram(datagram, handler);
  }
  // Passes on the replies that an earlier call found incomplete over kMaxHoldTime ago. Returns when
  // to call it again, or kNever.
  Time FlushOverdue(Time now, Link::Handler handler);
  // Passes on all that it holds.
  void Flush(Link::Handler handler) {
    while (!open_replies_.empty()) CloseReply(open_replies_.front(), handler);
  }

  static constexpr Duration kMaxHoldTime = std::chrono::microseconds(300);
  static constexpr size_t kMaxReplySize = 256 << 10;
  static constexpr size_t kMaxOpenReplyCount = 16;

 private:
  // A sender fills the first datagram of a reply, and no path has a smaller MTU.
  static constexpr size_t kMinFirstDatagramBytes = kMinMtu * 3 / 4;

  struct OpenReply {
    ReceivedDatagram datagram;  // Its plaintext ends where the next bytes go.
    ReplyArena::Buffer buffer;
    CoflowKey key = 0;
    FlowId flow_id = 0;
    uint64_t checksum = 0;
    size_t received_size = 0;
    Time flush_time = kNever;
  };
  // A reply pins its block, so blocks hold the replies of one gather.
  struct GatherArena {
    CoflowKey key = 0;
    uint32_t reply_count = 0;
    ReplyArena arena;
  };

  void MergeDatagram(const ReceivedDatagram& datagram, Link::Handler handler);
  // These two return false if they have not taken `datagram`.
  bool TryOpenReply(const ReceivedDatagram& datagram, Link::Handler handler);
  bool TryAppend(OpenReply& reply, const ReceivedDatagram& datagram, Link::Handler handler);
  void CloseReply(OpenReply& reply, Link::Handler handler);

  std::vector<OpenReply> open_replies_;  // At most one for each peer.
  std::array<GatherArena, 16> arenas_;   // By key. The keys of one lead are consecutive.
};

}  // namespace coflow

// Packs frames into datagrams. Frames for one peer share a datagram; frames for this host go
// through a loopback queue, so no role treats its own host as a special case.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/queues.h"
#include "core/peer/coalescer.h"
#include "core/peer/rtt_estimator.h"
#include "wire/frame_codec.h"

namespace coflow {

// Of the header of a DataFrame.
inline constexpr size_t kDataTypicalBytes = 15;

// A datagram with no more payload passes the smallest path MTU, so its loss says nothing about
// that.
inline constexpr size_t kMaxSmallPayloadBytes = 256;

class Transmitter {
 public:
  Transmitter(NodeServices& services, RttEstimator& rtt)
      : services_(services), rtt_(rtt), link_timer_(services.timers, [] {}) {}

  // Sends `frame` in this Poll. With a positive `delay` it waits that long for other traffic, and
  // then for room on the link, so that a burst of such frames never delays a grant.
  template <typename Message>
  void Post(HostId peer, const Message& frame, Duration delay = {}) {
    PostBytes(peer, EncodeFrame(frame), delay);
  }

  // These send a Ping or a Pong: in this Poll, or now and in a datagram of its own. Both are
  // repeated, so on an overloaded link they are dropped: a standing queue of them would delay the
  // recovery from a partition.
  template <typename Message>
  void PostProbe(HostId peer, const Message& frame) {
    if (!IsOverloaded()) Post(peer, frame);
  }
  template <typename Message>
  void SendAlone(HostId peer, const Message& frame, bool to_source_address = false) {
    DatagramHeader header = MakeHeader(peer);
    header.to_source_address = to_source_address;
    SendProbe(header, frame);
  }
  // The same for a probe of the route in `header`, which need not be the current one.
  template <typename Message>
  void SendProbe(const DatagramHeader& header, const Message& frame) {
    if (!IsOverloaded()) SendControl(header, EncodeFrame(frame));
  }
  // The header of a datagram on the current route to `peer`.
  DatagramHeader MakeHeader(HostId peer, uint8_t queue = kControlQueue) {
    return {.peer = peer,
            .queue = queue,
            .port_index = UseSourcePort(peer),
            .may_be_segmented = UsesSegmentation()};
  }

  // Sends `frame`, followed by `payload`. Posted frames go first. A Request or a Reply waits until
  // the next FlushPosted for others to share its datagram. It is paced and counted as if it had
  // not.
  template <typename Message>
  void SendWithPayload(HostId peer, uint8_t queue, const Message& frame, Bytes payload) {
    SendPayloadBytes(peer, queue, EncodeFrame(frame), payload);
  }
  // The same for a frame that is already encoded.
  void SendPayloadBytes(HostId peer, uint8_t queue, Bytes frame, Bytes payload);

  // Valid until the next call of any method.
  template <typename Message>
  Bytes EncodeFrame(const Message& frame) {
    frame_buffer_.clear();
    coflow::EncodeFrame(frame_buffer_, frame);
    return frame_buffer_;
  }

  // These encoded frames precede the others in every datagram that has room for them.
  void SetPiggybackFrames(std::vector<std::byte> frames) { piggyback_frames_ = std::move(frames); }
  // `encode` returns a further such frame of at most `room` bytes for a datagram to `peer`, or
  // none.
  using FrameSource = std::function<Bytes(HostId peer, size_t room)>;
  void SetOutlierSource(FrameSource encode) { encode_outliers_ = std::move(encode); }
  // `can_coalesce` tells whether a peer has Capability::kCoalescing.
  void SetCoalescingCheck(std::function<bool(HostId)> can_coalesce) {
    can_coalesce_ = std::move(can_coalesce);
  }
  void FlushPosted() {
    if (!coalescer_.IsEmpty()) FlushCoalesced();
    if (!due_peers_.empty() || !lazy_peers_.empty()) FlushOutboxes();
  }
  // Moves the next loopback datagram to `datagram`; returns false if there is none.
  bool TakeLoopback(std::vector<std::byte>& datagram);

  void ListHotState(CacheLineList& list) const {
    list.AddObjects(*this);
    list.AddVectors(frame_buffer_);
    coalescer_.ListHotState(list);
  }
  // A frame for `peer` will probably follow.
  void PrefetchPeer(HostId peer) const {
    coalescer_.PrefetchPeer(peer);
    services_.environment.PrefetchPeer(peer);
  }
  [[nodiscard]] RttEstimator& GetRtt() const { return rtt_; }
  // `refresh` is called before each use of the piggyback frames, which state their own age.
  void SetPiggybackRefresh(std::function<void()> refresh) {
    refresh_piggyback_frames_ = std::move(refresh);
  }
  // The wire bytes of all datagrams sent to other hosts, before coalescing.
  [[nodiscard]] uint64_t GetSentBytes() const { return sent_bytes_; }
  // Paces as if each datagram took `factor` times its time on the link.
  void SetSlowdown(double factor) { slowdown_ = factor; }
  [[nodiscard]] Duration GetPacingTime(uint64_t wire_bytes) const {
    return Scale(services_.GetWireTime(wire_bytes), slowdown_);
  }
  // The link time that datagrams sent so far still need.
  [[nodiscard]] Duration GetLinkBacklog() const { return link_idle_time_ - services_.now; }
  // The part of that backlog which a further datagram in the query queue does not overtake.
  [[nodiscard]] Duration GetQueryBacklog() const { return query_idle_time_ - services_.now; }
  // The link time that may still be added to the backlog.
  [[nodiscard]] Duration GetLinkRoom() const {
    return GetBurstTime() - std::max(GetLinkBacklog(), Duration::zero());
  }
  // Returns false, and schedules a Poll, if more datagrams would only queue below the scheduler.
  bool CheckLinkRoom();
  [[nodiscard]] size_t GetMaxPlaintextSize(HostId peer) const;
  // The size of the frames that the next datagram to `peer` must carry.
  [[nodiscard]] size_t GetDueSize(HostId peer) const;
  [[nodiscard]] uint32_t GetPathMtu(HostId peer) const;
  void SetPathMtu(HostId peer, uint32_t mtu);
  // The index of the source port for `peer`. A port that is not used for a while reverts to 0.
  uint8_t UseSourcePort(HostId peer);
  void SetSourcePort(HostId peer, uint8_t index);
  // Segmentation offload belongs to the network device, so this applies to all peers.
  void SetSegmentation(bool is_enabled);
  [[nodiscard]] bool UsesSegmentation() const { return services_.now >= segmentation_time_; }

 private:
  struct Outbox {
    explicit Outbox(Transmitter& owner)
        : timer(owner.services_.timers, [this, &owner] { owner.lazy_peers_.push_back(peer); }) {}

    HostId peer = 0;
    bool is_due = false;
    std::vector<std::byte> frames;
    Timer timer;
  };
  struct PathMtu {
    uint32_t mtu;
    Time expiry;
  };
  struct SourcePort {
    uint8_t index;
    Time expiry;
  };

  [[nodiscard]] bool IsOverloaded() const {
    return GetLinkBacklog() > 2 * rtt_.GetRetransmissionTimeout();
  }
  [[nodiscard]] size_t GetMaxControlSize(HostId peer) const;
  void PostBytes(HostId peer, Bytes frame, Duration delay);
  [[nodiscard]] Duration GetBurstTime() const;
  void FlushCoalesced();
  void FlushOutboxes();
  void FlushOutbox(HostId peer, uint8_t queue);
  void SendControl(const DatagramHeader& header, Bytes frames);
  // The size up to which a datagram with `payload_size` bytes of payload may grow, or 0.
  [[nodiscard]] size_t GetMaxCoalescedSize(HostId peer, size_t payload_size) const;
  MutableBytes Reserve(HostId peer);
  void Commit(const DatagramHeader& header, size_t size);
  void CountDatagram(uint8_t queue, size_t size, bool has_payload);

  NodeServices& services_;
  RttEstimator& rtt_;
  absl::flat_hash_map<HostId, std::unique_ptr<Outbox>> outboxes_;
  std::vector<std::unique_ptr<Outbox>> free_outboxes_;
  std::vector<HostId> due_peers_;
  std::deque<HostId> lazy_peers_;
  absl::flat_hash_map<HostId, PathMtu> path_mtus_;
  absl::flat_hash_map<HostId, SourcePort> source_ports_;  // Those that are not 0.
  Time segmentation_time_ = Time::min();  // Segmentation offload is not used before it.
  std::vector<std::byte> piggyback_frames_;
  std::function<void()> refresh_piggyback_frames_ = [] {};
  FrameSource encode_outliers_ = [](HostId /*peer*/, size_t /*room*/) { return Bytes(); };
  Coalescer coalescer_;
  std::function<bool(HostId)> can_coalesce_ = [](HostId /*peer*/) { return false; };
  std::vector<std::byte> frame_buffer_;
  std::vector<std::byte> loopback_buffer_;
  std::deque<std::vector<std::byte>> loopback_;
  uint64_t sent_bytes_ = 0;
  double slowdown_ = 1;
  Time link_idle_time_;
  Time query_idle_time_;
  Timer link_timer_;
};

// The payload of a full Data datagram. Both ends compute it, so that grants end on its multiples.
size_t GetDataCapacity(size_t max_plaintext_size, FlowId flow_id, uint64_t flow_size);

// The bytes on the wire for `size` bytes of payload in full Data datagrams.
uint64_t GetWireBytes(size_t max_plaintext_size, uint64_t size);

}  // namespace coflow

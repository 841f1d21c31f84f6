#include "core/peer/transmitter.h"

#include <bit>

namespace coflow {
namespace {

// A reduced path MTU, or segmentation offload, is tried again after this time.
constexpr Duration kPathMtuLifetime = 10min;
// A stateful firewall may pass responses only while this host has recently sent from its own port.
// Linux forgets that after 30 s.
constexpr Duration kSourcePortIdleTimeout = 20s;
constexpr uint64_t kMinBurstDatagrams = 4;
constexpr Duration kMaxBurstTime = 2ms;
constexpr size_t kMinCoalescingRoom = 64;
constexpr size_t kDataFixedBytes = 11;  // Type, size, priority and key.

size_t GetVarintSize(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

}  // namespace

size_t GetDataCapacity(size_t max_plaintext_size, FlowId flow_id, uint64_t flow_size) {
  return max_plaintext_size - kDataFixedBytes - GetVarintSize(flow_id) - GetVarintSize(flow_size);
}

uint64_t GetWireBytes(size_t max_plaintext_size, uint64_t size) {
  const size_t capacity = GetDataCapacity(max_plaintext_size, 0, 0);
  return size + (size + capacity - 1) / capacity * (kDatagramOverheadBytes + kDataTypicalBytes);
}

uint32_t Transmitter::GetPathMtu(HostId peer) const {
  if (path_mtus_.empty()) return services_.options.mtu;
  const auto found = path_mtus_.find(peer);
  const bool is_reduced = found != path_mtus_.end() && services_.now < found->second.expiry;
  return is_reduced ? found->second.mtu : services_.options.mtu;
}

void Transmitter::SetPathMtu(HostId peer, uint32_t mtu) {
  path_mtus_[peer] = {mtu, services_.now + kPathMtuLifetime};
}

uint8_t Transmitter::UseSourcePort(HostId peer) {
  if (source_ports_.empty()) return 0;
  const auto found = source_ports_.find(peer);
  if (found == source_ports_.end()) return 0;
  if (services_.now >= found->second.expiry) {
    source_ports_.erase(found);
    return 0;
  }
  found->second.expiry = services_.now + kSourcePortIdleTimeout;
  return found->second.index;
}

void Transmitter::SetSourcePort(HostId peer, uint8_t index) {
  if (index == UseSourcePort(peer)) return;
  // A posted Pong states the port that it leaves from.
  FlushCoalesced();
  FlushOutbox(peer, kControlQueue);
  if (index == 0) {
    source_ports_.erase(peer);
  } else {
    source_ports_[peer] = {index, services_.now + kSourcePortIdleTimeout};
  }
}

void Transmitter::SetSegmentation(bool is_enabled) {
  segmentation_time_ = is_enabled ? Time::min() : services_.now + kPathMtuLifetime;
}

size_t Transmitter::GetMaxPlaintextSize(HostId peer) const {
  return GetPathMtu(peer) - kIpUdpBytes - kEnvelopeBytes;
}

// Control datagrams stay within 1,280 bytes, so that they pass a tunnel that drops full ones.
size_t Transmitter::GetMaxControlSize(HostId peer) const {
  return std::min(GetMaxPlaintextSize(peer), 1280 - kIpUdpBytes - kEnvelopeBytes);
}

size_t Transmitter::GetDueSize(HostId peer) const {
  const auto found = outboxes_.find(peer);
  return found != outboxes_.end() && found->second->is_due ? found->second->frames.size() : 0;
}

void Transmitter::PostBytes(HostId peer, Bytes frame, Duration delay) {
  if (peer == services_.options.host) {
    loopback_.emplace_back(frame.begin(), frame.end());
    return;
  }
  std::unique_ptr<Outbox>& outbox = outboxes_[peer];
  if (!outbox) {
    if (free_outboxes_.empty()) free_outboxes_.push_back(std::make_unique<Outbox>(*this));
    outbox = std::move(free_outboxes_.back());
    free_outboxes_.pop_back();
    outbox->peer = peer;
    outbox->is_due = false;
  }
  if (outbox->frames.size() + frame.size() > GetMaxControlSize(peer)) {
    SendControl(MakeHeader(peer), outbox->frames);
    outbox->frames.clear();
  }
  outbox->frames.insert(outbox->frames.end(), frame.begin(), frame.end());
  if (outbox->is_due) return;
  if (delay > Duration::zero()) {
    outbox->timer.SetIfEarlier(services_.now + delay);
  } else {
    outbox->is_due = true;
    due_peers_.push_back(peer);
  }
}

void Transmitter::FlushCoalesced() {
  Environment& environment = services_.environment;
  coalescer_.Drain([&](const Coalescer::Datagram& datagram) {
    if (!services_.MayBePeer(datagram.peer)) return;
    DatagramHeader header = MakeHeader(datagram.peer, datagram.queue);
    header.has_payload = datagram.queue != kControlQueue;
    coalescer_.WriteDatagram(datagram, environment.ReserveDatagram().data());
    environment.CommitDatagram(header, datagram.size);
  });
}

void Transmitter::FlushOutboxes() {
  for (const HostId peer : due_peers_) FlushOutbox(peer, kControlQueue);
  due_peers_.clear();
  for (; !lazy_peers_.empty() && CheckLinkRoom(); lazy_peers_.pop_front()) {
    FlushOutbox(lazy_peers_.front(), kControlQueue);
  }
}

void Transmitter::FlushOutbox(HostId peer, uint8_t queue) {
  auto entry = outboxes_.extract(peer);
  if (entry.empty()) return;
  Outbox& outbox = *entry.mapped();
  refresh_piggyback_frames_();
  if (!outbox.frames.empty() &&
      outbox.frames.size() + piggyback_frames_.size() <= GetMaxControlSize(peer)) {
    outbox.frames.insert(outbox.frames.begin(), piggyback_frames_.begin(), piggyback_frames_.end());
  }
  if (!outbox.frames.empty() && outbox.frames.size() < GetMaxControlSize(peer)) {
    const Bytes outliers = encode_outliers_(peer, GetMaxControlSize(peer) - outbox.frames.size());
    outbox.frames.insert(outbox.frames.begin(), outliers.begin(), outliers.end());
  }
  SendControl(MakeHeader(peer, queue), outbox.frames);
  outbox.frames.clear();
  outbox.timer.Stop();
  free_outboxes_.push_back(std::move(entry.mapped()));
}

// What waits below this layer cannot be reordered, so it is as little as the wake-ups allow.
Duration Transmitter::GetBurstTime() const {
  const Duration minimum = GetPacingTime(kMinBurstDatagrams * services_.options.mtu);
  return std::max(minimum, std::min(services_.GetWakeUpAllowance(), kMaxBurstTime));
}

bool Transmitter::CheckLinkRoom() {
  const Duration burst = GetBurstTime();
  if (GetLinkBacklog() < burst * 3 / 4) return true;
  link_timer_.Set(link_idle_time_ - burst / 2);
  return false;
}

void Transmitter::SendControl(const DatagramHeader& header, Bytes frames) {
  if (frames.empty()) return;
  CopyBytes(frames, Reserve(header.peer).data());
  Commit(header, frames.size());
}

void Transmitter::SendPayloadBytes(HostId peer, uint8_t queue, Bytes frame, Bytes payload) {
  // Posted frames do not ride in the background queues, which can starve.
  const auto found = queue >= kQueryQueue ? outboxes_.find(peer) : outboxes_.end();
  Bytes posted;
  if (found != outboxes_.end()) {
    const Outbox& outbox = *found->second;
    if (outbox.frames.size() + frame.size() + payload.size() <= GetMaxPlaintextSize(peer)) {
      posted = outbox.frames;
    } else if (outbox.is_due) {
      FlushOutbox(peer, kControlQueue);
    }
  }
  size_t size = posted.size() + frame.size() + payload.size();
  Bytes piggyback;
  Bytes outliers;
  if (!coalescer_.HasPeer(peer)) {
    refresh_piggyback_frames_();
    if (size + piggyback_frames_.size() <= GetMaxControlSize(peer)) piggyback = piggyback_frames_;
    size += piggyback.size();
    const size_t max_size =
        size <= GetMaxControlSize(peer) ? GetMaxControlSize(peer) : GetMaxPlaintextSize(peer);
    outliers = encode_outliers_(peer, max_size - std::min(size, max_size));
    size += outliers.size();
  }
  const auto write = [&](MutableBytes space) {
    std::byte* output = space.data();
    for (const Bytes bytes : {outliers, piggyback, posted, frame, payload})
      output = CopyBytes(bytes, output);
  };
  // A nearly full datagram gains nothing from the copy, and may start a run of Data frames.
  if ((HasFrameType<RequestFrame>(frame) || HasFrameType<ReplyFrame>(frame)) &&
      size + kMinCoalescingRoom <= GetMaxPlaintextSize(peer) && peer != services_.options.host &&
      services_.MayBePeer(peer)) {
    if (!coalescer_.HasRoom(size)) FlushCoalesced();
    write(coalescer_.AddPart(peer, queue, size, GetMaxCoalescedSize(peer, payload.size())));
    CountDatagram(queue, size, !payload.empty());
  } else {
    write(Reserve(peer));
    DatagramHeader header = MakeHeader(peer, queue);
    header.has_payload = !payload.empty();
    Commit(header, size);
  }
  if (posted.empty()) return;
  found->second->frames.clear();
  FlushOutbox(peer, queue);
}

// Only the loss of a larger payload starts a probe of the path MTU. So other frames must pass
// wherever control datagrams do.
size_t Transmitter::GetMaxCoalescedSize(HostId peer, size_t payload_size) const {
  if (coalescer_.HasPeer(peer) && !can_coalesce_(peer)) return 0;
  return payload_size > kMaxSmallPayloadBytes ? GetMaxPlaintextSize(peer) : GetMaxControlSize(peer);
}

MutableBytes Transmitter::Reserve(HostId peer) {
  if (peer != services_.options.host) {
    if (!coalescer_.IsEmpty()) FlushCoalesced();  // No datagram overtakes them.
    return services_.environment.ReserveDatagram();
  }
  loopback_buffer_.resize(services_.GetMaxPlaintextSize());
  return loopback_buffer_;
}

void Transmitter::Commit(const DatagramHeader& header, size_t size) {
  if (header.peer == services_.options.host) {
    loopback_.emplace_back(loopback_buffer_.data(), loopback_buffer_.data() + size);
    return;
  }
  if (!services_.MayBePeer(header.peer) && !header.to_source_address) return;
  CountDatagram(header.queue, size, header.has_payload);
  services_.environment.CommitDatagram(header, size);
}

void Transmitter::CountDatagram(uint8_t queue, size_t size, bool has_payload) {
  const Duration time = GetPacingTime(size + kDatagramOverheadBytes);
  link_idle_time_ = std::max(link_idle_time_, services_.now) + time;
  if (queue >= kQueryQueue) query_idle_time_ = std::max(query_idle_time_, services_.now) + time;
  sent_bytes_ += size + kDatagramOverheadBytes;
  ++(has_payload ? services_.metrics.data_datagrams_sent
                 : services_.metrics.control_datagrams_sent);
}

bool Transmitter::TakeLoopback(std::vector<std::byte>& datagram) {
  if (loopback_.empty()) return false;
  datagram = std::move(loopback_.front());
  loopback_.pop_front();
  return true;
}

}  // namespace coflow

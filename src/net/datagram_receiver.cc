#include "net/datagram_receiver.h"

#include <fmt/core.h>
#include <netinet/udp.h>

#include <cstring>

namespace coflow {
namespace {

// Holds any UDP payload, coalesced or not. Pages are touched only as far as messages reach. The odd
// cache line keeps the buffers' first lines in different cache sets.
constexpr size_t kBufferBytes = DatagramReceiver::kMaxMessageBytes + 64;
constexpr Duration kVersionWarningInterval = std::chrono::seconds(60);
constexpr Duration kKeyEvictionInterval = std::chrono::minutes(5);
constexpr size_t kLargeMessageCount = 3;
// With its envelope and an IPv6 address, but without settings.
constexpr size_t kMaxJoinResponseBytes = 128;

template <typename T>
T ReadControl(const cmsghdr* control) {
  T value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

bool ClaimsJoinRequest(Bytes datagram) {
  const std::optional<EnvelopeClaim> claim = ReadEnvelopeClaim(datagram);
  return claim && claim->version == kWireVersion && claim->host == kUnknownHost;
}

}  // namespace

DatagramReceiver::DatagramReceiver(const UdpSocket& socket, int descriptor, bool merges_replies)
    : socket_(socket), descriptor_(descriptor), merges_replies_(merges_replies) {}

DatagramReceiver::MessageBatch::MessageBatch()
    : buffers(std::make_unique_for_overwrite<std::byte[]>(kMessageCount * kBufferBytes)) {
  for (size_t index = 0; index < kMessageCount; ++index) ResetMessage(index);
}

void DatagramReceiver::MessageBatch::ResetMessage(size_t index) {
  MessageStorage& message = storage[index];
  message.vector = {buffers.get() + index * kBufferBytes, kMaxMessageBytes};
  headers[index].msg_hdr = {.msg_name = message.address.GetSockaddr(),
                            .msg_namelen = SocketAddress::kMaxSize,
                            .msg_iov = &message.vector,
                            .msg_iovlen = 1,
                            .msg_control = message.control,
                            .msg_controllen = sizeof message.control};
}

MutableBytes DatagramReceiver::MessageBatch::GetBytes(size_t index) const {
  return {buffers.get() + index * kBufferBytes, headers[index].msg_len};
}

HostId DatagramReceiver::MessageBatch::ReadClaimedSender(size_t index) const {
  return ReadEnvelopeClaim(GetBytes(index)).value_or(EnvelopeClaim()).host;
}

void DatagramReceiver::SetConfig(std::shared_ptr<const ReceiverConfig> config) {
  const std::lock_guard lock(mutex_);
  pending_config_ = std::move(config);
  has_pending_config_ = true;
}

void DatagramReceiver::ApplyPendingConfig() {
  const std::lock_guard lock(mutex_);
  has_pending_config_ = false;
  opener_.SetHost(pending_config_->host);
  opener_.Configure(pending_config_->keyring, pending_config_->is_member,
                    pending_config_->first_joiner_id);
  accepts_join_responses_ = pending_config_->first_joiner_id == 0;
  pending_config_.reset();
}

void DatagramReceiver::ParseControl(mmsghdr& message, Time now, Duration wall_clock_offset,
                                    MessageStorage& storage) {
  storage.arrival = now;
  storage.segment_bytes = message.msg_len;
  storage.dscp = 0;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&message.msg_hdr, control)) {
    if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS) {
      storage.dscp = ReadControl<uint8_t>(control) >> 2;
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_TCLASS) {
      storage.dscp = ReadControl<int>(control) >> 2;
    } else if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      storage.segment_bytes = std::max(1, ReadControl<int>(control));
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      // The timestamp is on the wall clock. A step of that clock distorts only the datagrams that
      // are in the socket at the time, and the shaped port clamps their arrival times.
      const auto timestamp = ReadControl<timespec>(control);
      storage.arrival = std::min(now, Time(std::chrono::seconds(timestamp.tv_sec) +
                                           Duration(timestamp.tv_nsec) - wall_clock_offset));
    }
  }
}

bool DatagramReceiver::ReadMessages(int descriptor, size_t max_count, MessageBatch& batch) {
  call_count_.Add(1);
  // Large messages are decrypted before the next ones push them out of the CPU's cache.
  if (load_.HasLargeMessages()) max_count = std::min(max_count, kLargeMessageCount);
  const int count = socket_.GetCalls().ReceiveMessages(descriptor, batch.headers.data(), max_count);
  batch.count = std::max(count, 0);
  if (count <= 0) return true;

  if (has_pending_config_) ApplyPendingConfig();
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  const Time now = Clock::now();
  if (now >= next_eviction_time_) {
    next_eviction_time_ = now + kKeyEvictionInterval;
    opener_.EvictIdleKeys();
  }
  size_t byte_count = 0;
  for (int index = 0; index < count; ++index) {
    byte_count += batch.headers[index].msg_len;
    ParseControl(batch.headers[index], now, wall_time - now.time_since_epoch(),
                 batch.storage[index]);
  }
  byte_count_.Add(byte_count);
  load_.Record(now, count, byte_count);
  // A lead hears from each shard once in a gather, so their state is in no cache.
  for (int index = 0; index < count && count > 1; ++index) {
    const HostId sender = batch.ReadClaimedSender(index);
    opener_.PrefetchPeer(sender);
    if (prefetch_peer_) prefetch_peer_(sender);
  }
  return batch.count < max_count;
}

bool DatagramReceiver::ReadQuerySocket(size_t max_count) {
  if (HasDeferredMessages()) return false;
  if (!deferred_batch_) deferred_batch_ = std::make_unique<MessageBatch>();
  const bool is_drained = ReadMessages(socket_.GetQueryDescriptor(), max_count, *deferred_batch_);
  deferred_count_ = deferred_batch_->count;
  return is_drained;
}

// Payload must not overtake the control frame that announces it. The deferred messages also come
// last because the core takes the last arrival for the time up to which it has read everything.
bool DatagramReceiver::ReceiveBatch(size_t max_count, Link::Handler handler) {
  const bool is_drained = ReadMessages(descriptor_, max_count, batch_);
  for (size_t index = 0; index < batch_.count; ++index) OpenMessage(batch_, index, handler);
  const Time read_time = is_drained ? kNever : batch_.storage[batch_.count - 1].arrival;
  for (; deferred_count_ > 0; --deferred_count_) {
    const size_t index = deferred_batch_->count - deferred_count_;
    if (deferred_batch_->storage[index].arrival > read_time) break;
    OpenMessage(*deferred_batch_, index, handler);
  }
  return is_drained;
}

// Only its destination, which is not sent, tells a JoinResponse from the seed's other datagrams.
std::optional<OpenedEnvelope> DatagramReceiver::OpenDatagram(MutableBytes datagram,
                                                             bool& is_join_response) {
  is_join_response = false;
  if (!accepts_join_responses_ || datagram.size() > kMaxJoinResponseBytes)
    return opener_.Open(datagram);
  std::array<std::byte, kMaxJoinResponseBytes> sealed_bytes;
  std::ranges::copy(datagram, sealed_bytes.begin());
  std::optional<OpenedEnvelope> envelope = opener_.Open(datagram);
  if (envelope) return envelope;
  std::copy_n(sealed_bytes.begin(), datagram.size(), datagram.begin());
  envelope = opener_.Open(datagram, /*is_join_response=*/true);
  is_join_response = envelope.has_value();
  return envelope;
}

void DatagramReceiver::OpenMessage(MessageBatch& batch, size_t index, Link::Handler handler) {
  const MessageStorage& storage = batch.storage[index];
  if (index + 1 < batch.count) opener_.PrefetchKey(batch.ReadClaimedSender(index + 1));
  MutableBytes bytes = batch.GetBytes(index);
  ReceivedDatagram datagram{
      .dscp = storage.dscp, .source = storage.address, .arrival = storage.arrival};
  do {
    const MutableBytes segment = bytes.first(std::min<size_t>(storage.segment_bytes, bytes.size()));
    bytes = bytes.subspan(segment.size());
    datagram_count_.Add(1);
    std::optional<OpenedEnvelope> envelope = OpenDatagram(segment, datagram.is_join_response);
    if (!envelope) {
      RecordUnauthenticated(segment, datagram.source, Clock::now());
      if (!ClaimsJoinRequest(segment)) continue;
      envelope.emplace();
    }
    datagram.peer = envelope->peer;
    datagram.boot_id = envelope->boot_id;
    datagram.sequence = envelope->counter;
    datagram.plaintext = envelope->plaintext;
    merges_replies_ && !datagram.is_join_response ? merger_.AddDatagram(datagram, handler)
                                                  : handler(datagram);
  } while (!bytes.empty());
  batch.ResetMessage(index);
}

void DatagramReceiver::RecordUnauthenticated(Bytes datagram, const SocketAddress& source,
                                             Time now) {
  unauthenticated_count_.Add(1);
  const std::optional<EnvelopeClaim> claim = ReadEnvelopeClaim(datagram);
  if (!claim || !opener_.IsFromOtherVersion(*claim)) return;
  version_mismatch_count_.Add(1);
  if (now < next_version_warning_time_) return;
  next_version_warning_time_ = now + kVersionWarningInterval;
  socket_.LogWarning(
      fmt::format("host {} at {} sends wire format version {}, but this node uses version {}; they "
                  "cannot exchange coflows until both run the same release",
                  claim->host, FormatAddress(source), claim->version, kWireVersion));
}

void DatagramReceiver::AddCounters(LinkCounters& counters) const {
  counters.link_version_mismatches += version_mismatch_count_.Get();
  counters.link_datagrams_received += datagram_count_.Get();
  counters.link_bytes_received += byte_count_.Get();
  counters.link_receive_calls += call_count_.Get();
  counters.link_unauthenticated_datagrams += unauthenticated_count_.Get();
}

}  // namespace coflow

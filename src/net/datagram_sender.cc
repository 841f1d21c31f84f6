#include "net/datagram_sender.h"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <cstring>

#include "base/prefetch.h"

namespace coflow {
namespace {

// The kernel's limits on one segmented send: UDP_MAX_SEGMENTS, and the size of an IPv4 packet.
constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMaxRunBytes = 65535 - kIpUdpBytes;
constexpr size_t kFullRunsPerBatch = 2;
constexpr size_t kMessagesPerCall = 64;

// The storage that one mmsghdr points to. It is trivial, so a call touches only what it uses.
struct MessageStorage {
  iovec vector;
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(uint16_t))];
};

template <typename T>
void AppendControl(msghdr& header, int level, int type, T value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::byte*>(header.msg_control) +
                                             header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

// With IP_RECVERR, the ICMP error of an earlier datagram fails the next send, to any peer. These
// are the values of the kernel's icmp_err_convert and icmpv6_err_convert.
bool CanBeIcmpError(int error) {
  constexpr std::array kErrors{ENETUNREACH, EHOSTUNREACH, ENOPROTOOPT, ECONNREFUSED, EMSGSIZE,
                               EOPNOTSUPP,  EHOSTDOWN,    ENONET,      EACCES,       EPROTO};
  return error > 0 && std::ranges::find(kErrors, error) != kErrors.end();
}

}  // namespace

SendBatch::SendBatch(size_t max_datagram_bytes)
    : max_datagram_bytes_(max_datagram_bytes),
      capacity_bytes_(kFullRunsPerBatch * (kMaxRunBytes / max_datagram_bytes) * max_datagram_bytes),
      bytes_(std::make_unique_for_overwrite<std::byte[]>(capacity_bytes_)) {
  runs_.reserve(kMaxRunCount);
}

bool SendBatch::IsFull() const {
  return runs_.size() == kMaxRunCount || used_bytes_ + max_datagram_bytes_ > capacity_bytes_;
}

MutableBytes SendBatch::ReservePlaintext() {
  // Full datagrams come in runs, and the send thread may have had this buffer last.
  const size_t next_offset = used_bytes_ + max_datagram_bytes_;
  if (!runs_.empty() && runs_.back().total_bytes >= max_datagram_bytes_ &&
      next_offset + max_datagram_bytes_ <= capacity_bytes_) {
    PrefetchForWriting({bytes_.get() + next_offset, max_datagram_bytes_});
  }
  return {bytes_.get() + used_bytes_ + kEnvelopeHeaderBytes, max_datagram_bytes_ - kEnvelopeBytes};
}

void SendBatch::Commit(const Route& route, size_t plaintext_bytes,
                       std::optional<uint32_t> corrupted_bit) {
  const auto size = static_cast<uint32_t>(plaintext_bytes + kEnvelopeBytes);
  const auto can_extend = [&](const Run& run) {
    return run.route == route && route.may_be_segmented && size <= run.segment_bytes &&
           !corrupted_bit && !run.corrupted_bit && run.total_bytes % run.segment_bytes == 0 &&
           run.total_bytes + size <= std::min(kMaxRunBytes, kMaxSegmentCount * run.segment_bytes);
  };
  if (!runs_.empty() && can_extend(runs_.back())) {
    runs_.back().total_bytes += size;
  } else {
    runs_.push_back({route, static_cast<uint32_t>(used_bytes_), size, size, corrupted_bit});
  }
  used_bytes_ += size;
  ++datagram_count_;
}

void SendBatch::Clear() {
  runs_.clear();
  used_bytes_ = 0;
  datagram_count_ = 0;
}

DatagramSender::DatagramSender(UdpSocket& socket, HostId host, BootId boot_id,
                               const ClusterKey& key)
    : socket_(socket),
      sealer_(host, boot_id, key),
      uses_segmentation_(socket.SupportsSegmentation()) {}

void DatagramSender::Send(SendBatch& batch) {
  messages_.clear();
  for (const SendBatch::Run& run : batch.GetRuns()) {
    const Message message{run.route, batch.GetBytes(run), run.segment_bytes};
    if (run.route.address.GetPort() == 0) {
      RecordDrop(message, EDESTADDRREQ);
      continue;
    }
    if (!Seal(message)) {
      RecordDrop(message, EKEYEXPIRED);
      continue;
    }
    if (const std::optional<uint32_t> bit = run.corrupted_bit) {
      message.bytes[*bit / 8] ^= std::byte{1} << (*bit % 8);
    }
    if (uses_segmentation_) {
      messages_.push_back(message);
      continue;
    }
    for (size_t index = 0; index < message.GetDatagramCount(); ++index) {
      messages_.push_back({run.route, message.GetDatagram(index), run.segment_bytes});
    }
  }
  SendMessages(messages_);
  batch.Clear();
}

bool DatagramSender::Seal(const Message& message) {
  for (size_t index = 0, count = message.GetDatagramCount(); index < count; ++index) {
    if (!sealer_.Seal(message.route.peer, message.GetDatagram(index))) return false;
  }
  return true;
}

int DatagramSender::SendPrefix(std::span<const Message> messages) {
  std::array<mmsghdr, kMessagesPerCall> headers;
  std::array<MessageStorage, kMessagesPerCall> storage;
  const uint8_t port_index = messages.front().route.port_index;
  const int descriptor = socket_.GetSendDescriptor(port_index);
  if (descriptor < 0) return -EADDRNOTAVAIL;
  size_t count = 0;
  for (const Message& message : messages.first(std::min(messages.size(), kMessagesPerCall))) {
    if (message.route.port_index != port_index) break;
    const size_t index = count++;
    storage[index] = {{message.bytes.data(), message.bytes.size()}};
    msghdr& header = headers[index].msg_hdr;
    header = {.msg_name = const_cast<sockaddr*>(message.route.address.GetSockaddr()),
              .msg_namelen = message.route.address.GetSize(),
              .msg_iov = &storage[index].vector,
              .msg_iovlen = 1,
              .msg_control = storage[index].control};
    const bool is_ipv6 = message.route.address.UsesIpv6Header();
    AppendControl<int>(header, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP, is_ipv6 ? IPV6_TCLASS : IP_TOS,
                       message.route.dscp << 2);
    if (message.bytes.size() > message.segment_bytes) {
      AppendControl<uint16_t>(header, SOL_UDP, UDP_SEGMENT, message.segment_bytes);
    }
  }
  call_count_.Add(1);
  const int sent_count = socket_.GetCalls().SendMessages(descriptor, headers.data(), count);
  if (sent_count < 0) return -errno;
  for (const Message& message : messages.first(sent_count)) {
    datagram_count_.Add(message.GetDatagramCount());
    byte_count_.Add(message.bytes.size());
  }
  return sent_count;
}

// sendmmsg reports an error only for its first message, so the call after a short count finds it.
void DatagramSender::SendMessages(std::span<const Message> messages) {
  while (!messages.empty()) {
    int result = SendPrefix(messages);
    if (CanBeIcmpError(-result) ||
        (result == -EAGAIN && socket_.ReplaceSendSocket(messages.front().route.port_index))) {
      result = SendPrefix(messages);
    }
    if (result > 0) {
      messages = messages.subspan(result);
      continue;
    }
    const int error = -result;
    const Message& message = messages.front();
    if (message.GetDatagramCount() > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
      SendSegmentsSeparately(message, error);
    } else {
      RecordDrop(message, error);
    }
    messages = messages.subspan(1);
  }
}

// Some kernels also report a segment above the MTU as EINVAL. Offload is therefore at fault only if
// the same datagrams can be sent without it.
void DatagramSender::SendSegmentsSeparately(const Message& message, int error) {
  std::array<Message, kMaxSegmentCount> datagrams;
  const size_t count = message.GetDatagramCount();
  for (size_t index = 0; index < count; ++index) {
    datagrams[index] = {message.route, message.GetDatagram(index), message.segment_bytes};
  }
  const uint64_t previous_datagram_count = datagram_count_.Get();
  SendMessages(std::span(datagrams).first(count));
  if (uses_segmentation_ && datagram_count_.Get() - previous_datagram_count == count) {
    uses_segmentation_ = false;
    socket_.LogWarning(
        fmt::format("UDP segmentation offload failed for {} ({}) and is now disabled",
                    FormatAddress(message.route.address), std::strerror(error)));
  }
}

void DatagramSender::RecordDrop(const Message& message, int error) {
  const bool is_buffer_full = error == EAGAIN || error == ENOBUFS;
  SharedCounter& counter = is_buffer_full      ? buffer_drop_count_
                           : error == EMSGSIZE ? oversize_count_
                                               : error_count_;
  counter.Add(message.GetDatagramCount());
  // The host's name is still being resolved, and the resolver logs a failure.
  if (message.route.address.GetPort() == 0) return;
  auto is_logged = logged_errors_[error % logged_errors_.size()];
  if (is_logged) return;
  is_logged = true;
  socket_.LogWarning(fmt::format(
      "dropped a {}-byte IP packet for host {} at {}: {}; further such errors are only counted",
      std::min(message.bytes.size(), message.segment_bytes) + kIpUdpBytes, message.route.peer,
      FormatAddress(message.route.address),
      error == EKEYEXPIRED ? "the envelope counter is exhausted until the daemon restarts"
                           : std::strerror(error)));
}

void DatagramSender::AddCounters(LinkCounters& counters) const {
  counters.link_datagrams_sent += datagram_count_.Get();
  counters.link_bytes_sent += byte_count_.Get();
  counters.link_send_calls += call_count_.Get();
  counters.link_socket_send_drops += buffer_drop_count_.Get();
  counters.link_oversize_errors += oversize_count_.Get();
  counters.link_send_errors += error_count_.Get();
}

}  // namespace coflow

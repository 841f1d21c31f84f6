// A host that runs each gather to completion in one thread: the least that the data path can cost.
//
// It has a key for each sender, checksums, relays, segmentation offload, duplicate detection and
// retained replies. It has no pacing, retries, handshakes or plans.
#include <netinet/udp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "benchmarks/peers/support.h"
#include "load.h"
#include "net/gcm.h"

namespace coflow {
namespace {

struct Envelope {
  [[nodiscard]] GcmNonce GetNonce() const {
    GcmNonce nonce;
    std::memcpy(nonce.data(), this, nonce.size());
    return nonce;
  }

  uint64_t counter;
  uint64_t host;
};

enum class MinimalType : uint8_t { kRequest, kReply };

struct Target {
  uint16_t host;
  uint16_t shard_index;
};

// Its targets follow it.
struct MinimalRequest {
  MinimalType type;
  uint16_t lead;
  uint16_t target_count;
  uint32_t sequence;
  BenchQuery query;
  std::array<std::byte, 244> padding;  // The rest of the request, and of coflow's header.
};

// Its bytes follow it.
struct MinimalReply {
  MinimalType type;
  uint16_t shard_index;
  uint16_t length;
  uint32_t sequence;
  uint32_t size;
  uint32_t offset;
  uint64_t checksum;
} __attribute__((packed));

constexpr size_t kOverheadBytes = sizeof(Envelope) + kGcmTagBytes;
constexpr size_t kBatchSize = 32;
constexpr size_t kMessageBytes = 65'600;
constexpr size_t kMaxRunCount = 64;
constexpr size_t kMaxGroupSize = 48;
constexpr size_t kOutputBytes = 256 << 10;
constexpr size_t kRingBytes = 4 << 20;

template <typename T>
T ReadValue(const std::byte* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

std::byte* AllocateHugePages(size_t size) {
  void* memory = std::aligned_alloc(2 << 20, size);
  madvise(memory, size, MADV_HUGEPAGE);
  return static_cast<std::byte*>(std::memset(memory, 0, size));
}

class MinimalHost {
 public:
  MinimalHost(const DataPathOptions& options, BenchState& state, uint16_t host)
      : options_(options), source_(options, state, host), host_(host) {
    for (size_t index = 0; index < keys_.size(); ++index)
      keys_[index].SetSecret({static_cast<uint8_t>(index), static_cast<uint8_t>(index >> 8), 7});
    // Without privileges, the buffers are limited to net.core.rmem_max and wmem_max.
    constexpr int kSocketBufferBytes = 32 << 20;
    for (const int name : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE})
      setsockopt(socket_, SOL_SOCKET, name, &kSocketBufferBytes, sizeof kSocketBufferBytes);
    SetSocketOption(socket_, SOL_UDP, UDP_GRO, 1);
    SetSocketOption(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    BindSocket(socket_, GetAddress(host));
    for (size_t index = 0; index < kBatchSize; ++index) {
      Input& input = inputs_[index];
      input.vector = {output_ + kOutputBytes + index * kMessageBytes, UINT16_MAX};
      input_headers_[index].msg_hdr = {.msg_iov = &input.vector,
                                       .msg_iovlen = 1,
                                       .msg_control = input.control.data(),
                                       .msg_controllen = input.control.size()};
    }
  }

  [[noreturn]] void Run() {
    if (options_.IsLead(host_) && !source_.IsClosedLoop()) RunOpenLoop();
    for (uint32_t index = 0; options_.IsLead(host_) && index < options_.depth; ++index)
      StartGather(Clock::now());
    FlushOutput();
    while (true) ReceiveBatch(MSG_WAITFORONE);
  }

 private:
  struct Input {
    iovec vector;
    alignas(cmsghdr) std::array<char, 32> control;
  };
  // Datagrams that share one message.
  struct Message {
    bool is_open;
    uint16_t host;
    uint16_t segment_size;
    iovec vector;
    sockaddr_in address;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control;
  };
  struct Gather {
    struct Shard {
      std::byte* bytes;
      uint32_t received_size;
    };

    uint32_t sequence;
    BenchGather load;
    uint32_t reply_count;
    std::array<Shard, kMaxBenchShardCount> shards;
  };

  [[noreturn]] void RunOpenLoop() {
    prctl(PR_SET_TIMERSLACK, 1000);
    for (Time start_time = Clock::now() + source_.DrawGap();;) {
      for (; start_time <= Clock::now(); start_time += source_.DrawGap()) StartGather(start_time);
      FlushOutput();
      const int64_t wait_ns = std::max(start_time - Clock::now(), Duration::zero()).count();
      const timespec timeout{wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
      pollfd entry{socket_, POLLIN};
      if (ppoll(&entry, 1, &timeout, nullptr) > 0) ReceiveBatch(MSG_DONTWAIT);
    }
  }

  [[nodiscard]] sockaddr_in GetAddress(uint16_t host) const {
    sockaddr_in address = first_address_;
    address.sin_port = htons(kFirstBenchPort + host);
    return address;
  }

  std::byte* AllocateFromRing(size_t size) {
    if (ring_offset_ + size > kRingBytes) ring_offset_ = 0;
    return ring_ + std::exchange(ring_offset_, ring_offset_ + size);
  }

  template <typename Frame>
  void AppendFrame(uint16_t host, const Frame& frame, Bytes trailer) {
    const size_t size = sizeof frame + trailer.size();
    if (!options_.packs_replies || open_host_ != host || open_size_ + size > max_plaintext_size_)
      SealDatagram();
    if (open_size_ == 0 && (run_count_ + 1 >= kMaxRunCount || output_size_ > kOutputBytes * 3 / 4))
      FlushOutput();
    open_host_ = host;
    std::byte* bytes = output_ + output_size_ + sizeof(Envelope) + open_size_;
    CopyBytes(trailer, CopyBytes(std::as_bytes(std::span(&frame, 1)), bytes));
    open_size_ += size;
  }

  void SealDatagram() {
    if (open_size_ == 0) return;
    std::byte* datagram = output_ + output_size_;
    const Envelope envelope{++counter_, host_};
    std::byte* body = CopyBytes(std::as_bytes(std::span(&envelope, 1)), datagram);
    keys_[host_].Encrypt(envelope.GetNonce(), {body, open_size_},
                         GcmTag(body + open_size_, kGcmTagBytes));
    const size_t size = std::exchange(open_size_, 0) + kOverheadBytes;
    output_size_ += size;
    Message& run = runs_[std::max<size_t>(run_count_, 1) - 1];
    if (run_count_ > 0 && run.is_open && run.host == open_host_ && size <= run.segment_size &&
        run.vector.iov_len % run.segment_size == 0 &&
        run.vector.iov_len + size <= std::min(65'000U, 64U * run.segment_size)) {
      run.vector.iov_len += size;
    } else {
      runs_[run_count_++] = {
          true, open_host_, static_cast<uint16_t>(size), {datagram, size}, GetAddress(open_host_)};
    }
  }

  void FlushOutput() {
    SealDatagram();
    std::array<mmsghdr, kMaxRunCount> headers;
    for (size_t index = 0; index < run_count_; ++index) {
      Message& run = runs_[index];
      msghdr& header = headers[index].msg_hdr;
      header = {&run.address, sizeof run.address, &run.vector, 1};
      if (run.vector.iov_len == run.segment_size) continue;
      header.msg_control = run.control.data();
      header.msg_controllen = run.control.size();
      cmsghdr* control = CMSG_FIRSTHDR(&header);
      *control = {CMSG_LEN(sizeof run.segment_size), SOL_UDP, UDP_SEGMENT};
      std::memcpy(CMSG_DATA(control), &run.segment_size, sizeof run.segment_size);
    }
    for (size_t sent_count = 0; sent_count < run_count_;) {
      sent_count += CheckSyscall(
          sendmmsg(socket_, &headers[sent_count], run_count_ - sent_count, 0), "sendmmsg");
    }
    run_count_ = output_size_ = 0;
  }

  void SendRequest(MinimalRequest frame, std::span<const Target> targets) {
    frame.target_count = targets.size();
    AppendFrame(targets.front().host, frame, std::as_bytes(targets));
  }

  void HandleRequest(const MinimalRequest& frame, std::span<const Target> targets) {
    for (auto begin = targets.begin(), end = begin; begin != targets.end(); begin = end) {
      while (end != targets.end() && end->host == begin->host) ++end;
      if (begin->host != host_) SendRequest(frame, {begin, end});
    }
    for (const auto [host, shard_index] : targets) {
      const uint64_t key =
          uint64_t{frame.sequence} << 32 | uint64_t{frame.lead} << 16 | shard_index;
      if (host == host_ && std::exchange(call_keys_[key * 0x9E3779B97F4A7C15 >> 52], key) != key)
        AnswerCall(frame, shard_index);
    }
  }

  void AnswerCall(const MinimalRequest& request, uint16_t shard_index) {
    const Bytes answer = std::as_bytes(std::span(request.query.GetReply(shard_index)));
    const MutableBytes retained(AllocateFromRing(answer.size()), answer.size());
    CopyBytes(answer, retained.data());
    MinimalReply reply{.type = MinimalType::kReply,
                       .shard_index = shard_index,
                       .sequence = request.sequence,
                       .size = static_cast<uint32_t>(retained.size()),
                       .checksum = ComputeChecksum(retained)};
    for (; reply.offset < reply.size; reply.offset += reply.length) {
      reply.length =
          std::min<size_t>(reply.size - reply.offset, max_plaintext_size_ - sizeof reply);
      AppendFrame(request.lead, reply, retained.subspan(reply.offset, reply.length));
    }
    if (options_.packs_replies) return;
    // Each reply is a message of its own, as if every shard had its own host.
    SealDatagram();
    runs_[run_count_ - 1].is_open = false;
  }

  void StartGather(Time start_time) {
    const std::optional<BenchGather> load = source_.DrawGather(start_time);
    if (!load) return;
    ++last_sequence_;
    gathers_[last_sequence_ % gathers_.size()] = {last_sequence_, *load};
    const uint32_t count = load->shard_count;
    const uint32_t host_count = options_.shard_host_count;
    targets_.clear();
    for (uint32_t index = 0; targets_.size() < count; ++index) {
      const auto host = static_cast<uint16_t>(options_.aggregator_count +
                                              (load->first_host_index + index) % host_count);
      for (uint32_t shard_index = index; shard_index < count; shard_index += host_count)
        targets_.push_back({host, static_cast<uint16_t>(shard_index)});
    }
    const size_t group_size = count >= kMaxGroupSize ? std::lround(std::sqrt(count)) : 1;
    for (std::span<const Target> rest = targets_; !rest.empty();) {
      size_t size = std::min(rest.size(), group_size);
      while (size < std::min(rest.size(), kMaxGroupSize) && rest[size].host == rest[size - 1].host)
        ++size;
      SendRequest({MinimalType::kRequest, host_, 0, last_sequence_, load->query}, rest.first(size));
      rest = rest.subspan(size);
    }
  }

  void HandleReply(const MinimalReply& frame, Bytes bytes) {
    Gather& gather = gathers_[frame.sequence % gathers_.size()];
    if (gather.sequence != frame.sequence) return;
    Gather::Shard& shard = gather.shards[frame.shard_index];
    if (shard.bytes == nullptr) shard.bytes = AllocateFromRing(frame.size);
    CopyBytes(bytes, shard.bytes + frame.offset);
    shard.received_size += bytes.size();
    if (shard.received_size < frame.size) return;
    // The ring may have overwritten a reply that was slow to arrive. Its gather then misses.
    const std::string_view reply(reinterpret_cast<const char*>(shard.bytes), frame.size);
    if (ComputeChecksum({shard.bytes, frame.size}) != frame.checksum ||
        reply != gather.load.query.GetReply(frame.shard_index) ||
        ++gather.reply_count < gather.load.shard_count) {
      return;
    }
    source_.RecordCompletion(gather.load);
    if (source_.IsClosedLoop()) StartGather(Clock::now());
  }

  void HandleDatagram(MutableBytes datagram) {
    const auto envelope = ReadValue<Envelope>(datagram.data());
    MutableBytes body = datagram.subspan(sizeof envelope, datagram.size() - kOverheadBytes);
    if (!keys_.at(envelope.host)
             .Decrypt(envelope.GetNonce(), body, body.data(), datagram.last<kGcmTagBytes>())) {
      ExitWithError(fmt::format("a datagram of host {} fails its authentication", envelope.host));
    }
    while (!body.empty()) {
      if (ReadValue<MinimalType>(body.data()) == MinimalType::kReply) {
        const auto frame = ReadValue<MinimalReply>(body.data());
        HandleReply(frame, body.subspan(sizeof frame, frame.length));
        body = body.subspan(sizeof frame + frame.length);
      } else {
        const auto frame = ReadValue<MinimalRequest>(body.data());
        targets_.resize(frame.target_count);
        const Bytes targets = body.subspan(sizeof frame, frame.target_count * sizeof(Target));
        std::memcpy(targets_.data(), targets.data(), targets.size());
        HandleRequest(frame, targets_);
        body = body.subspan(sizeof frame + targets.size());
      }
    }
  }

  void ReceiveBatch(int flags) {
    const int count = recvmmsg(socket_, input_headers_.data(), kBatchSize, flags, nullptr);
    for (int index = 0; index < count; ++index) {
      Input& input = inputs_[index];
      msghdr& header = input_headers_[index].msg_hdr;
      MutableBytes rest(static_cast<std::byte*>(input.vector.iov_base),
                        input_headers_[index].msg_len);
      size_t segment_size = rest.size();
      if (cmsghdr* control = CMSG_FIRSTHDR(&header))
        segment_size = ReadValue<int>(reinterpret_cast<const std::byte*>(CMSG_DATA(control)));
      header.msg_controllen = input.control.size();
      for (; !rest.empty(); rest = rest.subspan(std::min(segment_size, rest.size())))
        HandleDatagram(rest.first(std::min(segment_size, rest.size())));
    }
    FlushOutput();
  }

  const DataPathOptions& options_;
  LoadSource source_;
  const uint16_t host_;
  const sockaddr_in first_address_ = ParseAddress(options_.address, kFirstBenchPort);
  const size_t max_plaintext_size_ = options_.mtu - 28 - kOverheadBytes;
  const int socket_ = CheckSyscall(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  std::vector<GcmKey> keys_ = std::vector<GcmKey>(options_.GetHostCount());
  // The output, the input messages and the ring share one allocation.
  std::byte* const output_ = AllocateHugePages(2 * kRingBytes);
  std::byte* const ring_ = output_ + kRingBytes;
  size_t ring_offset_ = 0;
  size_t output_size_ = 0;
  size_t open_size_ = 0;  // The plaintext of the datagram that is being filled.
  uint16_t open_host_ = 0;
  uint64_t counter_ = 0;
  uint32_t last_sequence_ = 0;
  size_t run_count_ = 0;
  std::array<Message, kMaxRunCount> runs_{};
  std::array<Input, kBatchSize> inputs_{};
  std::array<mmsghdr, kBatchSize> input_headers_{};
  std::array<uint64_t, 4096> call_keys_{};
  std::vector<Target> targets_;
  std::vector<Gather> gathers_ = std::vector<Gather>(options_.IsLead(host_) ? 256 : 0);
};

}  // namespace

void RunMinimalHost(const DataPathOptions& options, BenchState& state, uint32_t host) {
  const auto node = std::make_unique<MinimalHost>(options, state, host);
  WaitForStart(state, 1);
  node->Run();
}

}  // namespace coflow

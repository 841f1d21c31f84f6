// A link on the loopback interface with a minimal event loop.
#pragma once

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <cstring>
#include <mutex>
#include <numeric>

#include "net/link.h"

namespace coflow {

inline constexpr size_t kFullPlaintextBytes = 1500 - kIpUdpBytes - kEnvelopeBytes;

inline std::vector<uint32_t> MakeSequence(size_t count) {
  std::vector<uint32_t> sequence(count);
  std::iota(sequence.begin(), sequence.end(), 0);
  return sequence;
}

// Its query queue has the DSCP of control datagrams, so a receiver keeps the order of all queues.
inline constexpr DscpMap kSingleSocketDscpMap{{0, 8, 16, 40, 32, 40, 48, 56}};

class TestHost {
 public:
  static constexpr uint64_t kFirstToken = 1;

  explicit TestHost(HostId id, LinkOptions options = {}) : id_(id) {
    options.host = id;
    if (options.boot_id == 0) options.boot_id = 100 + id;
    if (options.bind_address == SocketAddress()) options.bind_address = {INADDR_LOOPBACK, 0};
    options.peers = peers;
    options.log_warning = [this](std::string_view message) {
      const std::lock_guard lock(mutex_);
      warnings_.emplace_back(message);
    };
    link = OpenLink(std::move(options)).value();
    EXPECT_TRUE(link->Attach(epoll_descriptor_, kFirstToken));
  }
  ~TestHost() {
    link.reset();
    close(epoll_descriptor_);
  }

  void AddPeer(const TestHost& peer) {
    peers.addresses[peer.id_] = peer.link->GetBoundAddress();
    link->SetPeers(peers);
  }

  // The plaintext is `sequence`, then its low byte repeated.
  void Commit(const DatagramHeader& header, uint32_t sequence, size_t size = kFullPlaintextBytes) {
    const MutableBytes plaintext = link->ReserveDatagram();
    std::memset(plaintext.data(), static_cast<uint8_t>(sequence), size);
    std::memcpy(plaintext.data(), &sequence, sizeof sequence);
    link->CommitDatagram(header, size);
  }

  void SendSequence(HostId peer, uint32_t count, size_t size = kFullPlaintextBytes) {
    for (uint32_t sequence = 0; sequence < count; ++sequence) Commit({peer}, sequence, size);
    link->Flush(Clock::now());
  }

  // One iteration of the event loop, with the clock advanced by `clock_offset`.
  void Poll(int timeout_ms = 1) {
    std::array<epoll_event, Link::kTokenCount> events{};
    const int event_count = epoll_wait(epoll_descriptor_, events.data(), events.size(), timeout_ms);
    link->Receive(Clock::now() + clock_offset, receive_end_time,
                  std::span(events).first(std::max(event_count, 0)),
                  [&](const ReceivedDatagram& datagram) {
                    uint32_t sequence = 0;
                    std::memcpy(&sequence, datagram.plaintext.data(), sizeof sequence);
                    EXPECT_EQ(datagram.plaintext.back(), static_cast<std::byte>(sequence));
                    sequences.push_back(sequence);
                    if (on_datagram) on_datagram(datagram);
                  });
    link->Flush(Clock::now() + clock_offset);
  }

  [[nodiscard]] bool PollUntil(const std::function<bool()>& condition) {
    const Time deadline = Clock::now() + std::chrono::seconds(30);
    while (!condition() && Clock::now() < deadline) Poll();
    return condition();
  }

  // Waits for `count` datagrams, then returns and forgets all that arrived.
  std::vector<uint32_t> TakeSequences(size_t count) {
    EXPECT_TRUE(PollUntil([&] { return sequences.size() >= count; }));
    return std::exchange(sequences, {});
  }

  std::vector<std::string> GetWarnings(std::string_view substring) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> matches = warnings_;
    std::erase_if(matches, [&](const auto& text) { return text.find(substring) == text.npos; });
    return matches;
  }

  // Hosts 0 to 3 are members, initially without addresses.
  LinkPeers peers{.addresses = {4, SocketAddress{}}, .keyring = {.keys = {{.secret = {7}}}}};
  std::unique_ptr<Link> link;
  std::vector<uint32_t> sequences;
  std::function<void(const ReceivedDatagram&)> on_datagram;
  Time receive_end_time = kNever;
  Duration clock_offset{};

 private:
  HostId id_;
  int epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
  std::mutex mutex_;
  std::vector<std::string> warnings_;
};

}  // namespace coflow

// Counts the allocations of a lead's core; see journal/lead-data-path.md.
#include <gtest/gtest.h>

#include "allocations/allocation_counter.h"
#include "core/node.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

// Host 0 leads a gather whose shards are all on host 1. The parameter is the size of the replies.
class LeadAllocationTest : public testing::TestWithParam<size_t>, public Environment {
 protected:
  static constexpr uint16_t kShardCount = 400;
  static constexpr BootId kBootId = 1;

  static NodeOptions MakeOptions() {
    return {.boot_id = kBootId,
            .membership = std::make_shared<Membership>(Membership{.link_mbps = {1e4, 1e4}}),
            .get_verified_boot_id = [](HostId /*host*/) { return kBootId; },
            .get_verified_directory_id = [](HostId /*host*/) { return DirectoryId{}; },
            .get_handshake_time = [](HostId /*host*/) { return kStartTime; },
            .port_buffer_bytes = 64 << 20,
            .socket_buffer_bytes = 64 << 20};
  }

  // The datagrams of every reply, each of which is granted whole.
  static std::vector<std::vector<std::byte>> EncodeReplies(Bytes reply) {
    constexpr CoflowKey kKey = kBootId + 1;
    constexpr size_t kDatagramPayloadBytes = 1300;
    std::vector<std::vector<std::byte>> datagrams;
    for (uint16_t index = 0; index < kShardCount; ++index) {
      for (size_t offset = 0; offset < reply.size(); offset += kDatagramPayloadBytes) {
        const Bytes bytes =
            reply.subspan(offset, std::min(kDatagramPayloadBytes, reply.size() - offset));
        if (offset > 0) {
          EncodeFrame(datagrams.emplace_back(),
                      DataFrame{.key = kKey, .flow_id = index, .offset = offset, .payload = bytes});
        } else {
          EncodeFrame(datagrams.emplace_back(), ReplyFrame{.key = kKey,
                                                           .shard_index = index,
                                                           .size = reply.size(),
                                                           .checksum = ComputeChecksum(reply),
                                                           .payload = bytes});
        }
      }
    }
    return datagrams;
  }

  MutableBytes ReserveDatagram() override { return output_; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply reply) override {
    const auto& progress = std::get<GatherProgress>(reply);
    if (progress.update) status = progress.update->status;
  }

  static constexpr Time kStartTime{std::chrono::hours(1)};
  Status status = Status::kPending;

 private:
  std::array<std::byte, 1500> output_{};
};

TEST_P(LeadAllocationTest, RepliesThatAreGrantedWholeShareTheirAllocations) {
  const std::unique_ptr<Policy> policy = CreateDeadlinePolicy();
  Node node(MakeOptions(), *this, nullptr, *policy, kStartTime);
  const std::vector reply(GetParam(), std::byte{7});
  const auto datagrams = EncodeReplies(reply);
  GatherRequest request{.service = "test",
                        .deadline = kStartTime + std::chrono::seconds(1),
                        .timeout = std::chrono::seconds(1),
                        .shards = std::vector(kShardCount, ReplicaList{1}),
                        .requests = {MemoryPayload::Allocate(0)}};
  node.HandleRequest(kStartTime, {1, 1}, 0, std::move(request));
  node.Poll(kStartTime);

  is_uncounted_thread = false;
  const uint64_t initial_count = allocation_count;
  const Time time = kStartTime + std::chrono::microseconds(200);
  for (uint64_t index = 0; index < datagrams.size(); ++index) {
    node.HandleDatagram(time, {1, kBootId, index + 1}, datagrams[index]);
    if (index % (datagrams.size() / 8) == 0) node.Poll(time);
  }
  node.Poll(time);
  const uint64_t count = allocation_count - initial_count;

  EXPECT_EQ(status, Status::kComplete);
  // The arena needs a block for each 120 KiB, and each Poll a list of its results.
  EXPECT_LT(count, kShardCount / 8 + kShardCount * reply.size() / 100'000);
}

INSTANTIATE_TEST_SUITE_P(OneAndSeveralDatagrams, LeadAllocationTest,
                         testing::Values(1000, 5000, 20'000));

}  // namespace
}  // namespace coflow

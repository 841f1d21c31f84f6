#include "client/request_header.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "client/buffer.h"

namespace coflow {
namespace {

GatherOptions MakeOptionsWithIds(const std::vector<uint64_t>& shard_ids) {
  return {.request = "query",
          .shards = std::vector<std::vector<HostId>>(shard_ids.size(), {0}),
          .shard_ids = shard_ids};
}

void ExpectEachShardGetsItsId(const GatherOptions& options) {
  const std::vector<PayloadRef> requests = EncodeRequests(options, {}).value();
  for (uint32_t index = 0; index < options.shards.size(); ++index) {
    PayloadRef payload = requests.at(requests.size() == 1 ? 0 : index);
    EXPECT_EQ(ExtractRequestHeader(payload, index).value().shard_id, options.shard_ids[index]);
    EXPECT_EQ(BufferConverter::MakeBuffer(payload).GetText(), "query");
  }
}

TEST(RequestHeaderTest, ARequestWithoutAHeaderIsNotCopied) {
  const GatherOptions options{.request = "query", .shards = {{0}}};
  PayloadRef payload = EncodeRequests(options, {}).value().at(0);
  EXPECT_EQ(ExtractRequestHeader(payload, 0).value().shard_id, std::nullopt);
  EXPECT_EQ(payload->GetResidentBytes().data(), options.request.GetBytes().data());
}

TEST(RequestHeaderTest, ARequestThatLooksLikeAHeaderArrivesUnchanged) {
  const PayloadRef lookalike = EncodeRequests(MakeOptionsWithIds({7}), {}).value().at(0);
  const GatherOptions options{.request = BufferConverter::MakeBuffer(lookalike), .shards = {{0}}};
  PayloadRef payload = EncodeRequests(options, {}).value().at(0);
  EXPECT_EQ(ExtractRequestHeader(payload, 0).value().shard_id, std::nullopt);
  EXPECT_EQ(BufferConverter::MakeBuffer(payload).GetText(), options.request.GetText());
}

TEST(RequestHeaderTest, EachShardGetsItsIdFromSharedAndSeparateRequests) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> shard_ids{0, 0, UINT64_MAX, 0, uint64_t{1} << 63, 5, 6, 7, 7};
  std::generate_n(std::back_inserter(shard_ids), 100, random);
  GatherOptions options = MakeOptionsWithIds(shard_ids);
  ExpectEachShardGetsItsId(options);
  options.shard_requests.assign(shard_ids.size(), std::exchange(options.request, {}));
  ExpectEachShardGetsItsId(options);
}

TEST(RequestHeaderTest, TheIdOfTheParentIsMarkedAsInherited) {
  GatherOptions options = MakeOptionsWithIds({7, 7});
  for (const bool is_inherited : {false, true}) {
    if (is_inherited) options.shard_ids.clear();
    PayloadRef payload = EncodeRequests(options, {.shard_id = 7}).value().at(0);
    const RequestHeader header = ExtractRequestHeader(payload, 1).value();
    EXPECT_EQ(header.shard_id, 7);
    EXPECT_EQ(header.is_id_inherited, is_inherited);
  }
}

TEST(RequestHeaderTest, ConsecutiveIdsTakeAFewBytes) {
  std::vector<uint64_t> shard_ids(1000);
  std::iota(shard_ids.begin(), shard_ids.end(), 5000);
  const GatherOptions options = MakeOptionsWithIds(shard_ids);
  ExpectEachShardGetsItsId(options);
  EXPECT_LT(EncodeRequests(options, {}).value().at(0)->GetSize(), 32);
}

TEST(RequestHeaderTest, EveryTruncatedHeaderIsRefused) {
  const GatherOptions options{.shards = {{0}}, .metadata = {{"key", "value"}}, .shard_ids = {300}};
  const PayloadRef whole = EncodeRequests(options, {}).value().at(0);
  for (size_t size = kRequestHeaderMagic.size(); size < whole->GetSize(); ++size) {
    PayloadRef payload = MemoryPayload::Copy(whole->GetResidentBytes().first(size));
    EXPECT_FALSE(ExtractRequestHeader(payload, 0)) << size;
  }
}

}  // namespace
}  // namespace coflow

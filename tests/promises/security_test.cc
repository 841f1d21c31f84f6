#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using SecurityTest = ScenarioTest;

uint64_t HashWithXxh3(const CoflowSpec& spec) {
  const std::array<uint64_t, 10> fields{
      spec.id,           spec.lead,
      spec.lead_boot_id, spec.rank,
      spec.owner_uid,    static_cast<uint64_t>(spec.timeout.count()),
      spec.weight,       spec.flow_count,
      spec.max_fan_in,   uint64_t{spec.finish_late}};
  return ComputeChecksum(std::as_bytes(std::span(fields)));
}

// A valid spec of `uid` with the same XXH3 hash as `spec`. XXH3 sums one product for each pair of
// fields; a factor of 1 lets `rank` cancel the change in the other pairs.
CoflowSpec MakeCollidingSpec(const CoflowSpec& spec, uint32_t uid) {
  const auto mix = [](uint64_t first, uint64_t second, size_t secret_offset) {
    const std::array pair{first, second};
    return XXH3_mix16B(reinterpret_cast<const xxh_u8*>(pair.data()), XXH3_kSecret + secret_offset,
                       0);
  };
  const auto sum_others = [&](const CoflowSpec& value) {
    return mix(value.id, value.lead, 0) + mix(value.owner_uid, value.timeout.count(), 64) +
           mix(value.owner_uid, value.timeout.count(), 80);
  };
  const uint64_t total = sum_others(spec) + mix(spec.lead_boot_id, spec.rank, 32);
  CoflowSpec other = spec;
  other.owner_uid = uid;
  other.lead_boot_id = XXH_readLE64(XXH3_kSecret + 32) ^ 1;
  do {
    ++other.id;
    other.rank = (total - sum_others(other)) ^ XXH_readLE64(XXH3_kSecret + 40);
  } while (!ValidateSpec(other));
  return other;
}

TEST_F(SecurityTest, SpecWithACollidingChecksumNamesAnotherCoflow) {
  Coflow coflow = Create(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  const CoflowSpec other = MakeCollidingSpec(coflow.spec, kSimulatedUid + 1);
  ASSERT_EQ(HashWithXxh3(other), HashWithXxh3(coflow.spec));
  GetHost(2).SetUid(other.owner_uid);
  GetHost(2).Submit(CancelRequest{other});
  cluster->RunFor(10ms);
  Send(coflow, coflow.flows[0], 100);
  ExpectOnTime(coflow);

  GetHost(0).SetUid(other.owner_uid);
  const Log read = GetHost(0).Submit(ReadRequest{other});
  const auto* data = Finish(read).GetLast<FlowData>();
  EXPECT_TRUE(data == nullptr || data->flows.empty());
}

TEST_F(SecurityTest, EveryRequestOfAnotherUserIsDenied) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 1)}, 100);
  const CoflowSpec& spec = coflow.spec;
  for (const HostId host : {0, 1}) {
    GetHost(host).SetUid(kSimulatedUid + 1);
    for (const ClientRequest& request : std::vector<ClientRequest>{
             OpenRequest{spec, coflow.flows}, MakeSendRequest(spec, 0, {.size = 7}),
             WatchRequest{spec}, ReadRequest{spec}, ReleaseRequest{spec}, CancelRequest{spec},
             StatusRequest{spec}}) {
      EXPECT_EQ(GetError(GetHost(host).Submit(request)), ErrorCode::kPermissionDenied);
    }
    GetHost(host).SetUid(kSimulatedUid);
  }
  ExpectOnTime(coflow);
  EXPECT_THAT(ReadVerified(coflow, 0, 100), ElementsAre(0));
}

TEST_F(SecurityTest, ReplayOfEveryDatagramChangesNothing) {
  std::vector<SimulatedDatagram> recorded;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    recorded.push_back(datagram);
    return true;
  });
  const Coflow kept = Launch(0, {.timeout = 5s, .flows = MakeFanIn(1, 1, 3)}, 9000);
  const Coflow released = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 3)}, 900);
  ExpectOnTime(kept);
  ExpectOnTime(released);
  Finish(GetHost(1).Submit(ReleaseRequest{released.spec}));
  cluster->RunFor(2s);
  cluster->GetFabric().SetFilter(nullptr);
  const auto replay = [&] {
    for (const SimulatedDatagram& datagram : recorded) {
      cluster->GetFabric().Inject(cluster->GetTime(), datagram);
      cluster->RunFor(1ms);
    }
    EXPECT_THAT(ReadVerified(kept, 1, 9000), ElementsAre(0, 1, 2));
    EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{released.spec})), ErrorCode::kNotFound);
    for (const Coflow* coflow : {&kept, &released}) {
      EXPECT_THAT(GetStatuses(GetHost(4).Submit(WatchRequest{coflow->spec})),
                  ElementsAre(Status::kComplete));
    }
  };
  replay();
  for (const HostId host : {0, 1, 2}) {
    Restart(host);
    cluster->RunFor(1s);
    const uint64_t restart_count = GetHost(3).GetMetrics().peer_restarts;
    replay();
    EXPECT_EQ(GetHost(3).GetMetrics().peer_restarts, restart_count);
  }
  ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 3)}, 9000));
}

}  // namespace
}  // namespace coflow

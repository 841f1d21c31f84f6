// One user cannot fill the tables of a lead or a sender.
#include "core/scenario.h"

namespace coflow {
namespace {

class UserShareTest : public ScenarioTest {
 protected:
  static constexpr uint32_t kHeavyUid = 1;
  static constexpr uint32_t kLightUid = 2;

  // `submit` adds an entry to a table of host 0 for the current user. The entry ends by itself.
  void ExpectShare(const std::function<Log()>& submit, Duration interval = 1ms) {
    const auto is_refused = [&](uint32_t uid) {
      for (const HostId host : {0, 1}) GetHost(host).SetUid(uid);
      const Log log = submit();
      cluster->RunFor(interval);
      const auto* error = log->GetLast<Error>();
      return error != nullptr && error->code == ErrorCode::kResourceExhausted;
    };
    cluster->RunFor(1s);
    for (int round = 0; round < 2; ++round) {
      int accepted_count = 0;
      while (accepted_count < 400 && !is_refused(kHeavyUid)) ++accepted_count;
      EXPECT_GE(accepted_count, 6);
      EXPECT_LT(accepted_count, 400);
      EXPECT_FALSE(is_refused(kLightUid));
      cluster->RunFor(10min);
    }
  }
  Log StartGather() {
    return GetHost(0).Submit(GatherRequest{.service = "search",
                                           .deadline = GetHost(0).GetLocalTime() + 1s,
                                           .timeout = 1s,
                                           .shards = {{2}},
                                           .requests = {MemoryPayload::Copy({})}});
  }
  Log StartSend() {
    Coflow coflow = Create(1, {.timeout = 1s, .flows = MakeFanIn(2, 0, 1)});
    return Send(coflow, coflow.flows[0], 100);
  }
};

TEST_F(UserShareTest, RefusalOfOneUserFailsNoEarlySendOfAnother) {
  Start({.host_count = 8, .node = {.max_coflow_count = 8}});
  cluster->RunFor(1s);
  for (const HostId host : {0, 1}) GetHost(host).SetUid(kLightUid);
  CoflowOptions options{.timeout = 10s, .flows = MakeFanIn(2, 1, 1)};
  options.finish_late = true;
  Coflow coflow = Create(0, options);

  GetHost(0).SetUid(kHeavyUid);
  std::optional<ErrorCode> error;
  for (int count = 0; count < 400 && !error; ++count) {
    const Coflow other = Create(0, {.timeout = 1s});
    error = GetError(GetHost(0).Submit(OpenRequest{other.spec, other.flows}));
  }
  ASSERT_EQ(error, ErrorCode::kResourceExhausted);

  GetHost(0).SetUid(kLightUid);
  const Log send = Send(coflow, coflow.flows[0], 100);
  cluster->RunFor(500ms);
  Open(coflow);
  EXPECT_EQ(GetError(send), std::nullopt);
}

TEST_F(UserShareTest, CoflowsOfALead) {
  Start({.host_count = 8, .node = {.max_coflow_count = 8}});
  HostId receiver = 0;
  ExpectShare([&] {
    Coflow coflow = Create(0, {.timeout = 1s, .flows = MakeFanIn(1 + receiver++ % 7, 0, 1)});
    Open(coflow);
    return coflow.watch;
  });
}

TEST_F(UserShareTest, GathersAndShardsOfALead) {
  for (const NodeOptions& options :
       {NodeOptions{.max_coflow_count = 8}, NodeOptions{.max_flow_count = 8}}) {
    Start({.host_count = 8, .node = options});
    GetHost(2).Pause();
    ExpectShare([&] { return StartGather(); });
  }
}

TEST_F(UserShareTest, CoflowsAndFlowsOfASender) {
  for (const NodeOptions& options :
       {NodeOptions{.max_coflow_count = 8}, NodeOptions{.max_flow_count = 8}}) {
    Start({.host_count = 8, .node = options});
    GetHost(2).Pause();
    ExpectShare([&] { return StartSend(); });
  }
}

TEST_F(UserShareTest, SourcesInASendersMemory) {
  Start({.host_count = 8, .node = {.memory_quota_bytes = 1 << 20}});
  GetHost(2).Pause();
  // The short interval leaves no time to move sources to the disk, which would also make room.
  ExpectShare(
      [&] {
        Coflow coflow =
            Create(1, {.timeout = 1s, .flows = MakeFanIn(2, 0, 1), .recomputable = true});
        return Send(coflow, coflow.flows[0], 500'000);
      },
      /*interval=*/10us);
}

TEST_F(UserShareTest, SecondCopiesOfASender) {
  for (const NodeOptions& options :
       {NodeOptions{.storage_quota_bytes = 80'000}, NodeOptions{.max_flow_count = 8}}) {
    Start({.host_count = 8, .node = options});
    std::vector<Coflow> coflows;
    const auto store_flow = [&](uint32_t uid) {
      const HostId receiver = 1 + coflows.size() % 7;
      for (const HostId host : {HostId{0}, receiver}) GetHost(host).SetUid(uid);
      coflows.push_back(
          Launch(receiver, {.timeout = 1s, .flows = MakeFanIn(receiver, 0, 1)}, 1000));
      return GetError(coflows.back().sends[0]);
    };
    cluster->RunFor(1s);
    for (int count = 0; count < 60; ++count) ASSERT_EQ(store_flow(kHeavyUid), std::nullopt);
    EXPECT_EQ(store_flow(kHeavyUid), ErrorCode::kResourceExhausted);
    GetHost(0).SetUid(kHeavyUid);
    EXPECT_EQ(GetError(Send(coflows[1], coflows[1].flows[0], 1000)), std::nullopt);
    EXPECT_EQ(store_flow(kLightUid), std::nullopt);
    ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflows[0].spec})), std::nullopt);
    cluster->RunFor(5s);
    EXPECT_EQ(store_flow(kHeavyUid), std::nullopt);
  }
}

TEST_F(UserShareTest, OpensThatWaitForWitnesses) {
  Start({.host_count = 3, .node = {.max_coflow_count = 8}});
  cluster->RunFor(1s);
  for (const HostId host : {1, 2}) GetHost(host).Pause();
  const auto open = [&](const Coflow& coflow) {
    GetHost(0).SetUid(coflow.spec.owner_uid);
    Log log = GetHost(0).Submit(OpenRequest{coflow.spec, coflow.flows});
    cluster->RunFor(1ms);
    return log;
  };
  const CoflowOptions options{.timeout = 100s, .flows = MakeFanIn(1, 2, 1)};
  GetHost(0).SetUid(kLightUid);
  const Coflow light = Create(0, options);
  GetHost(0).SetUid(kHeavyUid);
  const Coflow heavy = Create(0, options);
  for (int count = 0; count < 400; ++count) open(heavy);
  EXPECT_EQ(GetError(open(heavy)), ErrorCode::kResourceExhausted);
  const Log light_open = open(light);
  for (const HostId host : {1, 2}) GetHost(host).Resume();
  EXPECT_EQ(GetError(light_open), std::nullopt);
  EXPECT_EQ(GetError(open(heavy)), std::nullopt);
}

}  // namespace
}  // namespace coflow

// Random orders of removals, undos, restarts and calls around one coflow of three flows.
#include <fmt/format.h>

#include <random>

#include "core/scenario.h"

namespace coflow {
namespace {

class UndoneRemovalTest : public ScenarioTest {
 protected:
  static constexpr HostId kReceiver = 0;
  static constexpr HostId kLead = 2;
  static constexpr uint64_t kFlowSize = 100;

  void SetUp() override {}

  template <typename T>
  T Draw(std::initializer_list<T> values) {
    return *(values.begin() + random_() % values.size());
  }
  void RemoveHost(HostId host) {
    if (removed_host_) return;
    removed_host_ = host;
    if (Draw({false, true})) cluster->GetFabric().Partition({host});
    for (HostId other = 0; other < cluster->GetOptions().host_count; ++other) {
      if (other != host) cluster->OmitMembersAt(other, {host}, /*is_declared=*/true);
    }
    AddTrace(fmt::format("remove {}", host));
  }
  void UndoRemoval() {
    removed_host_.reset();
    cluster->SetMembers({}, /*is_member=*/true);
    cluster->GetFabric().HealPartitions();
    AddTrace("undo");
  }
  void StartReceiver() {
    if (GetHost(kReceiver).IsRunning()) return;
    ASSERT_TRUE(GetHost(kReceiver).Start());
    AddTrace("start");
  }
  void RunStep() {
    const FlowId id = random_() % coflow_.flows.size();
    const bool is_running = GetHost(kReceiver).IsRunning();
    switch (random_() % 13) {
      case 0:
      case 1:
        return RemoveHost(Draw({kLead, kLead, kReceiver, coflow_.flows[id].sender}));
      case 2:
        return UndoRemoval();
      case 3:
        if (is_running) GetHost(kReceiver).LosePower();
        return AddTrace("power loss");
      case 4:
      case 5:
        return StartReceiver();
      case 6:
        if (!is_running || random_() % 2 == 0) return;
        if (id == 0 && random_() % 2 == 0) {
          const Log log = GetHost(kReceiver).Submit(ReleaseRequest{coflow_.spec});
          for (const ExpectedFlow& flow : coflow_.flows) releases_.emplace_back(flow.id, log);
          return AddTrace("release");
        }
        releases_.emplace_back(id, GetHost(kReceiver).Submit(ReleaseRequest{coflow_.spec, {id}}));
        return AddTrace(fmt::format("release {}", id));
      case 7:
        // A lead may forget its running coflows once its witnesses have erased them.
        if (!CanResume(coflow_.spec) || CanEraseFacts()) return;
        GetHost(kLead).LosePower();
        ASSERT_TRUE(GetHost(kLead).Start());
        return AddTrace("lead restart");
      case 8:
        // A second fault could exceed the fault model.
        if (CanEraseFacts() || std::exchange(has_lost_disk_, true)) return;
        if (is_running) GetHost(kReceiver).Kill();
        GetHost(kReceiver).GetFileSystem().Wipe();
        return AddTrace("disk loss");
      case 9:
        if (!is_running) return;
        GetHost(kReceiver).Submit(ReadRequest{coflow_.spec, {}, /*allow_unknown_status=*/true});
        return AddTrace("read");
      default:
        Send(coflow_, coflow_.flows[id], kFlowSize);
        return AddTrace(fmt::format("send {}", id));
    }
  }
  void RunSeed(uint64_t seed) {
    random_.seed(seed);
    removed_host_.reset();
    releases_.clear();
    has_lost_disk_ = false;
    const bool finish_late = Draw({false, true});
    const Duration timeout = finish_late ? Draw<Duration>({500ms, 3s}) : 1h;
    Start(
        {.host_count = 8, .node = {.copy_retention = finish_late ? 1h : Draw<Duration>({5s, 1h})}});
    trace_ = fmt::format("seed {}, timeout {} ms, copy_retention {} s:", seed, timeout / 1ms,
                         cluster->GetOptions().node.copy_retention / 1s);
    coflow_ = Create(
        kLead,
        {.timeout = timeout, .finish_late = finish_late, .flows = MakeFanIn(kReceiver, 4, 3)});
    Open(coflow_);
    cluster->RunFor(100ms);
    for (int count = 0; count < 20; ++count) {
      RunStep();
      cluster->RunFor(Draw<Duration>({1ms, 300ms, 2s, 6s, 20s}));
    }
    UndoRemoval();
    StartReceiver();
    cluster->RunFor(30s);
    CheckResult();
  }
  void CheckResult() {
    SCOPED_TRACE(trace_);
    const auto is_successful = [](const Log& log) {
      return log->is_finished && log->GetLast<Error>() == nullptr && !log->replies.empty();
    };
    for (const ExpectedFlow& flow : coflow_.flows) Send(coflow_, flow, kFlowSize);
    cluster->RunFor(30s);
    for (const Log& send : coflow_.sends) ASSERT_TRUE(send->is_finished);
    const std::vector<FlowId> ids = ReadVerified(coflow_, kReceiver, kFlowSize);
    for (const auto& [id, log] : releases_) {
      if (is_successful(log)) {
        EXPECT_THAT(ids, testing::Not(testing::Contains(id)));
      }
    }
    if (releases_.empty()) {
      EXPECT_THAT(ids, testing::ElementsAre(0, 1, 2)) << DescribeSends();
    }
    ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow_.spec})), std::nullopt);
    cluster->RunFor(30s);
    const NodeMetrics metrics = cluster->SumMetrics();
    EXPECT_EQ(metrics.stored_bytes + metrics.unrepaired_flows + metrics.receiving_coflows, 0U);
  }

 private:
  [[nodiscard]] bool CanEraseFacts() const {
    return cluster->GetOptions().node.copy_retention < 1h;
  }
  [[nodiscard]] std::string DescribeSends() const {
    std::string text;
    for (const Log& send : coflow_.sends) {
      if (const auto* error = send->GetLast<Error>()) text += error->message + "\n";
    }
    return text;
  }
  void AddTrace(const std::string& event) {
    trace_ += fmt::format(" {} ms {};", cluster->GetTime().time_since_epoch() / 1ms, event);
  }

  std::mt19937_64 random_;
  Coflow coflow_;
  std::optional<HostId> removed_host_;
  std::vector<std::pair<FlowId, Log>> releases_;
  bool has_lost_disk_ = false;
  std::string trace_;
};

TEST_F(UndoneRemovalTest, CoflowGoesOnAndDeliversNoReleasedFlow) {
  for (uint64_t seed = 1; seed <= 60; ++seed) RunSeed(seed);
}

}  // namespace
}  // namespace coflow

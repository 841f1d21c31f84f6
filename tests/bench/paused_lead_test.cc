// Real daemons. They share one clock, so a watcher's deadline can be compared with the lead's.
#include <gtest/gtest.h>

#include <thread>

#include "cluster/local_cluster.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Some pauses begin while the lead receives a batch, to which the later Reports are then added.
TEST(PausedLeadTest, AWatcherOnAnotherHostNeverGetsALaterDeadline) {
  constexpr int kRoundCount = 100;
  constexpr int kWatchesPerRound = 300;
  const auto cluster = LocalCluster::Start({.host_count = 2, .shape_links = false}).value();
  const auto lead = Client::Connect(cluster->GetSocketPath(0)).value();
  auto watcher = Client::Connect(cluster->GetSocketPath(1)).value();
  std::atomic<int> deadline_count = 0;
  Duration max_excess{};
  CoflowId id = 0;
  const auto start_watch = [&] {
    const CoflowSpec spec = lead->CreateSpec({.id = ++id, .timeout = 1s, .flows = {{0}}}).value();
    watcher->Watch(spec, [&, spec](const Result<StatusUpdate>& update) {
      if (!update || !update->deadline) return;
      max_excess = std::max(max_excess, *update->deadline - Time(Duration(spec.rank)));
      ++deadline_count;
    });
  };
  const Fault pause{.kind = FaultKind::kPause, .hosts = {0}};
  for (int round = 0; round < kRoundCount || deadline_count == 0; ++round) {
    for (int index = 0; index < kWatchesPerRound; ++index) start_watch();
    std::this_thread::sleep_for(round * 5us);
    ASSERT_TRUE(cluster->BeginFault(pause));
    std::this_thread::sleep_for(5ms);
    start_watch();
    std::this_thread::sleep_for(2ms);
    ASSERT_TRUE(cluster->HealFault(pause));
    std::this_thread::sleep_for(2ms);
  }
  watcher.reset();
  EXPECT_EQ(max_excess.count(), 0);
}

}  // namespace
}  // namespace coflow

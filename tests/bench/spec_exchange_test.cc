// Two exchanges on loopback addresses. Machine 0 has the lead, and machine 1 the sender.
#include "bench/spec_exchange.h"

#include <gtest/gtest.h>

#include <future>

#include "base/spec.h"
#include "cluster/cluster_files.h"

namespace coflow {
namespace {

class SpecExchangeTest : public testing::Test {
 protected:
  SpecExchangeTest() {
    const std::vector<TraceFlow> flows{{.bytes = 100, .sender = 1, .receiver = 0}};
    for (int index = 0; index < 2; ++index) trace_.AddCoflow({}, kTimeout, 1, flows);
    trace_.Normalize();
  }
  ~SpecExchangeTest() override { std::filesystem::remove_all(directory_); }

  std::unique_ptr<SpecExchange> OpenExchange(uint32_t machine, const std::string& journal_name) {
    const uint32_t subnet = 127U << 24 | 252U << 16 | getpid() % 256 << 8;
    auto exchange =
        SpecExchange::Open(trace_, {.machines = {{subnet + 1, 7699}, {subnet + 2, 7699}},
                                    .host_machines = {0, 1},
                                    .machine = machine,
                                    .journal_path = directory_ / journal_name})
            .value();
    exchange->SynchronizeClock(Clock::now() + std::chrono::milliseconds(100), false);
    return exchange;
  }

  static CoflowSpec CreateSpec(CoflowIndex coflow) {
    return BuildSpec({.id = coflow, .timeout = kTimeout, .flows = {{0, 0, 1}}}, {0, 1, 0},
                     Clock::now())
        .value();
  }

  // Returns the id of the next spec that `exchange` delivers.
  static std::optional<CoflowId> ReceiveSpecId(SpecExchange& exchange) {
    std::promise<CoflowId> promise;
    exchange.SetSpecHandler([&, is_first = true](const CoflowSpec& spec, Time) mutable {
      if (std::exchange(is_first, false)) promise.set_value(spec.id);
    });
    auto future = promise.get_future();
    const bool is_ready = future.wait_for(kTimeout) == std::future_status::ready;
    exchange.SetSpecHandler(nullptr);
    return is_ready ? std::optional(future.get()) : std::nullopt;
  }

  static constexpr Duration kTimeout = std::chrono::seconds(60);
  const std::filesystem::path directory_ =
      CreateTemporaryDirectory(std::filesystem::temp_directory_path()).value();
  Trace trace_{.host_count = 2};
};

TEST_F(SpecExchangeTest, ALateMachineRequestsTheSpecThatItLost) {
  const auto lead = OpenExchange(0, "lead");
  lead->Publish(CreateSpec(1));
  EXPECT_EQ(ReceiveSpecId(*OpenExchange(1, "sender")), 1);
}

TEST_F(SpecExchangeTest, AReplacementGetsNoSpecThatItsPredecessorAcknowledged) {
  const auto lead = OpenExchange(0, "lead");
  lead->Publish(CreateSpec(0));
  ASSERT_EQ(ReceiveSpecId(*OpenExchange(1, "predecessor")), 0);
  lead->Publish(CreateSpec(1));
  EXPECT_EQ(ReceiveSpecId(*OpenExchange(1, "replacement")), 1);
  const auto earlier_specs = OpenExchange(1, "replacement")->GetEarlierSpecs();
  ASSERT_EQ(earlier_specs.size(), 1);
  EXPECT_EQ(earlier_specs[0].id, 1);
}

}  // namespace
}  // namespace coflow

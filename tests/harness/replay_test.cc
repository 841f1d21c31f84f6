#include "harness/replay.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/spec.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

class ReplayTest : public testing::Test, public ReplayClient {
 protected:
  ReplayTest() {
    trace_.AddCoflow(milliseconds(10), milliseconds(100), 1,
                     std::vector<TraceFlow>{{9, 0, 1, 0}, {9, 20'000, 2, 0}});
    trace_.Normalize();
  }

  Time GetTime() override { return now_; }
  Result<CoflowSpec> CreateSpec(HostId host, const CoflowOptions& options) override {
    return spec_ = BuildSpec(options, {host, 1, 0}, now_).value();
  }
  void Open(const ReplayRequest& request, const CoflowSpec&, std::vector<ExpectedFlow>) override {
    AddCall("open", request);
  }
  void Watch(const ReplayRequest& request, const CoflowSpec&) override {
    AddCall("watch", request);
  }
  void Send(const ReplayRequest& request, const CoflowSpec&, FlowId, HostId, FlowContent) override {
    AddCall("send", request);
  }
  void Release(const ReplayRequest& request, const CoflowSpec&) override {
    AddCall("release", request);
  }
  void Read(const ReplayRequest& request, const CoflowSpec&) override { AddCall("read", request); }

  void AddCall(std::string_view name, const ReplayRequest& request) {
    request_ids_[calls_.emplace_back(fmt::format("{} {}", name, request.host))] = request.id;
  }
  std::vector<std::string> PollAt(Replay& replay, int time_ms) {
    now_ = Time(milliseconds(time_ms));
    replay.Poll();
    return std::exchange(calls_, {});
  }

  Trace trace_{.host_count = 3};
  EventBuffer history_;
  Time now_;
  CoflowSpec spec_;
  std::vector<std::string> calls_;
  std::map<std::string, uint64_t> request_ids_;
};

TEST_F(ReplayTest, ChargesLagToTheTimeoutAndSendsNoFlowEarly) {
  Replay replay(trace_, {}, *this, history_);
  EXPECT_THAT(PollAt(replay, 9), ElementsAre());
  EXPECT_THAT(PollAt(replay, 15), ElementsAre("open 0", "send 1"));
  EXPECT_EQ(spec_.timeout, milliseconds(95));
  EXPECT_THAT(PollAt(replay, 29), ElementsAre());
  EXPECT_THAT(PollAt(replay, 30), ElementsAre("send 2"));
  replay.HandleUpdate(now_, request_ids_["open 0"], StatusUpdate{.status = Status::kMissed});
  EXPECT_THAT(PollAt(replay, 31), ElementsAre("read 0"));
  replay.HandleRead(now_, request_ids_["read 0"], ReadSummary{.status = Status::kMissed});
  EXPECT_THAT(PollAt(replay, 32), ElementsAre("release 0"));
  for (const char* call : {"release 0", "send 1", "send 2"}) {
    EXPECT_FALSE(replay.IsIdle());
    replay.HandleResult(now_, request_ids_[call], {});
  }
  EXPECT_TRUE(replay.IsIdle());
}

TEST_F(ReplayTest, RestartedClientRepeatsItsRequests) {
  Replay replay(trace_, {}, *this, history_);
  PollAt(replay, 10);
  replay.StopClient(1);
  replay.StopClient(2);
  replay.HandleResult(now_, request_ids_["send 1"], {});
  EXPECT_THAT(PollAt(replay, 40), ElementsAre());
  replay.StartClient(1);
  replay.StartClient(2);
  EXPECT_THAT(PollAt(replay, 41), ElementsAre("send 1", "send 2"));
}

TEST_F(ReplayTest, AQueuedStopIsRecordedAtTheTimeFromWhichRepliesAreIgnored) {
  Replay replay(trace_, {}, *this, history_);
  PollAt(replay, 10);
  const Time stop_time = now_;
  PollAt(replay, 500);
  replay.StopClient(0, stop_time);
  EXPECT_EQ(history_.events.back().kind, EventKind::kClientStop);
  EXPECT_EQ(history_.events.back().time, milliseconds(10));
}

TEST_F(ReplayTest, OpensNoCoflowThatStartsBeforeTheFirstOpenTime) {
  Replay replacement(trace_, {.first_open_time = milliseconds(11)}, *this, history_);
  EXPECT_THAT(PollAt(replacement, 15), ElementsAre());
  EXPECT_TRUE(replacement.IsIdle());
  Replay original(trace_, {.first_open_time = milliseconds(10)}, *this, history_);
  EXPECT_THAT(PollAt(original, 15), ElementsAre("open 0", "send 1"));
}

TEST_F(ReplayTest, LaterProcessSkipsFinishedRequests) {
  Replay first(trace_, {}, *this, history_);
  PollAt(first, 30);
  first.HandleUpdate(now_, request_ids_["open 0"], StatusUpdate{.status = Status::kComplete});
  first.HandleResult(now_, request_ids_["send 1"], {});
  EventBuffer later_history;
  Replay second(trace_, {}, *this, later_history);
  for (const Event& event : history_.events) second.RestoreEvent(event);
  second.HandleSpec(0, spec_, Time(milliseconds(10)));
  EXPECT_THAT(PollAt(second, 500), ElementsAre("send 2", "read 0"));
}

}  // namespace
}  // namespace coflow

// Measures, in the simulator, how long a lost copy takes to be rebuilt while queries fill half of
// the receiver's port. The repair has ended with the last datagram of payload that belongs to no
// job's coflow. To prove that, the other holder then loses its disk, and every byte is read back.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/check.h"
#include "harness/checker.h"
#include "sim/trace_job.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr HostId kHostCount = 32;
constexpr HostId kReceiver = 0;
constexpr HostId kSender = 31;
constexpr double kLinkMbps = 1000;
constexpr double kLeftoverBytesPerSecond = kLinkMbps * 1e6 / 8 / 2;
// For the last datagram's delivery and sync.
constexpr Duration kSyncAllowance = 50ms;

struct RepairCase {
  std::string_view name;
  HostId lost_host = 0;
  bool returns = true;
  size_t coflow_count = 0;
  size_t flow_count = 0;
  uint64_t flow_bytes = 0;
};

// Fan-ins of 25 flows of 4,600 bytes every 2 ms, which with their headers is about 500 Mbps.
Trace MakeQueries(Duration start, Duration end) {
  Trace trace{.host_count = kHostCount};
  std::vector<TraceFlow> flows;
  for (HostId sender = 1; sender <= 25; ++sender) flows.push_back({4600, 0, sender, kReceiver});
  for (Duration time = start; time < end; time += 2ms) trace.AddCoflow(time, 50ms, 1, flows);
  trace.Normalize();
  return trace;
}

class RepairRun final : private EventSink {
 public:
  explicit RepairRun(const RepairCase& repair)
      : repair_(repair),
        repair_start_(kLossTime + (repair.returns ? 0s : RepairLimits{}.host_loss_timeout)),
        queries_(MakeQueries(repair_start_ - kQueryLeadTime, repair_start_ + kObservedTime)),
        cluster_({.host_count = kHostCount,
                  .fabric = {.link_mbps = kLinkMbps},
                  .on_stamp =
                      [this](Time time, HostId host, const Stamp& stamp) {
                        RecordStamp(time.time_since_epoch(), host, stamp);
                      }}),
        query_job_(cluster_, queries_, {}, *this) {
    for (size_t index = 0; index < repair.coflow_count; ++index) StoreCoflow();
    cluster_.RunFor(Time(kLossTime) - cluster_.GetTime());
    LoseDisk(repair.lost_host, repair.returns);
  }

  Duration MeasureRepairTime() {
    cluster_.RunFor(Time(repair_start_ + kObservedTime + 1s) - cluster_.GetTime());
    return last_copy_time_ - repair_start_;
  }
  [[nodiscard]] double GetCompleteQueryShare() const {
    return static_cast<double>(complete_query_count_) /
           static_cast<double>(queries_.coflows.size());
  }

  bool SurvivesSecondLoss(Duration repair_time) {
    cluster_.RunFor(Time(repair_start_ + repair_time + kSyncAllowance) - cluster_.GetTime());
    LoseDisk(repair_.lost_host == kReceiver ? kSender : kReceiver, /*returns=*/true);
    COFLOW_CHECK(cluster_.GetHost(repair_.lost_host).Start());
    return std::ranges::all_of(specs_, [&](const CoflowSpec& spec) {
      const auto log = cluster_.GetHost(kReceiver).Submit(ReadRequest{spec});
      cluster_.RunUntilFinished(*log);
      const auto* data = log->GetLast<FlowData>();
      return data != nullptr && data->flows.size() == repair_.flow_count &&
             std::ranges::all_of(data->flows, [&](const StoredFlow& flow) {
               return MakeContent(spec, flow.id).MatchesPayload(*flow.payload);
             });
    });
  }

 private:
  static constexpr Duration kLossTime = 30s;
  // A host can be declared lost a few seconds before host_loss_timeout has passed.
  static constexpr Duration kQueryLeadTime = 7s;
  static constexpr Duration kObservedTime = 5s;

  [[nodiscard]] FlowContent MakeContent(const CoflowSpec& spec, FlowId flow_id) const {
    return FlowContent::Select(spec.id, 0, flow_id, repair_.flow_bytes);
  }

  void StoreCoflow() {
    CoflowOptions options{.id = queries_.coflows.size() + specs_.size(), .timeout = 10s};
    for (FlowId id = 0; id < repair_.flow_count; ++id) options.flows.push_back({id});
    SimulatedHost& receiver = cluster_.GetHost(kReceiver);
    const CoflowSpec spec = specs_.emplace_back(receiver.CreateSpec(options).value());
    const auto watch = receiver.Submit(OpenRequest{spec, options.flows, /*watch=*/true});
    for (FlowId id = 0; id < repair_.flow_count; ++id) {
      cluster_.GetHost(kSender).Submit(MakeSendRequest(spec, id, MakeContent(spec, id)));
    }
    cluster_.RunUntilFinished(*watch);
  }

  void LoseDisk(HostId id, bool returns) {
    SimulatedHost& host = cluster_.GetHost(id);
    host.Kill();
    host.GetFileSystem().Wipe();
    if (returns) COFLOW_CHECK(host.Start());
  }

  void Record(const Event& event) override {
    if (event.kind == EventKind::kKey) query_keys_.insert(event.detail);
    complete_query_count_ += event.kind == EventKind::kUpdate && event.status == Status::kComplete;
    const bool is_payload =
        event.kind == EventKind::kNormalStamp || event.kind == EventKind::kDemotedStamp;
    if (is_payload && !query_keys_.contains(event.detail)) last_copy_time_ = event.time;
  }

  RepairCase repair_;
  Duration repair_start_;  // When the host returns or is declared lost.
  Trace queries_;
  absl::flat_hash_set<CoflowKey> query_keys_;
  uint64_t complete_query_count_ = 0;
  Duration last_copy_time_{};
  std::vector<CoflowSpec> specs_;
  SimulatedCluster cluster_;
  TraceJob query_job_;
};

bool MeasureCase(const RepairCase& repair) {
  RepairRun run(repair);
  const Duration time = run.MeasureRepairTime();
  const bool survives = RepairRun(repair).SurvivesSecondLoss(time);
  const auto bytes =
      static_cast<double>(repair.coflow_count * repair.flow_count * repair.flow_bytes);
  fmt::print("| {} | {} x {} x {} | {:.2f} | {:.2f} | {:.1f} | {} |\n", repair.name,
             repair.coflow_count, repair.flow_count, repair.flow_bytes, ToSeconds(time),
             2 + bytes / kLeftoverBytesPerSecond, 100 * run.GetCompleteQueryShare(),
             survives ? "yes" : "NO");
  return survives;
}

}  // namespace
}  // namespace coflow

int main() {
  using namespace coflow;
  fmt::print(
      "| Loss | Coflows x flows x bytes | Repair (s) | Limit (s) | Queries complete (%) | Survives "
      "a "
      "second loss |\n|---|---|---|---|---|---|\n");
  bool is_intact = true;
  for (const auto& [coflow_count, flow_count, flow_bytes] :
       {std::array<size_t, 3>{1, 10, 10'000}, {2000, 10, 1000}, {1, 10, 10'000'000}}) {
    for (RepairCase repair : {RepairCase{"Receiver returns empty", kReceiver},
                              {"Sender returns empty", kSender},
                              {"Sender is declared lost", kSender, /*returns=*/false}}) {
      repair.coflow_count = coflow_count;
      repair.flow_count = flow_count;
      repair.flow_bytes = flow_bytes;
      is_intact &= MeasureCase(repair);
    }
  }
  return is_intact ? 0 : 1;
}

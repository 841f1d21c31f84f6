#include "harness/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ostream.h>

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "base/units.h"
#include "harness/random.h"

namespace coflow {

using std::chrono::microseconds;

void Trace::AddCoflow(Duration start, Duration timeout, uint32_t weight,
                      std::span<const TraceFlow> coflow_flows) {
  coflows.push_back({.label = coflows.size(),
                     .start = std::chrono::floor<microseconds>(start),
                     .timeout = std::chrono::floor<microseconds>(timeout),
                     .weight = weight,
                     .flow_count = static_cast<uint32_t>(coflow_flows.size()),
                     .first_flow = flows.size()});
  flows.insert(flows.end(), coflow_flows.begin(), coflow_flows.end());
}

void Trace::Normalize() {
  std::ranges::sort(
      coflows, {}, [](const TraceCoflow& coflow) { return std::pair(coflow.start, coflow.label); });
  absl::flat_hash_set<HostId> receivers;
  for (TraceCoflow& coflow : coflows) {
    const auto members = std::span(flows).subspan(coflow.first_flow, coflow.flow_count);
    std::ranges::sort(members, {}, [](const TraceFlow& flow) {
      return std::tuple(flow.ready_us, flow.sender, flow.receiver, flow.bytes, flow.work_us);
    });
    receivers.clear();
    coflow.total_bytes = 0;
    bool has_one_sender = true;
    for (const TraceFlow& flow : members) {
      coflow.total_bytes += flow.bytes;
      receivers.insert(flow.receiver);
      has_one_sender &= flow.sender == members.front().sender;
    }
    coflow.receiver_count = receivers.size();
    coflow.lead = has_one_sender && receivers.size() > 1
                      ? members.front().sender
                      : members[HashValues(coflow.label, 0) % members.size()].receiver;
  }
}

Result<> Trace::Repeat(Duration duration) {
  std::vector<TraceCoflow> queries;
  std::ranges::copy_if(coflows, std::back_inserter(queries),
                       [](const TraceCoflow& coflow) { return !coflow.IsBulk(); });
  if (queries.empty() || queries.back().start == queries.front().start) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "repeat_s needs coflows with different start_us and a deadline of at most 1 s");
  }
  // The period includes one mean gap, so that the arrival rate is preserved.
  const Duration span = queries.back().start - queries.front().start;
  const Duration period =
      std::chrono::ceil<microseconds>(span + span / static_cast<int64_t>(queries.size() - 1));
  const double expected_count = static_cast<double>(duration / period + 1) * queries.size();
  if (expected_count > kMaxTraceCoflowCount) {
    return MakeError(ErrorCode::kInvalidArgument, "repeat_s gives {:.0f} coflows; the limit is {}",
                     expected_count, kMaxTraceCoflowCount);
  }
  for (Duration shift = period; shift < duration; shift += period) {
    for (TraceCoflow coflow : queries) {
      coflow.start += shift;
      if (coflow.start < duration) coflows.push_back(coflow);
    }
  }
  std::ranges::stable_sort(coflows, {}, &TraceCoflow::start);
  for (size_t index = 0; index < coflows.size(); ++index) coflows[index].label = index;
  return {};
}

Duration Trace::SumWork(CoflowIndex index) const {
  Duration work{};
  for (const TraceFlow& flow : GetFlows(index)) {
    work += microseconds(flow.work_us);
    if (flow.nested_number != 0) work += SumWork(coflows.size() + flow.nested_number - 1);
  }
  return work;
}

uint64_t Trace::CountFlows() const {
  uint64_t count = 0;
  for (const TraceCoflow& coflow : coflows) count += coflow.flow_count;
  return count;
}

Duration Trace::GetLastStart() const { return coflows.empty() ? Duration{} : coflows.back().start; }

Duration Trace::GetLastDeadline() const {
  Duration deadline{};
  for (const TraceCoflow& coflow : coflows) deadline = std::max(deadline, coflow.GetDeadline());
  return deadline;
}

uint64_t Trace::ComputeFingerprint() const {
  static_assert(std::has_unique_object_representations_v<TraceFlow>);
  uint64_t fingerprint = host_count;
  for (CoflowIndex index = 0; index < coflows.size(); ++index) {
    const TraceCoflow& coflow = coflows[index];
    fingerprint = HashValues(fingerprint,
                             HashValues(coflow.start.count(), coflow.timeout.count(),
                                        uint64_t{coflow.user} << 32 | coflow.weight),
                             ComputeChecksum(std::as_bytes(GetFlows(index))));
  }
  return fingerprint;
}

void WriteTrace(const Trace& trace, std::ostream& output) {
  output << "coflow,start_us,deadline_us,weight,sender,receiver,bytes,ready_us,user"
         << (trace.has_work ? ",work_us\n" : "\n");
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    const TraceCoflow& coflow = trace.coflows[index];
    for (const TraceFlow& flow : trace.GetFlows(index)) {
      fmt::print(output, "{},{},{},{},{},{},{},{},{}", coflow.label, coflow.start / microseconds(1),
                 coflow.timeout / microseconds(1), coflow.weight, flow.sender, flow.receiver,
                 flow.bytes, flow.ready_us, coflow.user);
      if (trace.has_work) fmt::print(output, ",{}", flow.work_us);
      output << '\n';
    }
  }
}

uint64_t EstimateWireBytes(uint64_t payload_bytes) {
  constexpr uint64_t kFrameHeaderBytes = 17;
  constexpr uint64_t kDatagramPayload = 1500 - kIpUdpBytes - kEnvelopeBytes - kFrameHeaderBytes;
  const uint64_t datagram_count =
      std::max<uint64_t>(1, (payload_bytes + kDatagramPayload - 1) / kDatagramPayload);
  return payload_bytes + datagram_count * (kFramingBytes + kEnvelopeBytes + kFrameHeaderBytes);
}

double CountBusiestPortBytes(std::span<const TraceFlow> flows) {
  absl::flat_hash_map<uint32_t, uint64_t> port_bytes;
  port_bytes.reserve(std::min<size_t>(flows.size() + 1, kMaxTraceHostCount));
  uint64_t busiest_bytes = 0;
  for (const TraceFlow& flow : flows) {
    for (const uint32_t port : {2U * flow.sender, 2U * flow.receiver + 1}) {
      busiest_bytes = std::max(busiest_bytes, port_bytes[port] += EstimateWireBytes(flow.bytes));
    }
  }
  return static_cast<double>(busiest_bytes);
}

}  // namespace coflow

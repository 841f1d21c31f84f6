#include "bench/machine_record.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "base/queues.h"
#include "ipc/descriptor.h"
#include "net/port.h"

namespace coflow {

namespace {

constexpr std::string_view kMagic = "coflow-record 2\n";
constexpr Duration kMinKeptInterval = std::chrono::milliseconds(50);
constexpr uint64_t kMaxRecordBytes = uint64_t{1} << 31;

// A machine that only sent to a coflow knows nothing but its outcome, which takes 2 bits: 0,
// kSawComplete or kSawMissed. The code kHasDetails refers to the next entry of `details`.
constexpr uint8_t kHasDetails = 3;
static_assert((kSawComplete | kSawMissed) == kHasDetails);

struct PackedCoflows {
  uint64_t count = 0;
  std::string codes;
  std::vector<CoflowRecord> details;
};

PackedCoflows PackCoflows(const std::vector<CoflowRecord>& coflows) {
  PackedCoflows packed{coflows.size(), std::string((coflows.size() + 3) / 4, '\0'), {}};
  for (size_t index = 0; index < coflows.size(); ++index) {
    CoflowRecord record = coflows[index];
    std::erase_if(record.normal_intervals, [&](Interval interval) {
      return !record.first_demoted_stamp && interval.end - interval.start < kMinKeptInterval;
    });
    // Most senders' normal stamps are omitted, so the DSCP that arrived stands in for them.
    for (const uint8_t queue : {kQueryQueue, kBulkQueue}) {
      if ((record.arrived_dscps >> ConvertQueueToDscp(queue) & 1) != 0)
        record.normal_queues |= 1U << queue;
    }
    const bool has_details = record.observations >= kHasDetails || record.lead ||
                             record.verified_receiver_count > 0 || record.first_demoted_stamp ||
                             !record.normal_intervals.empty() || record.first_direct_watch ||
                             std::popcount(record.normal_queues) > 1;
    packed.codes[index / 4] |= (has_details ? kHasDetails : record.observations) << (index % 4 * 2);
    if (has_details) packed.details.push_back(std::move(record));
  }
  return packed;
}

bool UnpackCoflows(PackedCoflows packed, std::vector<CoflowRecord>& coflows) {
  if (packed.count > 4 * packed.codes.size()) return false;
  coflows.resize(packed.count);
  auto details = packed.details.begin();
  for (size_t index = 0; index < coflows.size(); ++index) {
    coflows[index].observations = (packed.codes[index / 4] >> (index % 4 * 2)) & kHasDetails;
    if (coflows[index].observations != kHasDetails) continue;
    if (details == packed.details.end()) return false;
    coflows[index] = std::move(*details++);
  }
  return true;
}

template <typename Codec, typename Record>
void SerializeBody(Codec& codec, Record& record, std::string& metadata, PackedCoflows& packed) {
  codec(metadata, packed.count, packed.codes, packed.details, record.header.trace_fingerprint,
        record.machine, record.hosts, record.summary, record.totals.data_datagrams,
        record.totals.control_datagrams, record.totals.dropped_datagrams, record.totals.daemon_cpu,
        record.duration, record.replay_cpu, record.stamp_count, record.clock_error,
        record.unsynchronized_count);
}

bool DecodeRecord(Bytes bytes, MachineRecord& record) {
  Decoder decoder(bytes);
  uint64_t checksum = 0;
  decoder(Fixed64{checksum});
  if (checksum != ComputeChecksum(bytes.last(decoder.GetRemainingSize()))) return false;
  std::string metadata;
  PackedCoflows packed;
  SerializeBody(decoder, record, metadata, packed);
  if (!decoder.IsValid() || !UnpackCoflows(std::move(packed), record.summary.coflows)) return false;
  try {
    const auto json = nlohmann::json::parse(metadata);
    json.at("workload").get_to(record.header.workload);
    json.at("counters").get_to(record.totals.counters);
    json.at("start_at").get_to(record.start_at);
    json.at("cpu_busy_share").get_to(record.cpu_busy_share);
    json.at("cpu_busy_share_peak").get_to(record.cpu_busy_share_peak);
    json.at("violations").get_to(record.summary.violations.counts);
  } catch (const nlohmann::json::exception&) {
    return false;
  }
  const auto is_host = [&](HostId host) { return host < record.header.workload.host_count; };
  return std::ranges::all_of(record.hosts, is_host) &&
         record.summary.HasValidIndices(record.header.workload.host_count);
}

}  // namespace

Result<> MachineRecord::Merge(const MachineRecord& other) {
  if (other.header.trace_fingerprint != header.trace_fingerprint || other.start_at != start_at ||
      other.header.workload.host_count != header.workload.host_count) {
    return MakeError(ErrorCode::kInvalidArgument, "the record is of another run");
  }
  if (const auto shared = std::ranges::find_first_of(other.hosts, hosts);
      shared != other.hosts.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "host {} is in two records", *shared);
  }
  hosts.insert(hosts.end(), other.hosts.begin(), other.hosts.end());
  summary.Merge(other.summary);
  totals = AddTotals(totals, other.totals);
  duration = std::max(duration, other.duration);
  replay_cpu += other.replay_cpu;
  stamp_count += other.stamp_count;
  cpu_busy_share = std::max(cpu_busy_share, other.cpu_busy_share);
  cpu_busy_share_peak = std::max(cpu_busy_share_peak, other.cpu_busy_share_peak);
  clock_error = std::max(clock_error, other.clock_error);
  machine_count += other.machine_count;
  unsynchronized_count += other.unsynchronized_count;
  return {};
}

TransportTotals AddTotals(const TransportTotals& first, const TransportTotals& second, int sign) {
  std::map<std::string, uint64_t> counters = first.counters;
  for (const auto& [name, value] : second.counters) counters[name] += sign * value;
  return {first.data_datagrams + sign * second.data_datagrams,
          first.control_datagrams + sign * second.control_datagrams,
          first.dropped_datagrams + sign * second.dropped_datagrams,
          first.daemon_cpu.value_or(Duration{}) + sign * second.daemon_cpu.value_or(Duration{}),
          std::move(counters)};
}

Result<> WriteMachineRecord(const MachineRecord& record, const std::filesystem::path& path) {
  std::string metadata = nlohmann::json{{"workload", record.header.workload},
                                        {"start_at", record.start_at},
                                        {"counters", record.totals.counters},
                                        {"cpu_busy_share", record.cpu_busy_share},
                                        {"cpu_busy_share_peak", record.cpu_busy_share_peak},
                                        {"violations", record.summary.violations.counts}}
                             .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  PackedCoflows packed = PackCoflows(record.summary.coflows);
  std::vector<std::byte> body;
  Encoder encoder(body);
  SerializeBody(encoder, record, metadata, packed);
  const auto checksum = std::bit_cast<std::array<char, 8>>(ComputeChecksum(body));
  std::ofstream file(path, std::ios::binary);
  (file << kMagic).write(checksum.data(), checksum.size());
  if (file.write(reinterpret_cast<const char*>(body.data()), std::ssize(body)).flush()) return {};
  return ipc::MakeSystemError(errno, "cannot write record " + path.string());
}

Result<MachineRecord> ReadMachineRecord(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot read record {}: {}", path.string(),
                     error.message());
  }
  std::string text(size <= kMaxRecordBytes ? size : 0, '\0');
  std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text));
  MachineRecord record;
  if (text.starts_with(kMagic) &&
      DecodeRecord(std::as_bytes(std::span(text)).subspan(kMagic.size()), record)) {
    return record;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{} is not an intact record of version 2",
                   path.string());
}

nlohmann::ordered_json BuildBenchResult(const Trace& trace, MachineRecord record) {
  std::ranges::sort(record.hosts);
  for (uint32_t host = 0; host < trace.host_count; ++host) {
    if (std::ranges::binary_search(record.hosts, host)) continue;
    record.summary.faults.push_back(
        {FaultKind::kEmptyDisk, static_cast<HostId>(host), {{}, record.duration}});
  }
  auto result = BuildResult(record.header.workload, trace, record.summary, record.totals);
  result["machines"] = record.machine_count;
  result["missing_hosts"] = trace.host_count - record.hosts.size();
  result["unsynchronized_machines"] = record.unsynchronized_count;
  result["duration_s"] = ToSeconds(record.duration);
  result["stamps"] = record.stamp_count;
  result["replay_cpu_us_per_flow"] =
      ToSeconds(record.replay_cpu) * 1e6 / std::max<double>(1, trace.CountFlows());
  result["total_cpu_us_per_flow"] =
      result["replay_cpu_us_per_flow"].get<double>() + result["cpu_us_per_flow"].get<double>();
  result["cpu_busy_share"] = record.cpu_busy_share;
  result["cpu_busy_share_peak"] = record.cpu_busy_share_peak;
  result["clock_error_ms"] = ToMilliseconds(record.clock_error);
  result["counters"] = record.totals.counters;
  return result;
}

}  // namespace coflow

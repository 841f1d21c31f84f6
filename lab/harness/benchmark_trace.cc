#include "harness/benchmark_trace.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cmath>
#include <istream>

#include "base/error.h"
#include "base/units.h"

namespace coflow {
namespace {

constexpr double kMegabyteBytes = 1 << 20;

// Reads the fields of one line in order. After the first error, every read returns 0.
class BenchmarkLineReader {
 public:
  explicit BenchmarkLineReader(const std::string& line)
      : fields_(absl::StrSplit(absl::StripPrefix(line, "\xEF\xBB\xBF"), absl::ByAnyChar(" \t\r:"),
                               absl::SkipEmpty())) {}

  double ReadNumber(std::string_view name, double low, double high, bool is_integer = false) {
    if (!error_.empty()) return 0;
    const std::string field = IsAtEnd() ? "" : fields_[index_++];
    double value = 0;
    if (absl::SimpleAtod(field, &value) && value >= low && value <= high &&
        (!is_integer || field.find_first_not_of("0123456789") == std::string::npos)) {
      return value;
    }
    error_ = fmt::format("{} must be {} from {} to {}, got \"{}\"", name,
                         is_integer ? "an integer" : "a number", low, high,
                         absl::CHexEscape(field.substr(0, 40)));
    return 0;
  }
  uint64_t ReadInteger(std::string_view name, double low, double high) {
    return static_cast<uint64_t>(ReadNumber(name, low, high, /*is_integer=*/true));
  }

  [[nodiscard]] bool IsAtEnd() const { return index_ == fields_.size(); }
  // Fails if a read has failed, or if fields remain.
  [[nodiscard]] Result<> Finish() const {
    if (!error_.empty()) return tl::unexpected(Error{ErrorCode::kInvalidArgument, error_});
    if (IsAtEnd()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "expected the end of the line, got \"{}\"",
                     absl::CHexEscape(fields_[index_].substr(0, 40)));
  }

 private:
  std::vector<std::string> fields_;
  size_t index_ = 0;
  std::string error_;
};

struct BenchmarkHeader {
  uint64_t port_count = 0;
  uint64_t coflow_count = 0;
};

Result<BenchmarkHeader> ParseBenchmarkHeader(const std::string& line) {
  BenchmarkLineReader fields(line);
  const BenchmarkHeader header{fields.ReadInteger("port_count", 1, UINT32_MAX),
                               fields.ReadInteger("coflow_count", 1, kMaxTraceCoflowCount)};
  return fields.Finish().map([&] { return header; });
}

Result<> AddShuffle(BenchmarkLineReader& fields, uint64_t port_count, double link_mbps,
                    const BenchmarkTraceOptions& options, Trace& trace) {
  const auto max_port = static_cast<double>(port_count - 1);
  const uint64_t label = fields.ReadInteger("id", 0, UINT32_MAX);
  const uint64_t arrival_ms = fields.ReadInteger("arrival_ms", 0, ToMilliseconds(kMaxTraceStart));
  std::vector<HostId> mappers(fields.ReadInteger("mapper_count", 1, max_port + 1));
  for (HostId& mapper : mappers) mapper = fields.ReadInteger("mapper_port", 0, max_port);
  const uint64_t reducer_count = fields.ReadInteger("reducer_count", 1, max_port + 1);
  const uint64_t flow_count = reducer_count * mappers.size();
  if (flow_count > kMaxFlowCount || trace.flows.size() + flow_count > kMaxTraceRowCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the coflow has {} flows; the limits are {} for a coflow and {} for a trace",
                     flow_count, kMaxFlowCount, kMaxTraceRowCount);
  }
  std::vector<TraceFlow> flows;
  for (uint64_t index = 0; index < reducer_count; ++index) {
    const HostId reducer = fields.ReadInteger("reducer_port", 0, max_port);
    const double bytes = fields.ReadNumber("megabytes", 0, kMaxFlowBytes / kMegabyteBytes) *
                         kMegabyteBytes * options.size_scale / static_cast<double>(mappers.size());
    for (const HostId mapper : mappers) {
      flows.push_back({static_cast<uint64_t>(std::ceil(bytes)), 0, mapper, reducer});
    }
  }
  return fields.Finish().map([&] {
    const double wire_time_s = CountBusiestPortBytes(flows) * 8e-6 / link_mbps;
    const double timeout_s =
        options.deadline_factor * wire_time_s + ToSeconds(kBenchmarkTimeoutMargin);
    trace.AddCoflow(ToDuration(static_cast<double>(arrival_ms) * options.size_scale / 1e3),
                    ToDuration(std::min(timeout_s, ToSeconds(kMaxTimeout))), 1, flows);
    trace.coflows.back().label = label;
  });
}

}  // namespace

bool IsBenchmarkTraceHeader(const std::string& first_line) {
  return ParseBenchmarkHeader(first_line).has_value();
}

Result<Trace> ParseBenchmarkTrace(std::istream& input, std::string_view name, uint32_t host_count,
                                  double link_mbps, const BenchmarkTraceOptions& options) {
  uint64_t line_number = 1;
  const auto make_error = [&](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: line {}: {}", name, line_number, cause);
  };
  std::string line;
  std::getline(input, line);
  const auto header = ParseBenchmarkHeader(line);
  if (!header) return make_error(header.error().message);
  if (header->port_count > host_count) {
    return make_error(
        fmt::format("the trace has {0} ports, so --hosts must be at least {0}, got {1}",
                    header->port_count, host_count));
  }
  Trace trace{.host_count = host_count};
  while (std::getline(input, line)) {
    ++line_number;
    BenchmarkLineReader fields(line);
    if (fields.IsAtEnd()) continue;
    const auto added = AddShuffle(fields, header->port_count, link_mbps, options, trace);
    if (!added) return make_error(added.error().message);
  }
  if (trace.coflows.size() != header->coflow_count) {
    return make_error(fmt::format("the file has {} coflows, but line 1 announces {}",
                                  trace.coflows.size(), header->coflow_count));
  }
  trace.Normalize();
  return trace;
}

}  // namespace coflow

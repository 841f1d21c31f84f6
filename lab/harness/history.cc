#include "harness/history.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"

namespace coflow {
namespace {

constexpr std::string_view kHeaderPrefix = "# coflow-history 2 ";
constexpr std::string_view kColumnLine =
    "time_ns,event,host,coflow,value,status,error,flags,detail";
constexpr auto kEventNames = std::to_array<std::string_view>(
    {"open",          "gather",        "watch",         "update",         "send",
     "send_result",   "handler_reply", "delivery",      "handler_run",    "read",
     "read_result",   "gather_result", "release",       "release_result", "get_status",
     "status_result", "cancel",        "cancel_result", "move",           "move_result",
     "client_stop",   "key",           "normal_stamp",  "demoted_stamp",  "copy_stamp",
     "arrival_stamp", "daemon_stop",   "stall",         "recovery",       "fault",
     "heal"});
static_assert(kEventNames.size() == static_cast<size_t>(EventKind::kHeal) + 1);

template <typename Enum>
std::string_view GetNameOrEmpty(std::optional<Enum> value) {
  return value ? GetName(*value) : "";
}

class FieldReader {
 public:
  explicit FieldReader(std::string_view line) : line_(line) {}

  std::string_view ReadText() {
    const std::string_view field = line_.substr(0, line_.find(','));
    line_.remove_prefix(std::min(line_.size(), field.size() + 1));
    return field;
  }
  template <typename Integer>
  Integer ReadInteger() {
    const std::string_view field = ReadText();
    Integer value{};
    const auto [end, status] = std::from_chars(field.data(), field.data() + field.size(), value);
    is_valid_ &= status == std::errc() && end == field.data() + field.size();
    return value;
  }
  template <typename Enum>
  std::optional<Enum> ReadName(Enum last) {
    const std::string_view field = ReadText();
    if (field.empty()) return std::nullopt;
    for (int value = 0; value <= static_cast<int>(last); ++value) {
      if (GetName(static_cast<Enum>(value)) == field) return static_cast<Enum>(value);
    }
    is_valid_ = false;
    return std::nullopt;
  }
  [[nodiscard]] bool IsValid() const { return is_valid_ && line_.empty(); }

 private:
  std::string_view line_;
  bool is_valid_ = true;
};

std::optional<Event> ParseEvent(std::string_view line, const Trace& trace) {
  FieldReader reader(line);
  const Event event{.time = Duration(reader.ReadInteger<int64_t>()),
                    .kind = static_cast<EventKind>(
                        std::ranges::find(kEventNames, reader.ReadText()) - kEventNames.begin()),
                    .host = reader.ReadInteger<HostId>(),
                    .coflow = reader.ReadInteger<CoflowIndex>(),
                    .value = reader.ReadInteger<uint64_t>(),
                    .status = reader.ReadName(Status::kMissed),
                    .error = reader.ReadName(ErrorCode::kInternal),
                    .flags = reader.ReadInteger<uint16_t>(),
                    .detail = reader.ReadInteger<uint64_t>()};
  if (!reader.IsValid() || !IsConsistent(event, trace)) return std::nullopt;
  return event;
}

// A crash can leave a partial line, and a power loss can leave zeros.
void RemoveTornTail(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  uint64_t size = 0;
  for (std::string line; std::getline(file, line) && !file.eof() && line.find('\0') == line.npos;) {
    size += line.size() + 1;
  }
  std::error_code ignored;  // The caller reports a file that cannot be written.
  std::filesystem::resize_file(path, size, ignored);
}

void RecordForHosts(EventSink& sink, Duration time, EventKind kind, const Fault& fault) {
  for (const HostId host : fault.hosts) {
    sink.Record(
        {.time = time, .kind = kind, .host = host, .value = static_cast<uint64_t>(fault.kind)});
  }
}

}  // namespace

std::string_view GetName(EventKind kind) { return kEventNames.at(static_cast<size_t>(kind)); }

void EventSink::RecordFault(Duration time, const Fault& fault) {
  RecordForHosts(*this, time, EventKind::kFault, fault);
}

void EventSink::RecordHeal(Duration time, const Fault& fault) {
  RecordForHosts(*this, time, EventKind::kHeal, fault);
}

void EventSink::RecordStamp(Duration time, HostId host, const Stamp& stamp) {
  constexpr std::array kKinds{EventKind::kNormalStamp, EventKind::kDemotedStamp,
                              EventKind::kCopyStamp, EventKind::kKey, EventKind::kArrivalStamp};
  Record({.time = time,
          .kind = kKinds.at(static_cast<size_t>(stamp.kind)),
          .host = stamp.kind == StampKind::kCopy ? stamp.destination : host,
          .coflow = stamp.kind == StampKind::kId ? static_cast<CoflowIndex>(stamp.value) : 0,
          .value = stamp.value,
          .detail = stamp.key});
}

void EventSink::RecordDaemonStop(Duration time, HostId host) {
  Record({.time = time, .kind = EventKind::kDaemonStop, .host = host});
}

void EventSink::RecordStall(Duration end_time, HostId host, Duration duration) {
  Record({.time = end_time,
          .kind = EventKind::kStall,
          .host = host,
          .value = static_cast<uint64_t>(duration.count())});
}

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::Open(const std::filesystem::path& path,
                                                           const HistoryHeader& header,
                                                           EventSink& next, bool append) {
  if (append) RemoveTornTail(path);
  std::ofstream file(path, append ? std::ios::app | std::ios::ate : std::ios::trunc);
  if (file.tellp() <= 0) {
    const nlohmann::json json{{"workload", header.workload},
                              {"trace_fingerprint", header.trace_fingerprint}};
    file << kHeaderPrefix << json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
         << '\n'
         << kColumnLine << '\n';
  }
  auto writer = std::make_unique<HistoryWriter>(path, std::move(file), next);
  if (auto flushed = writer->Flush(); !flushed) return tl::unexpected(flushed.error());
  return writer;
}

HistoryWriter::HistoryWriter(std::filesystem::path path, std::ofstream file, EventSink& next)
    : path_(std::move(path)), file_(std::move(file)), next_(next) {}

void HistoryWriter::Record(const Event& event) {
  fmt::memory_buffer line;
  fmt::format_to(std::back_inserter(line), "{},{},{},{},{},{},{},{},{}\n", event.time.count(),
                 kEventNames.at(static_cast<size_t>(event.kind)), event.host, event.coflow,
                 event.value, GetNameOrEmpty(event.status), GetNameOrEmpty(event.error),
                 event.flags, event.detail);
  file_.write(line.data(), std::ssize(line));
  next_.Record(event);
}

Result<> HistoryWriter::Flush() {
  if (file_.flush()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "cannot write history {}: {}", path_.string(),
                   std::strerror(errno));
}

bool IsConsistent(const Event& event, const Trace& trace) {
  constexpr uint64_t kMaxNanoseconds = uint64_t{1} << 60;
  if (event.kind > EventKind::kHeal || event.coflow >= trace.coflows.size() ||
      event.value >= kMaxNanoseconds || event.time > Duration(kMaxNanoseconds) ||
      event.time < -Duration(kMaxNanoseconds)) {
    return false;
  }
  if (event.host >= trace.host_count) {
    return event.kind == EventKind::kStall && event.host == kUnknownHost;
  }
  switch (event.kind) {
    case EventKind::kSend:
    case EventKind::kSendResult:
    case EventKind::kHandlerReply:
    case EventKind::kDelivery:
      return event.value < trace.coflows[event.coflow].flow_count;
    case EventKind::kUpdate:
      return event.status.has_value() != event.error.has_value();
    case EventKind::kNormalStamp:
    case EventKind::kDemotedStamp:
      return event.value < kQueueCount;
    case EventKind::kFault:
    case EventKind::kHeal:
      return event.value < kFaultKindCount;
    default:
      return true;
  }
}

Result<HistoryHeader> ReadHistoryHeader(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot open history {}: {}", path.string(),
                     std::strerror(errno));
  }
  std::string line;
  if (!std::getline(file, line) || !line.starts_with(kHeaderPrefix)) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: line 1: expected the prefix \"{}\"",
                     path.string(), kHeaderPrefix);
  }
  try {
    const auto json = nlohmann::json::parse(line.substr(kHeaderPrefix.size()));
    return HistoryHeader{json.at("workload"), json.at("trace_fingerprint")};
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: line 1: {}", path.string(), error.what());
  }
}

Result<> ReadHistory(const std::filesystem::path& path, const Trace& trace,
                     const std::function<void(const Event&)>& handle_event) {
  const auto header = ReadHistoryHeader(path);
  if (!header) return tl::unexpected(header.error());
  if (header->trace_fingerprint != trace.ComputeFingerprint()) {
    return MakeError(ErrorCode::kInvalidArgument, "history {} was recorded with another trace",
                     path.string());
  }
  std::ifstream file(path);
  std::string line;
  for (uint64_t line_number = 1; std::getline(file, line) && !file.eof(); ++line_number) {
    if (line_number <= 2) continue;
    const auto event = ParseEvent(line, trace);
    if (!event) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: line {}: expected an event of the form {}",
                       path.string(), line_number, kColumnLine);
    }
    handle_event(*event);
  }
  return {};
}

}  // namespace coflow

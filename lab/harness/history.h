// The record of a run: what clients sent and got back, the faults, and what senders stamped.
#pragma once

#include <fstream>
#include <functional>

#include "core/environment.h"
#include "harness/faults.h"
#include "harness/workloads.h"

namespace coflow {

enum class EventKind : uint8_t {
  // Recorded by Replay.
  kOpen,        // Open and Watch. `value`: the spec's deadline, in ns of run time.
  kWatch,       // Watch, on a host that is not the lead.
  kUpdate,      // A watcher's `status` or `error`. `value`: the MissReason.
  kSend,        // `value`: the flow id.
  kSendResult,  // `value`: the flow id.
  kRead,
  kReadResult,  // `value`: the count of verified flows.
  kRelease,
  kReleaseResult,
  kClientStop,  // The host's job lost its unfinished requests.
  // Recorded by the driver.
  kStamp,       // `value`: the StampEvent.
  kDaemonStop,  // The daemon died. Must be in order with the host's kStamp events.
  kStall,       // The job on `host` (kUnknownHost: all) did not run for the last `value` ns.
  kFault,       // `value`: the FaultKind. One event for each host of the fault.
  kHeal,
};

std::string_view GetName(EventKind kind);

enum EventFlag : uint8_t {
  kAtRiskFlag = 1,
  kFinalFlag = 2,  // The last update of a watch, or the last attempt of a read.
  kRetryFlag = 4,  // The request repeats one of an earlier client.
  kAllFlowsFlag = 8,
  kWrongBytesFlag = 16,
  kDuplicateFlag = 32,
};

struct Event {
  Duration time{};  // Relative to the start of the run.
  EventKind kind = EventKind::kOpen;
  HostId host = kUnknownHost;
  CoflowIndex coflow = 0;
  uint64_t value = 0;
  std::optional<Status> status;
  std::optional<ErrorCode> error;
  uint8_t flags = 0;

  bool operator==(const Event&) const = default;
};

// The client events of one host must arrive in order, and so must its stamps, and its faults.
class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void Record(const Event& event) = 0;

  void RecordFault(Duration time, const Fault& fault);
  void RecordHeal(Duration time, const Fault& fault);
  void RecordStamp(Duration time, HostId host, CoflowId spec_id, StampEvent stamp);
  void RecordDaemonStop(Duration time, HostId host);
  void RecordStall(Duration end_time, HostId host, Duration duration);
};

struct EventBuffer final : EventSink {
  void Record(const Event& event) override { events.push_back(event); }

  std::vector<Event> events;
};

struct HistoryHeader {
  WorkloadOptions workload;
  uint64_t trace_fingerprint = 0;
};

// Writes events as CSV, and passes them on to `next`. Not thread-safe.
class HistoryWriter final : public EventSink {
 public:
  // With `append`, an existing file is continued after its last whole line.
  static Result<std::unique_ptr<HistoryWriter>> Open(const std::filesystem::path& path,
                                                     const HistoryHeader& header, EventSink& next,
                                                     bool append = false);
  HistoryWriter(std::filesystem::path path, std::ofstream file, EventSink& next);

  void Record(const Event& event) override;
  // Reports any earlier write error.
  Result<> Flush();

 private:
  std::filesystem::path path_;
  std::ofstream file_;
  EventSink& next_;
};

Result<HistoryHeader> ReadHistoryHeader(const std::filesystem::path& path);
// Validates each event against `trace`. Ignores a last line without a line feed.
Result<> ReadHistory(const std::filesystem::path& path, const Trace& trace,
                     const std::function<void(const Event&)>& handle_event);

}  // namespace coflow

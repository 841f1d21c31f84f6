// The record of a run: what clients sent and got back, the faults, and what senders stamped.
#pragma once

#include <fstream>
#include <functional>

#include "harness/faults.h"
#include "harness/workloads.h"
#include "wire/stamp.h"

namespace coflow {

enum class EventKind : uint8_t {
  // Recorded by jobs. In the first four, `detail` tells apart the watchers of a coflow on one host.
  kOpen,    // Open and Watch. `value`: the spec's deadline, in ns of run time.
  kGather,  // The same for a gather, which is never repeated.
  kWatch,   // Any other watch.
  // A watcher's `status` or `error`. `value`: the MissReason, or for a complete gather the time at
  // which its last reply callback returned, if the job records that.
  kUpdate,
  // In the next four, `value` is the flow id. `detail` is the checksum of the attempt, or 0 if the
  // job never sends different attempts of a flow.
  kSend,
  kSendResult,
  kHandlerReply,  // Optional: a gather's handler replied.
  kDelivery,      // Optional: a Read returned the flow, with `status`. Precedes the kReadResult.
  kHandlerRun,    // Optional: a gather's handler got a request. `value`: the flow id.
  kRead,
  kReadResult,    // `value`: the count of verified flows.
  kGatherResult,  // The same for a gather's replies. Follows its last kUpdate.
  kRelease,
  kReleaseResult,
  kGetStatus,
  kStatusResult,
  kCancel,
  kCancelResult,
  kMove,  // MoveReceiver, or a request for the flows of the receiver that it replaces.
  kMoveResult,
  kClientStop,  // The host's job lost its unfinished requests.
  kKey,         // Datagrams name the coflow by the key `detail`. Must precede its stamps.
  // Recorded by the driver. A stamp has Stamp::value in `value`, the key in `detail`, and no
  // `coflow`.
  kNormalStamp,
  kDemotedStamp,
  kCopyStamp,  // `host` is the destination of the copy.
  kArrivalStamp,
  kDaemonStop,  // The daemon died. Must be in order with the host's stamps.
  // The whole job on `host` (kUnknownHost: all) was stopped for `value` ns. With kFinalFlag, only
  // the thread that delivers the completion of the gather `coflow` was, after its last reply.
  kStall,
  kRecovery,  // The operator has started a new history of `host`, whose flows are quarantined.
  kFault,     // `value`: the FaultKind. One event for each host of the fault.
  kHeal,
};

std::string_view GetName(EventKind kind);

enum EventFlag : uint16_t {
  kAtRiskFlag = 1,
  kFinalFlag = 2,  // The last update of a watch, or the last attempt of a read.
  kRetryFlag = 4,  // The request repeats one of an earlier client.
  kAllFlowsFlag = 8,
  kWrongBytesFlag = 16,
  kDuplicateFlag = 32,
  kOneFlowFlag = 64,  // A read or a release of only the flow whose id is `detail`.
  kRereadFlag = 128,  // The host has read the coflow before.
  // With finish_late: `missed` need not be a failure, and a successful Send need not mean complete.
  kCanFinishLateFlag = 256,
  kFinishedLateFlag = 512,
  kWrongResultFlag = 1024,  // A gather's result contradicts its replies, or a move.
  kAnyStatusFlag = 2048,    // A read with allow_unknown_status.
};

struct Event {
  Duration time{};  // Relative to the start of the run.
  EventKind kind = EventKind::kOpen;
  HostId host = kUnknownHost;
  CoflowIndex coflow = 0;
  uint64_t value = 0;
  std::optional<Status> status;
  std::optional<ErrorCode> error;
  uint16_t flags = 0;
  uint64_t detail = 0;

  [[nodiscard]] bool HasFlag(EventFlag flag) const { return (flags & flag) != 0; }
  void SetFlagIf(EventFlag flag, bool condition) { flags |= condition ? flag : 0; }

  bool operator==(const Event&) const = default;
};

// The client events of one host must arrive in order, and so must its stamps, and its faults.
class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void Record(const Event& event) = 0;

  void RecordFault(Duration time, const Fault& fault);
  void RecordHeal(Duration time, const Fault& fault);
  void RecordStamp(Duration time, HostId host, const Stamp& stamp);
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

// Whether the hosts, coflows and flows that `event` names exist in `trace`.
bool IsConsistent(const Event& event, const Trace& trace);

Result<HistoryHeader> ReadHistoryHeader(const std::filesystem::path& path);
// Validates each event against `trace`. Ignores a last line without a line feed.
Result<> ReadHistory(const std::filesystem::path& path, const Trace& trace,
                     const std::function<void(const Event&)>& handle_event);

}  // namespace coflow

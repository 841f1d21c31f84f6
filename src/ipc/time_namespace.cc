#include "ipc/time_namespace.h"

#include <fstream>

#include "ipc/descriptor.h"

namespace coflow::ipc {
namespace {

void ShiftDeadline(StatusUpdate& update, Duration offset) {
  if (update.deadline) *update.deadline += offset;
}

}  // namespace

Result<Duration> ReadTimeNamespaceOffset() {
  std::ifstream file("/proc/self/timens_offsets");
  if (!file && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    return MakeSystemError(errno, "cannot open /proc/self/timens_offsets");
  std::string clock_name;
  for (int64_t seconds = 0, nanoseconds = 0; file >> clock_name >> seconds >> nanoseconds;) {
    if (clock_name == "monotonic") return std::chrono::seconds(seconds) + Duration(nanoseconds);
  }
  return Duration::zero();
}

void ShiftTimes(ClientRequest& request, Duration offset) {
  if (auto* gather = std::get_if<GatherRequest>(&request)) gather->deadline += offset;
  if (auto* watch = std::get_if<WatchRequest>(&request); watch && watch->start_time)
    *watch->start_time += offset;
  if (auto* answer = std::get_if<AnswerRequest>(&request)) {
    answer->start_time += offset;
    answer->end_time += offset;
  }
}

void ShiftTimes(NodeReply& reply, Duration offset) {
  if (auto* update = std::get_if<StatusUpdate>(&reply)) ShiftDeadline(*update, offset);
  if (auto* progress = std::get_if<GatherProgress>(&reply); progress && progress->report_time) {
    *progress->report_time += offset;
  }
  if (auto* call = std::get_if<ServiceCall>(&reply)) call->deadline += offset;
  if (auto* limits = std::get_if<AdmissionLimits>(&reply)) limits->expiry += offset;
  if (auto* list = std::get_if<ReportList>(&reply)) {
    for (CoflowReport& report : list->reports) ShiftDeadline(report.update, offset);
  }
}

}  // namespace coflow::ipc

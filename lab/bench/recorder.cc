#include "bench/recorder.h"

#include <cinttypes>
#include <cstdio>

namespace coflow {

using std::chrono::milliseconds;

Result<std::vector<Event>> Recorder::OpenHistory(const std::filesystem::path& path,
                                                 const HistoryHeader& header, bool append) {
  auto writer = HistoryWriter::Open(path, header, ledger_, append);
  if (!writer) return tl::unexpected(writer.error());
  writer_ = std::move(*writer);
  std::vector<Event> events;
  if (!append) return events;
  return ReadHistory(path, trace_,
                     [&](const Event& event) { ledger_.Record(events.emplace_back(event)); })
      .map([&] { return std::move(events); });
}

void Recorder::RecordBatch(std::span<const Event> events) {
  const std::lock_guard lock(mutex_);
  EventSink& sink = writer_ ? static_cast<EventSink&>(*writer_) : ledger_;
  for (const Event& event : events) sink.Record(event);
  if (writer_) std::ignore = writer_->Flush();  // Finish reports the error.
}

uint64_t Recorder::ImportStamps(HostId host, const std::vector<StampLog>& logs, Time origin) {
  EventBuffer buffer;
  uint64_t stamp_count = 0;
  for (const StampLog& log : logs) {
    if (log.end_time && *log.end_time < origin) continue;
    std::ifstream file(log.path);
    for (std::string line; std::getline(file, line) && !file.eof();) {
      std::erase(line, '\0');
      int64_t time_ns = 0;
      unsigned kind = 0;
      Stamp stamp;
      if (std::sscanf(line.c_str(), "%" SCNd64 ",%u,%" SCNx64 ",%" SCNu64 ",%" SCNu16, &time_ns,
                      &kind, &stamp.key, &stamp.value, &stamp.destination) != 5 ||
          Time(Duration(time_ns)) < origin || kind > static_cast<unsigned>(StampKind::kArrival)) {
        continue;
      }
      stamp.kind = static_cast<StampKind>(kind);
      buffer.RecordStamp(Time(Duration(time_ns)) - origin, host, stamp);
      if (!IsConsistent(buffer.events.back(), trace_)) buffer.events.pop_back();
      ++stamp_count;
    }
    if (log.end_time) buffer.RecordDaemonStop(*log.end_time - origin, host);
  }
  RecordBatch(buffer.events);
  return stamp_count;
}

Result<RunSummary> Recorder::Finish(Duration end_time) {
  // The last event tells a later check when the run ended.
  RecordStall(end_time, kUnknownHost, {});
  const std::lock_guard lock(mutex_);
  return (writer_ ? writer_->Flush() : Result<>()).map([&] { return ledger_.Finish(end_time); });
}

StallMonitor::StallMonitor(EventSink& sink, Time origin)
    : thread_([&sink, origin](const std::stop_token& stop) {
        // A shorter delay of this thread says nothing about the others.
        constexpr Duration kMinStall = milliseconds(10);
        constexpr Duration kPeriod = milliseconds(2);
        while (!stop.stop_requested()) {
          const Time before = Clock::now();
          std::this_thread::sleep_for(kPeriod);
          const Time now = Clock::now();
          if (now - before > kMinStall) sink.RecordStall(now - origin, kUnknownHost, now - before);
        }
      }) {}

CpuMonitor::CpuMonitor() : first_(ReadCpuTicks()), last_(first_) {}

void CpuMonitor::Sample() {
  const CpuTicks ticks = ReadCpuTicks();
  peak_busy_share_ = std::max(peak_busy_share_, ComputeBusyShare(last_, ticks));
  last_ = ticks;
}

double CpuMonitor::ComputeBusyShare(CpuTicks from, CpuTicks to) {
  if (to.total <= from.total || to.idle < from.idle) return 0;
  return 1 - static_cast<double>(to.idle - from.idle) / static_cast<double>(to.total - from.total);
}

}  // namespace coflow

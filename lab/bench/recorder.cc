#include "bench/recorder.h"

#include <fcntl.h>
#include <unistd.h>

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
      CoflowId id = 0;
      unsigned stamp = 0;
      if (std::sscanf(line.c_str(), "%" SCNd64 ",%" SCNu64 ",%*u,%u", &time_ns, &id, &stamp) != 3 ||
          Time(Duration(time_ns)) < origin || id >= trace_.coflows.size() ||
          stamp > static_cast<unsigned>(StampEvent::kIdle)) {
        continue;
      }
      buffer.RecordStamp(Time(Duration(time_ns)) - origin, host, id,
                         static_cast<StampEvent>(stamp));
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

void RunQueueMonitor::Sample(Time now) {
  if (now - last_time_ < milliseconds(10)) return;
  last_time_ = now;
  if (!is_open_) {
    file_ = ipc::Descriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
    is_open_ = true;
  }
  previous_wait_ = std::exchange(last_wait_, ReadTotalWait());
}

Duration RunQueueMonitor::MeasureWait() const {
  if (!is_open_) return {};
  const Duration previous_wait = previous_wait_;
  return ReadTotalWait() - previous_wait;
}

// The file's second field is the time spent on a run queue, in nanoseconds.
Duration RunQueueMonitor::ReadTotalWait() const {
  std::array<char, 96> text{};
  int64_t wait_ns = 0;
  if (pread(file_.Get(), text.data(), text.size() - 1, 0) > 0) {
    std::sscanf(text.data(), "%*u %" SCNd64, &wait_ns);
  }
  return Duration(wait_ns);
}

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

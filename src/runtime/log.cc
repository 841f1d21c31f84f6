#include "runtime/log.h"

#include <absl/strings/escaping.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/background.h"
#include "base/process_local.h"
#include "runtime/log_rate_limiter.h"

namespace coflow {
namespace {

constexpr size_t kMaxQueuedLogBytes = 256 << 10;
constexpr Duration kLogFlushTimeout = std::chrono::seconds(1);

// Bypasses stdio, whose lock a blocked write would hold. An error discards the text.
void WriteToStandardError(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
    if (count >= 0) {
      text.remove_prefix(count);
      continue;
    }
    pollfd entry{.fd = STDERR_FILENO, .events = POLLOUT};
    if (errno != EAGAIN || poll(&entry, 1, -1) < 0) return;
  }
}

// spdlog's asynchronous logger does not serve here: it joins its thread at exit, and so would hang
// whenever standard error is blocked.
class EventLog {
 public:
  void SetMinimumLevel(spdlog::level::level_enum level) { minimum_level_ = level; }

  void AddEvent(spdlog::level::level_enum level, std::string_view event, std::string_view message) {
    if (level < minimum_level_) return;
    std::unique_lock lock(mutex_);
    const std::optional<uint64_t> suppressed_count =
        rate_limiter_.AdmitLine(Clock::now(), event, message);
    if (!suppressed_count) return;
    if (queued_text_.size() >= kMaxQueuedLogBytes) {
      dropped_line_count_ += 1 + *suppressed_count;
      return;
    }
    QueueLine(level, event, message, *suppressed_count);
    if (std::exchange(is_writing_, true)) return;
    lock.unlock();
    RunInBackground(kLogOutputQueue, [this] { WriteQueuedLines(); });
  }

  void Flush() {
    std::unique_lock lock(mutex_);
    writer_finished_.wait_for(lock, kLogFlushTimeout, [this] { return !is_writing_; });
  }

 private:
  void QueueLine(spdlog::level::level_enum level, std::string_view event, std::string_view message,
                 uint64_t suppressed_count = 0) {
    std::string fields = fmt::format("event={} message=\"{}\"", event,
                                     absl::Utf8SafeCHexEscape({message.data(), message.size()}));
    if (suppressed_count > 0) fields += fmt::format(" suppressed={}", suppressed_count);
    spdlog::memory_buf_t line;
    formatter_.format({"", level, fields}, line);
    queued_text_.append(line.data(), line.size());
  }

  void WriteQueuedLines() {
    std::unique_lock lock(mutex_);
    while (!queued_text_.empty()) {
      const std::string text = std::exchange(queued_text_, {});
      lock.unlock();
      WriteToStandardError(text);
      lock.lock();
      if (const uint64_t line_count = std::exchange(dropped_line_count_, 0); line_count > 0) {
        QueueLine(spdlog::level::warn, "log_overflow",
                  fmt::format("dropped {} lines because standard error was blocked", line_count));
      }
    }
    is_writing_ = false;
    writer_finished_.notify_all();
  }

  std::atomic<spdlog::level::level_enum> minimum_level_ = spdlog::level::warn;
  std::mutex mutex_;
  std::condition_variable writer_finished_;
  spdlog::pattern_formatter formatter_{"time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v",
                                       spdlog::pattern_time_type::utc};
  LogRateLimiter rate_limiter_;
  std::string queued_text_;
  uint64_t dropped_line_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace

void ConfigureLog(spdlog::level::level_enum minimum_level) {
  GetProcessLocal<EventLog>().SetMinimumLevel(minimum_level);
}

void LogEvent(spdlog::level::level_enum level, std::string_view event, std::string_view message) {
  GetProcessLocal<EventLog>().AddEvent(level, event, message);
}

void FlushLog() { GetProcessLocal<EventLog>().Flush(); }

}  // namespace coflow

// The messages of the C API's errors: each thread's latest, and the process's recent ones by id.
#include <array>
#include <cerrno>
#include <climits>
#include <mutex>

#include "base/process_local.h"
#include "capi/call.h"

namespace coflow {
namespace {

// A fixed buffer, so that reporting a failed allocation does not allocate.
thread_local char error_message[1024];

class RecentErrors {
 public:
  // Returns the id of the error.
  int Add(const char* message) {
    const std::lock_guard lock(mutex_);
    last_id_ = last_id_ == INT_MAX ? kFirstId : last_id_ + 1;
    entries_[last_id_ % entries_.size()] = {last_id_, message};
    return last_id_;
  }

  std::optional<std::string> Find(int id) {
    const std::lock_guard lock(mutex_);
    if (id < kFirstId || entries_[id % entries_.size()].first != id) return std::nullopt;
    return entries_[id % entries_.size()].second;
  }

 private:
  static constexpr int kFirstId = 1 << 16;  // Above every error number of the system.

  std::mutex mutex_;
  int last_id_ = kFirstId - 1;
  std::array<std::pair<int, std::string>, 16'384> entries_;
};

}  // namespace

coflow_error ReportError(ErrorCode code, std::string_view message) {
  error_message[message.copy(error_message, sizeof(error_message) - 1)] = '\0';
  try {
    errno = GetProcessLocal<RecentErrors>().Add(error_message);
  } catch (const std::bad_alloc&) {
    errno = ENOMEM;
  }
  return static_cast<coflow_error>(code);
}

}  // namespace coflow

const char* coflow_get_error_message(void) { return coflow::error_message; }

coflow_error coflow_copy_error_message(int error_id, char* message, size_t size) {
  return coflow::RunCall({{"message", message, size > 0}}, [&]() -> coflow::Result<> {
    const auto text = coflow::GetProcessLocal<coflow::RecentErrors>().Find(error_id);
    if (!text) {
      return coflow::MakeError(coflow::ErrorCode::kNotFound,
                               "error_id must be the errno of a recent error, got {}", error_id);
    }
    if (size > 0) message[text->copy(message, size - 1)] = '\0';
    return {};
  });
}

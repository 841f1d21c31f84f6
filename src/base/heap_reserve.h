// Memory for the library's bookkeeping once the job has reached a resource limit. That code cannot
// undo a half-finished step, so std::bad_alloc would abort the job or block its client.
#pragma once

#include <utility>

namespace coflow {

// Allocates the reserve, whose pages stay unused, unless it exists or the limit has no room. The
// first call installs a std::new_handler that keeps the previous one. Later calls are cheap.
void RestoreHeapReserve();

// While it lives, an `operator new` of this thread that fails frees the reserve and retries.
class HeapReserveScope {
 public:
  HeapReserveScope() : was_enabled_(std::exchange(is_thread_enabled, true)) {}
  HeapReserveScope(const HeapReserveScope&) = delete;
  HeapReserveScope& operator=(const HeapReserveScope&) = delete;
  ~HeapReserveScope() { is_thread_enabled = was_enabled_; }

  static bool IsEnabled() { return is_thread_enabled; }

 private:
  static inline thread_local bool is_thread_enabled = false;

  bool was_enabled_;
};

}  // namespace coflow

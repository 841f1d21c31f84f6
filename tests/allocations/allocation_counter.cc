#include "allocations/allocation_counter.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cstdlib>
#include <functional>
#include <new>

[[gnu::noinline]] void* operator new(size_t size) {
  if (!coflow::is_uncounted_thread) ++coflow::allocation_count;
  void* block = malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}
[[gnu::noinline]] void operator delete(void* block) noexcept { free(block); }
[[gnu::noinline]] void operator delete(void* block, size_t /*size*/) noexcept { free(block); }

// For the linker's --wrap. A call counts when it returns, so a wait belongs to the event that ends
// it.
// NOLINTBEGIN(bugprone-macro-parentheses,bugprone-reserved-identifier,readability-identifier-naming)
#define COUNT_SYSTEM_CALL(name, parameters, arguments)                             \
  extern "C" decltype(name) __real_##name;                                         \
  extern "C" decltype(std::function(name))::result_type __wrap_##name parameters { \
    const auto result = __real_##name arguments;                                   \
    if (!coflow::is_uncounted_thread) ++coflow::system_call_count;                 \
    return result;                                                                 \
  }

COUNT_SYSTEM_CALL(epoll_ctl, (int epoll, int operation, int descriptor, epoll_event* event),
                  (epoll, operation, descriptor, event))
COUNT_SYSTEM_CALL(epoll_wait, (int epoll, epoll_event* events, int count, int timeout_ms),
                  (epoll, events, count, timeout_ms))
COUNT_SYSTEM_CALL(recvmmsg,
                  (int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* timeout),
                  (descriptor, messages, count, flags, timeout))
COUNT_SYSTEM_CALL(sendmmsg, (int descriptor, mmsghdr* messages, unsigned count, int flags),
                  (descriptor, messages, count, flags))
COUNT_SYSTEM_CALL(timerfd_settime,
                  (int descriptor, int flags, const itimerspec* value, itimerspec* old_value),
                  (descriptor, flags, value, old_value))
COUNT_SYSTEM_CALL(write, (int descriptor, const void* bytes, size_t size),
                  (descriptor, bytes, size))
// NOLINTEND(bugprone-macro-parentheses,bugprone-reserved-identifier,readability-identifier-naming)

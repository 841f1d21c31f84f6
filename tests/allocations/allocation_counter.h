// Counts the calls of operator new and the system calls of an event loop. allocation_counter.cc
// replaces those functions.
#pragma once

#include <atomic>
#include <cstdint>

namespace coflow {

inline std::atomic<uint64_t> allocation_count = 0;
inline std::atomic<uint64_t> system_call_count = 0;
// The calls of a thread that sets it do not count.
inline thread_local bool is_uncounted_thread = false;

}  // namespace coflow

// Counts the calls of operator new, which allocation_counter.cc replaces.
#pragma once

#include <atomic>
#include <cstdint>

namespace coflow {

inline std::atomic<uint64_t> allocation_count = 0;
// The allocations of a thread that sets it do not count.
inline thread_local bool is_uncounted_thread = false;

}  // namespace coflow

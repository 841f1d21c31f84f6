// Process, socket and payload helpers of the comparison programs, which exit on the first error.
#pragma once

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/types.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "bench/allowed_cpus.h"
#include "harness/trace.h"

namespace coflow {

[[noreturn]] void ExitWithError(std::string_view message);
[[noreturn]] void ExitWithErrno(std::string_view operation);

// Returns `result`, or exits with errno if it is negative.
template <typename T>
T CheckSyscall(T result, std::string_view operation) {
  if (result < 0) ExitWithErrno(operation);
  return result;
}

template <typename T>
T CheckResult(Result<T> result, std::string_view operation) {
  if (!result) ExitWithError(fmt::format("{}: {}", operation, result.error().message));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

sockaddr_in ParseAddress(const std::string& ip_address, uint32_t port);
void BindSocket(int descriptor, const sockaddr_in& address);
sockaddr_in GetLocalAddress(int descriptor);
void SetSocketOption(int descriptor, int level, int name, int value);

// Runs `body` in a child process, which dies with the calling thread.
pid_t ForkChild(const std::function<void()>& body);
void KillChildren(std::span<const pid_t> process_ids);
// Sets the affinity mask of the calling thread.
void SetAllowedCpus(std::span<const int> cpus);
// Returns the bytes that the processes have sent to storage, or NaN without I/O accounting.
double GetWrittenBytes(std::span<const pid_t> process_ids);
// Returns the user and system time of all threads of the processes.
double GetCpuSeconds(std::span<const pid_t> process_ids);

Duration FromSeconds(double seconds);
// Returns the nearest-rank quantile in milliseconds. `samples` is sorted and not empty.
double GetQuantileMs(std::span<const Duration> samples, double quantile);

}  // namespace coflow

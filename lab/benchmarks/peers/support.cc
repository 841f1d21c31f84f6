#include "support.h"

#include <arpa/inet.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>

namespace coflow {

void ExitWithError(std::string_view message) {
  fmt::print(stderr, "{}: {}\n", program_invocation_short_name, message);
  _exit(1);
}

void ExitWithErrno(std::string_view operation) {
  ExitWithError(fmt::format("{}: {}", operation, std::strerror(errno)));
}

sockaddr_in ParseAddress(const std::string& ip_address, uint32_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (port > UINT16_MAX || inet_pton(AF_INET, ip_address.c_str(), &address.sin_addr) != 1) {
    ExitWithError(fmt::format("{}:{} is not an IPv4 address and port", ip_address, port));
  }
  return address;
}

void BindSocket(int descriptor, const sockaddr_in& address) {
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0) {
    ExitWithErrno(fmt::format("bind {}:{}", inet_ntoa(address.sin_addr), ntohs(address.sin_port)));
  }
}

sockaddr_in GetLocalAddress(int descriptor) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  CheckSyscall(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size),
               "getsockname");
  return address;
}

void SetSocketOption(int descriptor, int level, int name, int value) {
  if (setsockopt(descriptor, level, name, &value, sizeof(value)) < 0) {
    ExitWithErrno(fmt::format("setsockopt level {} name {} value {}", level, name, value));
  }
}

pid_t ForkChild(const std::function<void()>& body) {
  const pid_t parent = getpid();
  const pid_t child = CheckSyscall(fork(), "fork");
  if (child != 0) return child;
  CheckSyscall(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl PR_SET_PDEATHSIG");
  if (getppid() == parent) body();
  _exit(0);
}

Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void KillChildren(std::span<const pid_t> process_ids) {
  for (const pid_t process_id : process_ids) kill(process_id, SIGKILL);
  for (const pid_t process_id : process_ids) waitpid(process_id, nullptr, 0);
}

void SetAllowedCpus(std::span<const int> cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  CheckSyscall(sched_setaffinity(0, sizeof mask, &mask), "sched_setaffinity");
}

double GetWrittenBytes(std::span<const pid_t> process_ids) {
  double total = 0;
  for (const pid_t process_id : process_ids) {
    std::ifstream counters(fmt::format("/proc/{}/io", process_id));
    double value = 0;
    for (std::string name; name != "write_bytes:";) {
      if (!(counters >> name >> value)) return NAN;
    }
    total += value;
  }
  return total;
}

double GetCpuSeconds(std::span<const pid_t> process_ids) {
  double seconds = 0;
  for (const pid_t process_id : process_ids) {
    clockid_t clock = 0;
    timespec used{};
    if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &used) != 0) {
      ExitWithError(fmt::format("cannot read the CPU clock of process {}", process_id));
    }
    seconds += static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
  }
  return seconds;
}

double GetQuantileMs(std::span<const Duration> samples, double quantile) {
  const auto rank = static_cast<size_t>(std::ceil(quantile * static_cast<double>(samples.size())));
  return ToSeconds(samples[std::max<size_t>(rank, 1) - 1]) * 1e3;
}

}  // namespace coflow

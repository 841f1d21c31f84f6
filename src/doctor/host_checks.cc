#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstring>

#include "doctor/checks.h"

namespace coflow {
namespace {

constexpr size_t kSyncCount = 32;
constexpr size_t kBlockBytes = 4096;
// A quarter of a 20 ms timeout.
constexpr double kSlowSyncMs = 5;
constexpr double kLowFreeBytes = 1e9;

Finding CheckSocketBuffer(const nlohmann::json& info) {
  const auto effective = info.at("socket_buffer_bytes").get<uint64_t>();
  const auto requested = info.at("requested_socket_buffer_bytes").get<uint64_t>();
  const auto drop_count = info.at("link").at("link_socket_receive_drops").get<uint64_t>();
  Finding finding{"socket_buffers", Severity::kOk,
                  fmt::format("the receive buffer holds {} bytes of {} requested; the kernel has "
                              "dropped {} packets",
                              effective, requested, drop_count)};
  // The kernel's accounting overhead takes up to half of a buffer that was granted in full.
  if (effective * 2 < requested) {
    finding.severity = Severity::kWarning;
    finding.remedy = fmt::format(
        "Run `sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}`, add both to /etc/sysctl.d, "
        "and restart coflowd.",
        requested);
  } else if (drop_count > 0) {
    finding.severity = Severity::kWarning;
    finding.remedy =
        "If the drops keep rising, raise socket_buffer_bytes in the cluster file, or give coflowd "
        "more CPU.";
  }
  return finding;
}

// Overwrites allocated blocks, as the log does, so that a sync carries no metadata.
Finding CheckSyncLatency(const std::filesystem::path& directory) {
  const auto make_warning = [&] {
    return Finding{
        "sync_latency", Severity::kWarning,
        fmt::format("cannot measure in {}: {}", directory.string(), std::strerror(errno)),
        "Run as root or as the daemon's user, and check the free space."};
  };
  const int descriptor = open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_warning();
  const absl::Cleanup closer = [&] { close(descriptor); };
  const std::vector<char> blocks(kSyncCount * kBlockBytes, 1);
  if (write(descriptor, blocks.data(), blocks.size()) != std::ssize(blocks) ||
      fsync(descriptor) != 0) {
    return make_warning();
  }
  std::array<double, kSyncCount> latencies_ms{};
  for (size_t index = 0; index < kSyncCount; ++index) {
    const Time start = Clock::now();
    if (pwrite(descriptor, blocks.data(), kBlockBytes, index * kBlockBytes) != kBlockBytes ||
        fdatasync(descriptor) != 0) {
      return make_warning();
    }
    latencies_ms[index] = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
  }
  std::ranges::sort(latencies_ms);
  const double median_ms = latencies_ms[kSyncCount / 2];
  Finding finding{"sync_latency", Severity::kOk,
                  fmt::format("median {:.2f} ms, maximum {:.2f} ms over {} syncs", median_ms,
                              latencies_ms.back(), kSyncCount)};
  if (median_ms > kSlowSyncMs) {
    finding.severity = Severity::kWarning;
    finding.remedy = fmt::format(
        "Every coflow waits for syncs before it is complete. Move data_directory to a faster or "
        "less busy disk, or keep timeouts well above {:.0f} ms.",
        4 * median_ms);
  }
  return finding;
}

// A write to a frozen or hung file system cannot be interrupted, and its process cannot even exit.
// So a child process measures, and is abandoned after a timeout.
Finding CheckSyncLatencyWithTimeout(const std::filesystem::path& directory) {
  constexpr int kTimeoutMs = 10'000;
  std::array<int, 2> pipe_ends{-1, -1};
  const pid_t child = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child == 0) {
    // The child must not keep the caller's output or its connection open.
    dup2(pipe_ends[1], STDOUT_FILENO);
    close_range(STDERR_FILENO, ~0U, 0);
    const Finding finding = CheckSyncLatency(directory);
    const std::string text = fmt::format("{}\n{}", finding.remedy, finding.message);
    _exit(write(STDOUT_FILENO, text.data(), text.size()) < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
  }
  close(pipe_ends[1]);
  const absl::Cleanup closer = [&] { close(pipe_ends[0]); };
  if (child < 0) {
    return {"sync_latency", Severity::kWarning, "cannot start a process to measure it",
            "Check this user's limits on processes and open files."};
  }
  pollfd entry{.fd = pipe_ends[0], .events = POLLIN};
  std::string text(PIPE_BUF, '\0');
  const ssize_t size =
      poll(&entry, 1, kTimeoutMs) > 0 ? read(entry.fd, text.data(), text.size()) : 0;
  kill(child, SIGKILL);
  waitpid(child, nullptr, size > 0 ? 0 : WNOHANG);
  if (size <= 0) {
    return {
        "sync_latency", Severity::kFailure,
        fmt::format("{} syncs in {} did not finish within {} ms", kSyncCount, directory.string(),
                    kTimeoutMs),
        "The file system is frozen, or its disk is stalled or overloaded; see the kernel's log."};
  }
  text.resize(size);
  const size_t remedy_size = text.find('\n');
  return {"sync_latency", remedy_size == 0 ? Severity::kOk : Severity::kWarning,
          text.substr(remedy_size + 1), text.substr(0, remedy_size)};
}

}  // namespace

std::vector<Finding> CheckDaemon(const nlohmann::json& info) {
  const std::string identity =
      fmt::format("coflowd {} runs as {}", info.at("version").get<std::string>(),
                  info.at("host_name").get<std::string>());
  Finding daemon{"daemon", Severity::kOk, identity};
  if (info.contains("fencing_error")) {
    daemon = {"daemon", Severity::kFailure,
              identity + ", but " + info.at("fencing_error").get<std::string>(),
              "Stop this daemon if another one runs with its id, and otherwise restart it."};
  } else if (!info.at("write_error").is_null()) {
    daemon = {"daemon", Severity::kFailure,
              identity + " but cannot write: " + info.at("write_error").get<std::string>(),
              "Free space in data_directory, or repair its disk."};
  } else if (info.at("is_draining").get<bool>()) {
    daemon = {"daemon", Severity::kWarning,
              identity + " and is draining, so it refuses new coflows",
              "Run `coflow undrain` when the maintenance is over."};
  }
  return {daemon, CheckSocketBuffer(info)};
}

std::vector<Finding> CheckServices(const nlohmann::json& info) {
  const nlohmann::json services = info.value("services", nlohmann::json::array());
  std::vector<Finding> findings;
  size_t checked_count = 0;
  for (const nlohmann::json& service : services) {
    checked_count += service.count("stuck_workers");  // A daemon of 0.6.0 omits it.
    const auto stuck_count = service.value<uint32_t>("stuck_workers", 0);
    if (stuck_count == 0) continue;
    const auto worker_count = service.at("workers").get<uint32_t>();
    const auto version = service.value<std::string>("version", "");
    findings.push_back(
        {"services", stuck_count >= worker_count ? Severity::kFailure : Severity::kWarning,
         fmt::format(
             "service {:?}{} of uid {} is stuck: {} of {} workers run calls that have expired",
             service.at("name").get<std::string>(),
             version.empty() ? "" : fmt::format(" in version {:?}", version),
             service.at("owner_uid").get<uint32_t>(), stuck_count, worker_count),
         "Its handler is blocked, or its process is stopped. Take a stack trace, and restart it."});
  }
  if (findings.empty() && checked_count > 0)
    findings.push_back(
        {"services", Severity::kOk, fmt::format("none of {} is stuck", checked_count)});
  return findings;
}

std::vector<Finding> CheckDisk(const std::filesystem::path& data_directory) {
  struct statfs status {};
  if (statfs(data_directory.c_str(), &status) != 0) {
    return {{"disk", Severity::kWarning,
             fmt::format("cannot examine {}: {}", data_directory.string(), std::strerror(errno)),
             "Run as root or as the daemon's user, in the daemon's mount namespace."}};
  }
  const double free_bytes =
      static_cast<double>(status.f_bavail) * static_cast<double>(status.f_frsize);
  Finding disk{"disk", Severity::kOk,
               fmt::format("{} has {:.1f} GB free", data_directory.string(), free_bytes / 1e9)};
  if (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC) {
    disk = {"disk", Severity::kWarning, disk.message + ", but is in memory, so a reboot erases it",
            "Set data_directory to a directory on a local disk."};
  } else if (free_bytes < kLowFreeBytes) {
    disk.severity = Severity::kWarning;
    disk.remedy = "Free space, or release complete coflows; a full disk refuses new ones.";
  }
  return {disk, CheckSyncLatencyWithTimeout(data_directory)};
}

}  // namespace coflow

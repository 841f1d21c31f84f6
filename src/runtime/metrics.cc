#include "runtime/metrics.h"

#include <unistd.h>

#include <fstream>

namespace coflow {
namespace {

uint64_t GetCpuNanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

uint64_t GetResidentBytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::vector<Metric> ListServiceMetrics(const ServiceReport& service) {
  const auto count_ns = [](Duration time) { return static_cast<uint64_t>(time.count()); };
  return {
      {"service", "processes", "Registrations of the service", false, service.process_count},
      {"service", "workers", "Workers of those registrations", false, service.worker_count},
      {"service", "running_calls", "Calls that hold a worker", false, service.running_count},
      {"service", "queued_calls", "Calls that wait for a worker", false, service.queued_count},
      {"service", "stuck_workers", "Workers that still run a call 1 s after its timeout", false,
       service.stuck_worker_count},
      {"service", "is_stalled", "1 while no worker finishes its call", false, service.is_stalled},
      {"service", "is_outlier", "1 while leads avoid the service here", false, service.is_outlier},
      {"service", "mean_queue_time_ns", "Recent calls' wait for a worker", false,
       count_ns(service.mean_queue_time)},
      {"service", "mean_handler_time_ns", "Recent calls' time on a worker", false,
       count_ns(service.mean_handler_time)},
  };
}

std::vector<Metric> ListMetrics(const NodeMetrics& node, const LinkCounters& link,
                                const StoreMetrics& store, const LoopMetrics& loop) {
  std::vector<Metric> metrics{
      {"store", "log_disk_bytes", "Size of the log's files", false, store.log_disk_bytes},
      {"store", "blob_disk_bytes", "Size of large flows' files", false, store.blob_disk_bytes},
      {"store", "live_log_bytes", "Log bytes that are still needed", false, store.live_log_bytes},
      {"store", "cached_bytes", "Durable payload bytes kept in memory", false, store.cached_bytes},
      {"store", "log_sync_count", "Syncs of the log", true, store.log_sync_count},
      {"store", "blob_sync_count", "Syncs of large flows' files", true, store.blob_sync_count},
      {"store", "log_written_bytes", "Bytes written to the log", true, store.log_written_bytes},
      {"store", "relocated_bytes", "Log bytes copied by compaction", true, store.relocated_bytes},
      {"store", "write_error_count", "Failed writes and syncs", true, store.write_error_count},
      {"store", "is_failing", "1 while writes fail", false, loop.has_write_error},
      {"process", "cpu_ns", "User and system CPU time", true, GetCpuNanoseconds()},
      {"process", "rss_bytes", "Resident memory", false, GetResidentBytes()},
      {"process", "client_count", "Connected clients", false, loop.client_count},
      {"process", "wakeups", "Iterations of the event loop", true, loop.wakeups},
      {"process", "is_draining", "1 while new coflows are refused", false, loop.is_draining},
  };
#define COFLOW_ADD_COUNTER(name, help) metrics.push_back({"node", #name, help, true, node.name});
#define COFLOW_ADD_GAUGE(name, help) metrics.push_back({"node", #name, help, false, node.name});
#define COFLOW_ADD_LINK(name, help) metrics.push_back({"link", #name, help, true, link.name});
  COFLOW_NODE_COUNTERS(COFLOW_ADD_COUNTER)
  COFLOW_NODE_GAUGES(COFLOW_ADD_GAUGE)
  COFLOW_LINK_COUNTERS(COFLOW_ADD_LINK)
#undef COFLOW_ADD_COUNTER
#undef COFLOW_ADD_GAUGE
#undef COFLOW_ADD_LINK
  return metrics;
}

}  // namespace coflow

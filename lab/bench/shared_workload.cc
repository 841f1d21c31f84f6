#include "bench/shared_workload.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "ipc/descriptor.h"

// The file is a sequence of arrays. Each is its 8-byte element count, its elements, and padding to
// a multiple of 8 bytes.
namespace coflow {
namespace {

size_t ComputeArrayPadding(size_t size) { return (8 - size % 8) % 8; }

template <typename T>
void WriteArray(std::ostream& file, std::span<const T> elements) {
  static_assert(std::is_trivially_copyable_v<T>);
  const uint64_t count = elements.size();
  file.write(reinterpret_cast<const char*>(&count), sizeof count);
  file.write(reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
  file << std::string(ComputeArrayPadding(elements.size_bytes()), '\0');
}

// Returns no elements, and empties `input`, if it is too short.
template <typename T>
std::span<const T> TakeArray(Bytes& input) {
  const Bytes bytes = std::exchange(input, {});
  if (bytes.size() < sizeof(uint64_t) || ComputeArrayPadding(bytes.size()) != 0) return {};
  const uint64_t count = *reinterpret_cast<const uint64_t*>(bytes.data());
  const Bytes body = bytes.subspan(sizeof count);
  if (count > body.size() / sizeof(T)) return {};
  input = body.subspan(count * sizeof(T) + ComputeArrayPadding(count * sizeof(T)));
  return {reinterpret_cast<const T*>(body.data()), count};
}

}  // namespace

Result<> WriteSharedWorkload(const WorkloadOptions& workload, const ReplayOptions& options,
                             const Trace& trace, const std::filesystem::path& path) {
  const std::vector<uint8_t> metadata =
      nlohmann::json::to_cbor({{"workload", workload},
                               {"has_work", trace.has_work},
                               {"expect_faults", options.expect_faults},
                               {"audit_delay_ns", options.audit_delay.count()}});
  std::ofstream file(path, std::ios::binary);
  WriteArray<TraceCoflow>(file, trace.coflows);
  WriteArray<TraceFlow>(file, trace.flows);
  WriteArray(file, GetContentPattern());
  WriteArray<uint8_t>(file, metadata);
  if (file.flush()) return {};
  return ipc::MakeSystemError(errno, "cannot write " + path.string());
}

Result<SharedWorkload> MapSharedWorkload(const std::filesystem::path& path) {
  const ipc::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  void* address = MAP_FAILED;
  if (file.IsOpen() && fstat(file.Get(), &status) == 0) {
    // Page faults during the run would count as the job's CPU time.
    address = mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.Get(), 0);
  }
  if (address == MAP_FAILED) return ipc::MakeSystemError(errno, "cannot map " + path.string());
  Bytes input(static_cast<const std::byte*>(address), status.st_size);
  const auto coflows = TakeArray<TraceCoflow>(input);
  const auto flows = TakeArray<TraceFlow>(input);
  const auto pattern = TakeArray<std::byte>(input);
  try {
    const auto metadata = nlohmann::json::from_cbor(TakeArray<uint8_t>(input));
    const WorkloadOptions workload = metadata.at("workload");
    SetContentPattern(pattern);
    return SharedWorkload{{.host_count = workload.host_count,
                           .replica_count = workload.job.replica_count,
                           .replica_layout = workload.job.replica_layout,
                           .has_work = metadata.at("has_work"),
                           .coflows = {coflows.begin(), coflows.end()},
                           .mapped_flows = flows},
                          {.seed = workload.seed,
                           .expect_faults = metadata.at("expect_faults"),
                           .audit_delay = Duration(metadata.at("audit_delay_ns").get<int64_t>()),
                           .job = workload.job}};
  } catch (const nlohmann::json::exception&) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a workload of `coflow bench`",
                     path.string());
  }
}

}  // namespace coflow

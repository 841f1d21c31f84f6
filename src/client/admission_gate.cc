#include "client/admission_gate.h"

#include <map>

#include "base/process_local.h"

namespace coflow {
namespace {

struct SharedGates {
  std::mutex mutex;
  std::map<std::pair<std::string, uint32_t>, std::shared_ptr<AdmissionGate>> gates;
};

}  // namespace

std::shared_ptr<AdmissionGate> AdmissionGate::GetShared(const std::string& socket_path,
                                                        uint32_t uid) {
  auto& [mutex, gates] = GetProcessLocal<SharedGates>();
  const std::lock_guard lock(mutex);
  std::erase_if(gates, [now = Clock::now()](const auto& entry) {
    return entry.second.use_count() == 1 && now >= entry.second->expiry_.load();
  });
  std::shared_ptr<AdmissionGate>& gate = gates[{socket_path, uid}];
  if (!gate) gate = std::make_shared<AdmissionGate>();
  return gate;
}

}  // namespace coflow

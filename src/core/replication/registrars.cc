#include "core/replication/registrars.h"

#include <algorithm>

namespace coflow {
namespace {

size_t GetRecoveryQuorumSize(const Registrars& registrars) { return (registrars.size() + 1) / 2; }

std::vector<HostId> ListMissingHosts(const Registrars& registrars, RegistrarPredicate predicate) {
  std::vector<HostId> hosts;
  for (const Registrar& registrar : registrars) {
    if (!predicate(registrar)) hosts.push_back(registrar.host);
  }
  return hosts;
}

}  // namespace

void AddRegistrar(Registrars& registrars, HostId host, DirectoryId directory_id) {
  if (directory_id != 0 && registrars.size() < kRegistrarCount &&
      FindRegistrar(registrars, host) == nullptr) {
    registrars.push_back({host, static_cast<uint32_t>(directory_id & Registrar::kDirectoryMask)});
  }
}

const Registrar* FindRegistrar(const Registrars& registrars, HostId host) {
  const auto found = std::ranges::find(registrars, host, &Registrar::host);
  return found == registrars.end() ? nullptr : &*found;
}

bool HasDirectory(const Registrar& registrar, DirectoryId directory_id) {
  return (directory_id & Registrar::kDirectoryMask) == registrar.directory_bits;
}

std::vector<HostId> ListRegistrarsMissingForRecovery(const Registrars& registrars,
                                                     const Membership& membership,
                                                     RegistrarPredicate predicate) {
  std::vector<HostId> hosts = ListMissingHosts(registrars, [&](const Registrar& registrar) {
    return predicate(registrar) || membership.IsRemoved(registrar.host);
  });
  if (registrars.size() - hosts.size() >= GetRecoveryQuorumSize(registrars)) hosts.clear();
  return hosts;
}

std::vector<HostId> ListRegistrarsMissingForTakeover(const Registrars& registrars,
                                                     bool is_uninterrupted,
                                                     RegistrarPredicate predicate) {
  const size_t margin = is_uninterrupted ? 0 : 1;
  std::vector<HostId> hosts = ListMissingHosts(registrars, predicate);
  if (hosts.size() + margin < GetRecoveryQuorumSize(registrars)) hosts.clear();
  return hosts;
}

}  // namespace coflow

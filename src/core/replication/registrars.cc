#include "core/replication/registrars.h"

#include <algorithm>

namespace coflow {

Registrar MakeRegistrar(HostId host, DirectoryId directory_id) {
  return {host, static_cast<uint32_t>(directory_id & Registrar::kDirectoryMask)};
}

void AddRegistrar(Registrars& registrars, HostId host, DirectoryId directory_id) {
  if (directory_id != 0 && registrars.size() < kRegistrarCount &&
      FindRegistrar(registrars, host) == nullptr) {
    registrars.push_back(MakeRegistrar(host, directory_id));
  }
}

const Registrar* FindRegistrar(const Registrars& registrars, HostId host) {
  const auto found = std::ranges::find(registrars, host, &Registrar::host);
  return found == registrars.end() ? nullptr : &*found;
}

bool HasDirectory(const Registrar& registrar, DirectoryId directory_id) {
  return (directory_id & Registrar::kDirectoryMask) == registrar.directory_bits;
}

bool HaveSameHosts(const Registrars& registrars, const Registrars& other) {
  return std::ranges::is_permutation(registrars, other, {}, &Registrar::host, &Registrar::host);
}

std::vector<HostId> ListMissingRegistrars(Quorum quorum, const Registrars& registrars,
                                          RegistrarPredicate predicate) {
  std::vector<HostId> hosts;
  for (const Registrar& registrar : registrars) {
    if (!predicate(registrar)) hosts.push_back(registrar.host);
  }
  if (registrars.size() - hosts.size() >= GetQuorumSize(quorum, registrars.size())) hosts.clear();
  return hosts;
}

bool HasUnknownRegistrars(const WitnessSet& stored_set, const WitnessSet& recovered_set) {
  const Registrars& newest = (stored_set.next ? *stored_set.next : stored_set.current).registrars;
  return recovered_set.HasRegistrars() && !newest.empty() &&
         !HoldsForEitherSide(recovered_set, [&](const Voters& voters) {
           return HaveSameHosts(voters.registrars, newest);
         });
}

}  // namespace coflow

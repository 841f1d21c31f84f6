#include "core/directory/lost_hosts.h"

namespace coflow {
namespace {

struct ContactBudget {
  double rate_per_lost_host = 0;  // Of all live hosts together.
  size_t max_count = 0;           // Of one live host.
};

// By LostHosts::Kind.
constexpr std::array<ContactBudget, 3> kContactBudgets{{{4, 8}, {4, 8}, {0.5, 4}}};

}  // namespace

std::vector<HostId> LostHosts::DrawContacts(NodeServices& services, size_t peer_count) const {
  std::vector<HostId> contacts;
  for (size_t kind = 0; kind < hosts_.size(); ++kind) {
    const absl::btree_set<HostId>& hosts = hosts_[kind];
    if (hosts.empty()) continue;
    const auto [rate, max_count] = kContactBudgets[kind];
    const double mean_count =
        rate * static_cast<double>(hosts.size()) / static_cast<double>(peer_count + 1);
    const size_t count = std::min(
        {static_cast<size_t>(mean_count + std::generate_canonical<double, 32>(services.random)),
         max_count, hosts.size()});
    if (count == 0) continue;
    auto host = std::next(hosts.begin(), static_cast<ptrdiff_t>(services.random() % hosts.size()));
    for (size_t index = 0; index < count; ++index) {
      contacts.push_back(*host);
      if (++host == hosts.end()) host = hosts.begin();
    }
  }
  return contacts;
}

}  // namespace coflow

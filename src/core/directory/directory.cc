#include "core/directory/directory.h"

#include "base/error.h"

namespace coflow {

Directory::Directory(NodeServices& services, Transmitter& /*transmitter*/, Peers& /*peers*/)
    : services_(services), publication_timer_(services.timers, [this] {
        for (const auto& callback : std::exchange(publication_callbacks_, {})) callback();
      }) {}

std::vector<ShardRegistration> Directory::ListOwnRegistrations() const {
  std::vector<ShardRegistration> list;
  for (const auto& [id, registration] : registrations_) list.push_back(registration);
  return list;
}

Result<> Directory::SetRegistration(uint64_t id, ShardRegistration registration) {
  size_t user_bytes = Encode(registration).size();
  size_t total_bytes = user_bytes;
  for (const auto& [other_id, other] : registrations_) {
    const size_t size = other_id == id ? 0 : Encode(other).size();
    total_bytes += size;
    if (other.owner_uid == registration.owner_uid) user_bytes += size;
  }
  if (user_bytes > kMaxUserRecordBytes || total_bytes > kMaxRecordBytes) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the registrations on host {} would take {} bytes, and {} of them for uid {}; "
                     "the limits are {} and {}",
                     services_.options.host, total_bytes, user_bytes, registration.owner_uid,
                     kMaxRecordBytes, kMaxUserRecordBytes);
  }
  const std::vector<ShardRegistration> old_list = ListOwnRegistrations();
  registrations_[id] = std::move(registration);
  index_.ReplaceRegistrations(services_.now, services_.options.host, old_list,
                              ListOwnRegistrations());
  ++change_count_;
  return {};
}

void Directory::RemoveRegistration(uint64_t id) {
  const std::vector<ShardRegistration> old_list = ListOwnRegistrations();
  if (registrations_.erase(id) == 0) return;
  index_.ReplaceRegistrations(services_.now, services_.options.host, old_list,
                              ListOwnRegistrations());
  ++change_count_;
}

void Directory::RunWhenPublished(std::function<void()> callback) {
  publication_callbacks_.push_back(std::move(callback));
  publication_timer_.Set(services_.now);
}

const ServiceEntry* Directory::FindService(uint32_t owner_uid, std::string_view service) {
  return index_.FindService(owner_uid, service);
}

bool Directory::ContainsHost(HostId host) const {
  return services_.options.membership->Contains(host);
}

bool Directory::IsInOwnZone(HostId host) const {
  const FailureDomains& domains = services_.options.membership->domains;
  return domains.GetZone(host) != kNoZone &&
         domains.GetZone(host) == domains.GetZone(services_.options.host);
}

}  // namespace coflow

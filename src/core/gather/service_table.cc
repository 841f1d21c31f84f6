#include "core/gather/service_table.h"

#include "base/error.h"

namespace coflow {

Result<> ServiceTable::Register(RequestHandle handle, uint32_t uid, ServeRequest request) {
  const auto first = services_.lower_bound(ServiceNameView(uid, ""));
  const auto last = std::find_if(first, services_.end(),
                                 [&](const auto& entry) { return entry.first.first != uid; });
  if (std::cmp_greater_equal(std::distance(first, last), kMaxServicesPerUser)) {
    return MakeError(ErrorCode::kResourceExhausted, "uid {} already has {} services on host {}",
                     uid, kMaxServicesPerUser, host_);
  }
  std::ranges::sort(request.options.allowed_uids);
  if (!services_.try_emplace({uid, request.service}, Service{handle, std::move(request.options)})
           .second) {
    return MakeError(ErrorCode::kConflict, "uid {} already serves {:?} on host {}", uid,
                     request.service, host_);
  }
  return {};
}

size_t ServiceTable::Unregister(ClientId client, std::optional<uint64_t> request_id) {
  return std::erase_if(services_, [&](const auto& entry) {
    const RequestHandle& handle = entry.second.handle;
    return handle.client == client && (!request_id || handle.request_id == *request_id);
  });
}

Result<Service*> ServiceTable::Authorize(ServiceNameView name, uint32_t caller_uid) {
  const auto found = services_.find(name);
  if (found == services_.end()) {
    return MakeError(ErrorCode::kNotFound, "uid {} does not serve {:?} on host {}", name.first,
                     name.second, host_);
  }
  const ServeOptions& options = found->second.options;
  if (caller_uid != 0 && caller_uid != name.first && !options.allow_all_users &&
      !std::ranges::binary_search(options.allowed_uids, caller_uid)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "uid {} may not call service {:?} of uid {} on host {}", caller_uid,
                     name.second, name.first, host_);
  }
  return &found->second;
}

}  // namespace coflow

#include "core/gather/service_table.h"

#include "base/check.h"
#include "base/error.h"

namespace coflow {
namespace {

void AppendCalls(std::vector<Call*>& calls, const std::vector<Call*>& more_calls) {
  calls.insert(calls.end(), more_calls.begin(), more_calls.end());
}

}  // namespace

Result<> ServiceTable::Register(RequestHandle handle, uint32_t uid, ServeRequest request) {
  // Without the time, a renewal could restore an access list that a newer process has replaced.
  if (!HasServeTime(handle.request_id)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the registration of service {:?} has no time; upgrade the program's coflow "
                     "library to 0.6.0 or later",
                     request.service);
  }
  const auto registration_count = std::ranges::count(
      registrations_, uid, [](const auto& entry) { return entry.second->first.first; });
  if (std::cmp_greater_equal(registration_count, kMaxRegistrationsPerUser)) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "uid {} already has {} registrations of services on host {}", uid,
                     kMaxRegistrationsPerUser, services_.options.host);
  }
  const auto [position, is_new] = registrations_.try_emplace({handle.client, handle.request_id});
  if (!is_new) {
    return MakeError(ErrorCode::kConflict, "request_id {} names a service", handle.request_id);
  }
  const ServiceKey key = ComputeServiceKey(uid, request.service);
  position->second =
      services_by_name_
          .try_emplace({uid, request.service}, services_, changed_services_, outliers_, key)
          .first;
  if (ended_services_.erase(key) > 0) outliers_.ReportRestart(key);
  Service& service = position->second->second;
  services_by_key_[key] = &service;
  service.pool.Register(handle, std::move(request));
  service.RequestPoll();
  return {};
}

ServiceTable::RegistrationRange ServiceTable::FindRegistrations(
    ClientId client, std::optional<uint64_t> request_id) {
  return {registrations_.lower_bound({client, request_id.value_or(0)}),
          registrations_.upper_bound({client, request_id.value_or(UINT64_MAX)})};
}

std::vector<Call*> ServiceTable::Retire(ClientId client, std::optional<uint64_t> request_id) {
  std::vector<Call*> calls;
  for (const auto& [handle, entry] : FindRegistrations(client, request_id)) {
    Service& service = entry->second;
    service.pool.Retire({client, handle.second});
    if (service.pool.GetWorkerCount() == 0) AppendCalls(calls, service.queue.TakeCalls());
  }
  return calls;
}

std::vector<Call*> ServiceTable::Unregister(ClientId client, std::optional<uint64_t> request_id,
                                            absl::FunctionRef<void(Call&)> on_requeue) {
  std::vector<Call*> calls;
  const auto registrations = FindRegistrations(client, request_id);
  for (const auto& [handle, entry] : registrations) {
    Service& service = entry->second;
    // A client that stops gracefully has not started the calls that it leaves. Those of another
    // may have crashed it, so no further process of this host gets them.
    const bool is_graceful = !service.pool.Retire({client, handle.second});
    for (Call* call : service.pool.Unregister({client, handle.second})) {
      if (!is_graceful) {
        calls.push_back(call);
        continue;
      }
      SetState(call->state, CallState::kWaiting);
      on_requeue(*call);
      service.queue.Insert(*call);
      service.RequestPoll();
    }
    if (service.pool.GetWorkerCount() == 0) AppendCalls(calls, service.queue.TakeCalls());
    if (service.pool.HasRegistrations()) continue;
    std::erase(changed_services_, &service);
    if (ended_services_.size() == kMaxRegistrationsPerUser) ended_services_.clear();
    ended_services_.insert(service.health.GetKey());
    services_by_key_.erase(service.health.GetKey());
    services_by_name_.erase(entry);
  }
  registrations_.erase(registrations.begin(), registrations.end());
  return calls;
}

Result<Service*> ServiceTable::Authorize(ServiceNameView name, uint32_t caller_uid) {
  const HostId host = services_.options.host;
  const auto found = services_by_name_.find(name);
  if (found == services_by_name_.end()) {
    return MakeError(ErrorCode::kNotFound, "uid {} does not serve {:?} on host {}", name.first,
                     name.second, host);
  }
  const AccessList* list = found->second.pool.FindAccessList();
  if (list == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "service {:?} of uid {} is stopping on host {}",
                     name.second, name.first, host);
  }
  if (caller_uid == 0 || caller_uid == name.first) return &found->second;
  if (const AccessList* awaited = found->second.pool.FindAwaitedAccessList();
      awaited != nullptr && awaited->Allows(caller_uid) != list->Allows(caller_uid)) {
    return MakeError(ErrorCode::kUnavailable,
                     "the process that decides whether uid {} may call service {:?} of uid {} on "
                     "host {} has not reconnected",
                     caller_uid, name.second, name.first, host);
  }
  if (!list->Allows(caller_uid)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "uid {} may not call service {:?} of uid {} on host {}", caller_uid,
                     name.second, name.first, host);
  }
  return &found->second;
}

Service* ServiceTable::Find(ServiceKey key) {
  const auto found = services_by_key_.find(key);
  return found == services_by_key_.end() ? nullptr : found->second;
}

Service* ServiceTable::FindServiceOfCall(ClientId client, uint64_t call_id) {
  for (const auto& [handle, entry] : FindRegistrations(client, std::nullopt)) {
    if (entry->second.pool.HasDelivered(client, call_id)) return &entry->second;
  }
  return nullptr;
}

void ServiceTable::HandleDeferral(ClientId client, uint64_t call_id) {
  Service* service = FindServiceOfCall(client, call_id);
  if (service == nullptr) return;
  service->pool.HandleDeferral(call_id);
  service->RequestPoll();
}

Call* ServiceTable::HandleAnswer(ClientId client, const AnswerRequest& answer) {
  Service* service = FindServiceOfCall(client, answer.call_id);
  if (service == nullptr) return nullptr;
  service->RequestPoll();
  return service->pool.HandleAnswer(answer);
}

WorkerEvents ServiceTable::Poll() {
  WorkerEvents events;
  for (Service* service : changed_services_) {
    service->is_poll_due = false;
    service->queue.Poll(events);
  }
  changed_services_.clear();
  return events;
}

std::vector<ServiceReport> ServiceTable::ListServices() const {
  std::vector<ServiceReport> reports;
  for (const auto& [name, service] : services_by_name_) {
    ServiceReport& report = reports.emplace_back(ServiceReport{name.second, name.first});
    service.pool.FillReport(report);
    report.queued_count += service.queue.GetSize();
    report.is_stalled = service.health.IsStalled();
    report.is_outlier = service.health.IsOutlier();
  }
  return reports;
}

}  // namespace coflow

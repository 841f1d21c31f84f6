#include "core/gather/service_table.h"

#include "base/check.h"
#include "base/error.h"

namespace coflow {

Result<> ServiceTable::Register(RequestHandle handle, uint32_t uid, ServeRequest request) {
  // Without the time, a renewal could restore an access list that a newer process has replaced.
  if (!HasServeTime(handle.request_id)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the registration of service {:?} has no time; upgrade the program's coflow "
                     "library to 0.6.0 or later",
                     request.service);
  }
  const auto registration_count = std::ranges::count(
      registrations_, uid, [](const auto& entry) { return entry.second->owner_uid; });
  if (std::cmp_greater_equal(registration_count, kMaxRegistrationsPerUser)) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "uid {} already has {} registrations of services on host {}", uid,
                     kMaxRegistrationsPerUser, services_.options.host);
  }
  if (registrations_.contains({handle.client, handle.request_id}))
    return MakeError(ErrorCode::kConflict, "request_id {} names a service", handle.request_id);
  ApplyUpdate({}, request);
  if (auto published = Publish(++last_service_id_, uid, request); !published) return published;
  ReplyWhenPublished(handle, request);
  std::list<Service>& namesakes = services_by_name_[{uid, request.service}];
  const auto shared = std::ranges::find_if(namesakes, [&](const Service& service) {
    return !request.has_own_queue && !service.declaration.has_own_queue;
  });
  Service& service = shared != namesakes.end()
                         ? *shared
                         : namesakes.emplace_back(services_, changed_services_, outliers_,
                                                  last_service_id_, uid, request);
  registrations_[{handle.client, handle.request_id}] = &service;
  services_by_id_[service.id] = &service;
  const ServiceKey key = service.health.GetKey();
  if (ended_services_.erase(key) > 0) outliers_.ReportRestart(key);
  service.pool.Register(handle, std::move(request));
  service.RequestPoll();
  return {};
}

Result<std::vector<Call*>> ServiceTable::Update(RequestHandle handle,
                                                ServiceUpdateRequest request) {
  const auto found = registrations_.find({handle.client, request.registration_id});
  if (found == registrations_.end() || found->second->pool.GetWorkerCount() == 0)
    return MakeError(ErrorCode::kNotFound, "the registration to update has been stopped");
  Service& service = *found->second;
  if (!service.declaration.has_own_queue) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "service {:?} cannot be updated, because it was registered with neither "
                     "shard_ids nor a version",
                     service.declaration.service);
  }
  ServeRequest declaration = service.declaration;
  ApplyUpdate(std::move(request.update), declaration);
  if (auto published = Publish(service.id, service.owner_uid, declaration); !published)
    return tl::unexpected(std::move(published.error()));
  ReplyWhenPublished(handle, declaration);
  service.declaration = std::move(declaration);
  service.health.SetKey(service.ComputeKey());
  std::vector<Call*> calls;
  RerouteCalls(service, calls);
  return calls;
}

Result<> ServiceTable::Publish(uint64_t service_id, uint32_t uid, const ServeRequest& declaration) {
  const ServeOptions& options = declaration.options;
  if (options.shard_ids.empty()) {
    directory_.RemoveRegistration(service_id);
    return {};
  }
  return directory_.SetRegistration(
      service_id, {uid, declaration.service, options.version, options.weight, options.shard_ids});
}

// A process that has this reply may tell another to give up the shards.
void ServiceTable::ReplyWhenPublished(RequestHandle handle, const ServeRequest& declaration) {
  auto reply = [this, handle] { services_.environment.SendReply(handle, Done{}); };
  declaration.has_shard_ids ? directory_.RunWhenPublished(reply) : reply();
}

ServiceTable::ServiceMap::iterator ServiceTable::FindNamesakes(const Service& service) {
  return services_by_name_.find(ServiceNameView(service.owner_uid, service.declaration.service));
}

bool ServiceTable::RerouteCall(Call& call) {
  const Result<CallRoute> route = RouteCall(
      FindNamesakes(*call.service)->second,
      {call.spec.owner_uid, call.version, call.shard_id, !call.shard_id}, services_.options.host);
  // A call that had no declared shard may still name one in its payload.
  if (!route || route->shard_id != call.shard_id) return false;
  call.service = route->service;
  call.service_id = route->service->id;
  call.service->queue.Insert(call);
  call.service->RequestPoll();
  return true;
}

void ServiceTable::RerouteCalls(Service& service, std::vector<Call*>& unserved_calls) {
  for (Call* call : service.queue.TakeCalls()) {
    if (!RerouteCall(*call)) unserved_calls.push_back(call);
  }
}

void ServiceTable::EraseService(Service& service) {
  std::erase(changed_services_, &service);
  services_by_id_.erase(service.id);
  directory_.RemoveRegistration(service.id);
  const ServiceKey key = service.health.GetKey();
  const auto entry = FindNamesakes(service);
  std::list<Service>& namesakes = entry->second;
  namesakes.remove_if([id = service.id](const Service& other) { return other.id == id; });
  if (std::ranges::none_of(namesakes, [&](auto& other) { return other.health.GetKey() == key; })) {
    if (ended_services_.size() == kMaxRegistrationsPerUser) ended_services_.clear();
    ended_services_.insert(key);
  }
  if (namesakes.empty()) services_by_name_.erase(entry);
}

ServiceTable::RegistrationRange ServiceTable::FindRegistrations(
    ClientId client, std::optional<uint64_t> request_id) {
  return {registrations_.lower_bound({client, request_id.value_or(0)}),
          registrations_.upper_bound({client, request_id.value_or(UINT64_MAX)})};
}

std::vector<Call*> ServiceTable::Retire(ClientId client, std::optional<uint64_t> request_id) {
  std::vector<Call*> calls;
  for (const auto& [handle, entry] : FindRegistrations(client, request_id)) {
    Service& service = *entry;
    service.pool.Retire({client, handle.second});
    directory_.RemoveRegistration(service.id);
    if (service.pool.GetWorkerCount() == 0) RerouteCalls(service, calls);
  }
  return calls;
}

std::vector<Call*> ServiceTable::Unregister(ClientId client, std::optional<uint64_t> request_id,
                                            absl::FunctionRef<void(Call&)> on_requeue) {
  std::vector<Call*> calls;
  const auto registrations = FindRegistrations(client, request_id);
  for (const auto& [handle, entry] : registrations) {
    Service& service = *entry;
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
    if (service.pool.GetWorkerCount() == 0) RerouteCalls(service, calls);
    if (!service.pool.HasRegistrations()) EraseService(service);
  }
  registrations_.erase(registrations.begin(), registrations.end());
  return calls;
}

Result<CallRoute> ServiceTable::Route(const RequestBody& body, const CallTarget& target) {
  Result<CallRoute> route = FindRoute(body, target);
  if (route || route.error().code != ErrorCode::kNotFound) return route;
  ShardQuery query{body.service_owner_uid, AsText(body.service)};
  if (body.addressing == Addressing::kById) {
    query.version = body.version;
    query.shard_id = target.shard_id;
  }
  return tl::unexpected(directory_.ExplainRefusal(std::move(route.error()), query));
}

bool ServiceTable::HasUnversionedMatch(const RequestBody& body, const CallTarget& target) const {
  const auto found =
      services_by_name_.find(ServiceNameView(body.service_owner_uid, AsText(body.service)));
  return found != services_by_name_.end() &&
         ReadCallAddress(found->second, body, target).has_unversioned_match;
}

Result<CallRoute> ServiceTable::FindRoute(const RequestBody& body, const CallTarget& target) {
  const HostId host = services_.options.host;
  const ServiceNameView name(body.service_owner_uid, AsText(body.service));
  const auto found = services_by_name_.find(name);
  if (found == services_by_name_.end()) {
    return MakeError(
        ErrorCode::kNotFound, "uid {} does not serve {}{:?} on host {}", name.first,
        body.addressing == Addressing::kById ? fmt::format("shard {} of ", target.shard_id) : "",
        name.second, host);
  }
  // The header of the payload need not be decoded if it cannot matter.
  Service& first = found->second.front();
  if (body.addressing == Addressing::kByHost && found->second.size() == 1 &&
      !first.declaration.has_own_queue && !body.tree_version) {
    return AuthorizeCall(first, body.caller_uid, host).map([&] { return CallRoute{&first}; });
  }
  return RouteCall(found->second, ReadCallAddress(found->second, body, target), host);
}

Service* ServiceTable::Find(uint64_t service_id) {
  const auto found = services_by_id_.find(service_id);
  return found == services_by_id_.end() ? nullptr : found->second;
}

Call* ServiceTable::FindRunningCall(uint32_t uid, uint64_t call_id) {
  for (const auto& [handle, service] : registrations_) {
    if (service->owner_uid != uid) continue;
    if (Call* call = service->pool.FindCall(call_id)) return call;
  }
  return nullptr;
}

Service* ServiceTable::FindServiceOfCall(ClientId client, uint64_t call_id) {
  for (const auto& [handle, entry] : FindRegistrations(client, std::nullopt)) {
    if (entry->pool.HasDelivered(client, call_id)) return entry;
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
    last_polled_service_id_ = service->id;
    service->queue.Poll(events);
  }
  changed_services_.clear();
  return events;
}

// It has no room for many services, so it takes the one with the latest call.
void ServiceTable::ListHotState(CacheLineList& list) const {
  list.AddVectors(changed_services_);
  list.AddNodes(services_by_name_, registrations_);
  const auto found = services_by_id_.find(last_polled_service_id_);
  if (found == services_by_id_.end()) return;
  const Service& service = *found->second;
  list.AddRange(&service, 1);
  list.AddObjects(service.declaration.has_own_queue, service.is_poll_due, service.health);
  service.user_loads.ListHotState(list);
  service.pool.ListHotState(list);
  service.queue.ListHotState(list);
}

std::vector<ServiceReport> ServiceTable::ListServices() const {
  std::vector<ServiceReport> reports;
  for (const auto& [name, namesakes] : services_by_name_) {
    std::map<std::string_view, ServiceReport> reports_by_version;
    for (const Service& service : namesakes) {
      const ServeOptions& options = service.declaration.options;
      ServiceReport& report =
          reports_by_version
              .try_emplace(options.version, ServiceReport{name.second, name.first, options.version})
              .first->second;
      service.pool.FillReport(report);
      report.shard_count += options.shard_ids.size();
      report.queued_count += service.queue.GetSize();
      report.is_faulty |= service.health.IsFaulty();
      report.is_stalled |= service.health.IsStalled();
      report.is_outlier |= service.health.IsOutlier();
    }
    for (auto& [version, report] : reports_by_version) reports.push_back(std::move(report));
  }
  return reports;
}

}  // namespace coflow

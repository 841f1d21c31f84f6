// The services that local clients have registered.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "core/directory/directory.h"
#include "core/gather/call_routing.h"
#include "core/gather/service_name.h"

namespace coflow {

class ServiceTable {
 public:
  static constexpr size_t kMaxRegistrationsPerUser = 1024;

  ServiceTable(NodeServices& services, OutlierTable& outliers, Directory& directory)
      : services_(services), outliers_(outliers), directory_(directory) {}

  // Unless they fail, these two reply to `handle` once the change is published.
  Result<> Register(RequestHandle handle, uint32_t uid, ServeRequest request);
  // Returns the queued calls for shards or a version that this host no longer serves.
  Result<std::vector<Call*>> Update(RequestHandle handle, ServiceUpdateRequest request);
  // These apply to the registration of one request of `client`, or to all of its registrations.
  // They return the unanswered calls that no worker is left to answer.
  std::vector<Call*> Retire(ClientId client, std::optional<uint64_t> request_id);
  // `on_requeue` gets each delivered call before it returns to the queue.
  std::vector<Call*> Unregister(ClientId client, std::optional<uint64_t> request_id,
                                absl::FunctionRef<void(Call&)> on_requeue);
  // Adds all shards to the directory, or removes them. They are there by default.
  void SetPublishing(bool is_publishing) { directory_.SetRegistrationsHidden(!is_publishing); }
  // Fails unless a service has workers for the call, and its caller may use them.
  Result<CallRoute> Route(const RequestBody& body, const CallTarget& target);
  // See CallAddress::has_unversioned_match.
  [[nodiscard]] bool HasUnversionedMatch(const RequestBody& body, const CallTarget& target) const;
  // Queues `call`, which is in no queue, at the best service for its shard and version, if any.
  bool RerouteCall(Call& call);
  // Null unless the service has a registration.
  Service* Find(uint64_t service_id);

  // Null unless a service of `uid` has been given the call, and it is neither answered nor
  // cancelled.
  Call* FindRunningCall(uint32_t uid, uint64_t call_id);

  // These pass a message of `client` to the service whose call it concerns; see WorkerPool.
  // Null unless `client` has been given the call, and has not answered it.
  Service* FindServiceOfCall(ClientId client, uint64_t call_id);
  void HandleDeferral(ClientId client, uint64_t call_id);
  Call* HandleAnswer(ClientId client, const AnswerRequest& answer);
  [[nodiscard]] bool IsPollDue() const { return !changed_services_.empty(); }
  // Polls the queue of each service that has requested it.
  WorkerEvents Poll();

  [[nodiscard]] std::vector<ServiceReport> ListServices() const;
  void ListHotState(CacheLineList& list) const;

 private:
  using ServiceMap = std::map<ServiceName, std::list<Service>, ServiceNameLess>;
  using RegistrationMap = std::map<std::pair<ClientId, uint64_t>, Service*>;

  // Clang 14 cannot instantiate the std::ranges::subrange of libstdc++ 12.
  struct RegistrationRange {
    [[nodiscard]] RegistrationMap::iterator begin() const { return first; }
    [[nodiscard]] RegistrationMap::iterator end() const { return last; }

    RegistrationMap::iterator first;
    RegistrationMap::iterator last;
  };

  Result<CallRoute> FindRoute(const RequestBody& body, const CallTarget& target);
  RegistrationRange FindRegistrations(ClientId client, std::optional<uint64_t> request_id);
  // The services that have the owner and the name of `service`, which is one of them.
  ServiceMap::iterator FindNamesakes(const Service& service);
  // Reroutes each queued call of `service`, and appends the others to `unserved_calls`.
  void RerouteCalls(Service& service, std::vector<Call*>& unserved_calls);
  void EraseService(Service& service);
  // Makes the directory show `declaration` for the service. It changes nothing if it fails.
  Result<> Publish(uint64_t service_id, uint32_t uid, const ServeRequest& declaration);
  void ReplyWhenPublished(RequestHandle handle, const ServeRequest& declaration);

  NodeServices& services_;
  OutlierTable& outliers_;
  Directory& directory_;
  absl::flat_hash_set<ServiceKey> ended_services_;  // They start slowly if they return.
  std::vector<Service*> changed_services_;
  ServiceMap services_by_name_;
  absl::flat_hash_map<uint64_t, Service*> services_by_id_;
  uint64_t last_service_id_ = 0;
  uint64_t last_polled_service_id_ = 0;
  RegistrationMap registrations_;  // By client and request id.
};

}  // namespace coflow

// The services that local clients have registered, and who may call them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "core/gather/service_name.h"
#include "core/gather/worker_queue.h"

namespace coflow {

struct Service {
  Service(NodeServices& services, std::vector<Service*>& changed, OutlierTable& outliers,
          ServiceKey key)
      : changed_services(changed),
        user_loads(services),
        health(services, outliers, key),
        pool(services, user_loads, health),
        queue(services, pool, user_loads, [this] { RequestPoll(); }) {}

  void RequestPoll() {
    if (!std::exchange(is_poll_due, true)) changed_services.push_back(this);
  }

  std::vector<Service*>& changed_services;
  bool is_poll_due = false;
  UserLoads user_loads;
  ServiceHealth health;
  WorkerPool pool;
  WorkerQueue queue;
};

class ServiceTable {
 public:
  static constexpr size_t kMaxRegistrationsPerUser = 1024;

  ServiceTable(NodeServices& services, OutlierTable& outliers)
      : services_(services), outliers_(outliers) {}

  Result<> Register(RequestHandle handle, uint32_t uid, ServeRequest request);
  // These apply to the registration of one request of `client`, or to all of its registrations.
  // They return the unanswered calls that no worker is left to answer.
  std::vector<Call*> Retire(ClientId client, std::optional<uint64_t> request_id);
  // `on_requeue` gets each delivered call before it returns to the queue.
  std::vector<Call*> Unregister(ClientId client, std::optional<uint64_t> request_id,
                                absl::FunctionRef<void(Call&)> on_requeue);
  // Fails unless the service has workers and `caller_uid` may call it.
  Result<Service*> Authorize(ServiceNameView name, uint32_t caller_uid);
  // Null unless the service has a registration.
  Service* Find(ServiceKey key);

  // These pass a message of `client` to the service whose call it concerns; see WorkerPool.
  // Null unless `client` has been given the call, and has not answered it.
  Service* FindServiceOfCall(ClientId client, uint64_t call_id);
  void HandleDeferral(ClientId client, uint64_t call_id);
  Call* HandleAnswer(ClientId client, const AnswerRequest& answer);
  [[nodiscard]] bool IsPollDue() const { return !changed_services_.empty(); }
  // Polls the queue of each service that has requested it.
  WorkerEvents Poll();

  [[nodiscard]] std::vector<ServiceReport> ListServices() const;

 private:
  using ServiceMap = std::map<ServiceName, Service, ServiceNameLess>;
  using RegistrationMap = std::map<std::pair<ClientId, uint64_t>, ServiceMap::iterator>;

  // Clang 14 cannot instantiate the std::ranges::subrange of libstdc++ 12.
  struct RegistrationRange {
    [[nodiscard]] RegistrationMap::iterator begin() const { return first; }
    [[nodiscard]] RegistrationMap::iterator end() const { return last; }

    RegistrationMap::iterator first;
    RegistrationMap::iterator last;
  };

  RegistrationRange FindRegistrations(ClientId client, std::optional<uint64_t> request_id);

  NodeServices& services_;
  OutlierTable& outliers_;
  absl::flat_hash_set<ServiceKey> ended_services_;  // They start slowly if they return.
  std::vector<Service*> changed_services_;
  ServiceMap services_by_name_;
  absl::flat_hash_map<ServiceKey, Service*> services_by_key_;
  RegistrationMap registrations_;  // By client and request id.
};

}  // namespace coflow

// One queue of calls and its workers. A registration with shard ids or a version has its own, and
// the others of a service name share one.
#pragma once

#include "core/gather/worker_queue.h"

namespace coflow {

struct Service {
  Service(NodeServices& services, std::vector<Service*>& changed, OutlierTable& outliers,
          uint64_t unique_id, uint32_t uid, const ServeRequest& request)
      : id(unique_id),
        owner_uid(uid),
        declaration(request),
        changed_services(changed),
        user_loads(services),
        health(services, outliers, ComputeKey()),
        pool(services, user_loads, health, declaration.options.version),
        queue(services, pool, user_loads, [this] { RequestPoll(); }) {}

  void RequestPoll() {
    if (!std::exchange(is_poll_due, true)) changed_services.push_back(this);
  }
  [[nodiscard]] ServiceKey ComputeKey() const {
    return ComputeServiceKey(owner_uid, declaration.service, declaration.options.version);
  }

  const uint64_t id;
  const uint32_t owner_uid;
  ServeRequest declaration;  // Supplies the name, the sorted shard ids, the version and the weight.
  std::vector<Service*>& changed_services;
  bool is_poll_due = false;
  UserLoads user_loads;
  ServiceHealth health;
  WorkerPool pool;
  WorkerQueue queue;
};

}  // namespace coflow

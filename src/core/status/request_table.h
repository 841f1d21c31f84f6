#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "base/requests.h"
#include "base/spec.h"

namespace coflow {

// The unfinished requests of clients, indexed by coflow and by client.
template <typename Value>
class RequestTable {
 public:
  template <typename... Arguments>
  Value& Emplace(CoflowKey key, RequestHandle handle, Arguments&&... arguments) {
    client_index_.insert(Id{handle.client, key, handle.request_id});
    return requests_
        .try_emplace(Id{key, handle.client, handle.request_id},
                     std::forward<Arguments>(arguments)...)
        .first->second;
  }

  // Calls `visit(RequestHandle, Value&)` for the coflow's requests, each client's in the order of
  // their ids, and erases those for which it returns true.
  template <typename Visitor>
  void EraseIf(CoflowKey key, Visitor visit) {
    auto entry = requests_.lower_bound(Id{key, 0, 0});
    while (entry != requests_.end() && entry->first[0] == key) {
      const RequestHandle handle{entry->first[1], entry->first[2]};
      if (visit(handle, entry->second)) {
        client_index_.erase(Id{handle.client, key, handle.request_id});
        entry = requests_.erase(entry);
      } else {
        ++entry;
      }
    }
  }

  Value* Find(CoflowKey key, RequestHandle handle) {
    const auto found = requests_.find(Id{key, handle.client, handle.request_id});
    return found == requests_.end() ? nullptr : &found->second;
  }

  // Returns true if the request was present.
  bool Erase(CoflowKey key, RequestHandle handle) {
    client_index_.erase(Id{handle.client, key, handle.request_id});
    return requests_.erase(Id{key, handle.client, handle.request_id}) > 0;
  }

  // Erases the client's requests for which `predicate(const Value&)` holds.
  template <typename Predicate>
  void EraseClient(ClientId client, Predicate predicate) {
    const std::vector<Id> ids(client_index_.lower_bound(Id{client, 0, 0}),
                              client_index_.upper_bound(Id{client, UINT64_MAX, UINT64_MAX}));
    for (const Id& id : ids) {
      if (predicate(requests_.at(Id{id[1], client, id[2]}))) Erase(id[1], {client, id[2]});
    }
  }

 private:
  using Id = std::array<uint64_t, 3>;

  std::map<Id, Value> requests_;      // By key, client and request id.
  absl::btree_set<Id> client_index_;  // By client, key and request id.
};

}  // namespace coflow

// This host's copy of the directory, in which each host publishes one record; see
// docs/directory.md. Look-ups are local, and may be outdated.
#pragma once

#include "core/directory/shard_index.h"
#include "core/peer/peers.h"

namespace coflow {

class Directory {
 public:
  Directory(NodeServices& services, Transmitter& transmitter, Peers& peers);

  // Adds or replaces the registration that the caller numbers `id`. Local look-ups show it at once.
  // Past kMaxRecordBytes or kMaxUserRecordBytes it fails, and changes nothing.
  Result<> SetRegistration(uint64_t id, ShardRegistration registration);
  // Ignores an unknown `id`.
  void RemoveRegistration(uint64_t id);
  // Runs `callback` from a timer, once the other hosts very probably have this host's current
  // registrations, and after 2 s at the latest.
  void RunWhenPublished(std::function<void()> callback);

  // Null if no host serves a shard of the service. Valid until the node's next input or timer.
  const ServiceEntry* FindService(uint32_t owner_uid, std::string_view service);
  // Increases whenever the result of a look-up may have changed.
  [[nodiscard]] uint64_t GetChangeCount() const { return change_count_; }
  // While this is false, look-ups may lack hosts that have served for a long time. A lead must then
  // hold its gathers by shard id. `callback` runs each time that it becomes true.
  [[nodiscard]] bool IsLoaded() const { return is_loaded_; }
  void SetLoadCallback(std::function<void()> callback) { on_loaded_ = std::move(callback); }

  // Whether `host` is this host, is in the cluster file, or has joined.
  [[nodiscard]] bool ContainsHost(HostId host) const;
  // False if either host has no zone.
  [[nodiscard]] bool IsInOwnZone(HostId host) const;

 private:
  [[nodiscard]] std::vector<ShardRegistration> ListOwnRegistrations() const;

  NodeServices& services_;
  ShardIndex index_;
  std::map<uint64_t, ShardRegistration> registrations_;
  uint64_t change_count_ = 0;
  bool is_loaded_ = true;
  std::function<void()> on_loaded_;
  std::vector<std::function<void()>> publication_callbacks_;
  Timer publication_timer_;
};

}  // namespace coflow

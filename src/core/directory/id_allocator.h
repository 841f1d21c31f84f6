// Offers ids to joining hosts. Seeds do not coordinate, so two can offer one id; see OwnRecord.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/directory/record_store.h"
#include "core/services.h"

namespace coflow {

class IdAllocator {
 public:
  IdAllocator(const NodeServices& services, const RecordStore& store)
      : services_(services), store_(store) {}

  // Tries the ids of ComputeJoinerId from `first_attempt` on. Absent if none of many is free.
  std::optional<HostId> OfferId(std::string_view address, uint64_t first_attempt);

 private:
  struct Offer {
    uint64_t address_hash = 0;
    Time expiry;
  };

  [[nodiscard]] bool IsFree(HostId host, std::string_view address, uint64_t hash) const;

  const NodeServices& services_;
  const RecordStore& store_;
  absl::flat_hash_map<HostId, Offer> offers_;
};

}  // namespace coflow

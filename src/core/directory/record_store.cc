#include "core/directory/record_store.h"

namespace coflow {

void RecordStore::ToggleDigest(HostId host, const RecordVersion& version) {
  const std::array<uint64_t, 3> fields{host, version.sequence, version.boot_id};
  digests_[host % kBucketCount] ^=
      static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(fields))));
}

StoredRecord& RecordStore::SetVersion(Time now, HostId host, const RecordVersion& version) {
  const auto [entry, is_new] = records_.try_emplace(GetKey(host));
  StoredRecord& record = entry->second;
  if (!is_new && record.IsLive()) ToggleDigest(host, record.version);
  record.version = version;
  record.change_time = now;
  record.log_position = 0;
  if (record.IsLive()) ToggleDigest(host, version);
  return record;
}

}  // namespace coflow

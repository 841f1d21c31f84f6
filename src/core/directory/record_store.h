// The newest known version of each host's record.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>

#include "wire/directory_frames.h"

namespace coflow {

struct StoredRecord {
  RecordVersion version;
  // An encoded HostRecord. A suspected record keeps that of the last live version that arrived.
  std::vector<std::byte> bytes;
  Time change_time;
  Time last_gain_time = Time::min();  // When a version last had more shards than the one before.
  // Of a suspected host. If it is not in the cluster file, only its shards count after this time.
  Time membership_end_time = Time::min();
  // Where this version is in the RecordPusher's log; 0 if it has not been queued.
  uint64_t log_position = 0;
  bool is_listed = false;        // It is live, or has been suspected only for a short time.
  bool is_lost = false;          // It was listed, and its suspicion has not been refuted.
  bool awaits_renewals = false;  // As in `bytes`.

  [[nodiscard]] bool IsLive() const { return version.state == RecordState::kLive; }
};

class RecordStore {
 public:
  // The order of VisitRecords.
  struct HostLess {
    bool operator()(HostId left, HostId right) const { return GetKey(left) < GetKey(right); }
  };

  // A pointer to a record is valid until the next SetVersion or Erase.
  [[nodiscard]] const StoredRecord* Find(HostId host) const {
    const auto found = records_.find(GetKey(host));
    return found == records_.end() ? nullptr : &found->second;
  }
  StoredRecord* Find(HostId host) {
    return const_cast<StoredRecord*>(std::as_const(*this).Find(host));
  }
  [[nodiscard]] bool IsLive(HostId host) const {
    const StoredRecord* record = Find(host);
    return record != nullptr && record->IsLive();
  }
  // Adds the record if it is new.
  StoredRecord& SetVersion(Time now, HostId host, const RecordVersion& version);
  // The record must not be live.
  void Erase(HostId host) { records_.erase(GetKey(host)); }

  // They cover only live records, so hosts that erase the others at different times agree.
  [[nodiscard]] const BucketDigests& GetDigests() const { return digests_; }

  // Calls `visit(host, record)` for the records in `buckets`, by bucket and id, from `first_host`
  // on, until it returns false. Returns the host for which it did.
  template <typename Visitor>
  std::optional<HostId> VisitRecords(BucketSet buckets, HostId first_host, Visitor visit) const {
    for (auto entry = records_.lower_bound(GetKey(first_host)); entry != records_.end();) {
      const HostId host = std::rotl(entry->first, kBucketBitCount);
      const size_t bucket = host % kBucketCount;
      if ((buckets >> bucket & 1) != 0) {
        if (!visit(host, entry->second)) return host;
        ++entry;
      } else if (bucket + 1 < kBucketCount) {
        entry = records_.lower_bound(GetKey(bucket + 1));
      } else {
        break;
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr int kBucketBitCount = std::countr_zero(kBucketCount);

  static uint16_t GetKey(HostId host) { return std::rotr(host, kBucketBitCount); }
  // Adds a live version to its bucket's digest, or removes it again.
  void ToggleDigest(HostId host, const RecordVersion& version);

  absl::btree_map<uint16_t, StoredRecord> records_;
  BucketDigests digests_{};
};

}  // namespace coflow

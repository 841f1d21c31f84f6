#include "core/retention/copy_tombstones.h"

namespace coflow {
namespace {

constexpr Duration kTombstoneReportInterval = 1s;
constexpr size_t kKeysPerTombstoneReport = 40;  // They fit the smallest path MTU.

}  // namespace

bool CopyTombstones::InsertTombstone(const CopyTombstoneRecord& record, uint64_t group_key) {
  timer_.SetIfEarlier(services_.now + kTombstoneReportInterval);
  return receivers_[record.receiver].group_keys[record.key].insert(group_key).second;
}

void CopyTombstones::LogTombstone(const CopyTombstoneRecord& record, uint64_t group_key) {
  if (InsertTombstone(record, group_key))
    log_.AppendRecord(MakeGroup(group_key, GroupKind::kCopyTombstone), record);
}

void CopyTombstones::HandleAck(HostId receiver, const CopyTombstonesFrame& frame) {
  const auto found = receivers_.find(receiver);
  if (found == receivers_.end()) return;
  for (const CoflowKey key : frame.keys) {
    if (const auto entry = found->second.group_keys.extract(key)) DropGroups(entry.mapped());
  }
  if (found->second.group_keys.empty()) receivers_.erase(found);
}

size_t CopyTombstones::CountCoflows() const {
  size_t coflow_count = 0;
  for (const auto& [receiver, tombstones] : receivers_) {
    if (services_.options.membership->Contains(receiver))
      coflow_count += tombstones.group_keys.size();
  }
  return coflow_count;
}

void CopyTombstones::DropGroups(const absl::btree_set<uint64_t>& group_keys) {
  for (const uint64_t group_key : group_keys)
    log_.GetStore().Drop(MakeGroup(group_key, GroupKind::kCopyTombstone));
}

void CopyTombstones::SendReports() {
  const Membership& membership = *services_.options.membership;
  for (auto& [receiver, tombstones] : receivers_) {
    if (membership.Contains(receiver)) SendSlice(receiver, tombstones);
    if (!membership.IsRemoved(receiver)) continue;
    for (const auto& [key, group_keys] : tombstones.group_keys) DropGroups(group_keys);
  }
  std::erase_if(receivers_, [&](const auto& entry) { return membership.IsRemoved(entry.first); });
  if (!receivers_.empty()) timer_.Set(services_.now + kTombstoneReportInterval);
}

void CopyTombstones::SendSlice(HostId receiver, ReceiverTombstones& tombstones) {
  const auto& group_keys = tombstones.group_keys;
  auto entry = group_keys.lower_bound(tombstones.next_key);
  CopyTombstonesFrame frame;
  for (size_t key_count = std::min(group_keys.size(), kSliceSize); key_count-- > 0; ++entry) {
    if (entry == group_keys.end()) entry = group_keys.begin();
    frame.keys.push_back(entry->first);
    tombstones.next_key = entry->first + 1;
    if (key_count == 0 || frame.keys.size() == kKeysPerTombstoneReport)
      transmitter_.Post(receiver, std::exchange(frame, {}));
  }
}

}  // namespace coflow

#include "core/retention/copy_tombstones.h"

#include "core/status/peer_monitor.h"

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

void CopyTombstones::HandleHandover(HostId peer, const CopyTombstonesFrame& frame) {
  const HostId receiver = *frame.receiver;
  if (is_draining_ || log_.GetStore().GetFlowWriteError()) return;
  for (const CoflowKey key : frame.keys)
    LogTombstone({receiver, key}, ComputeFingerprint(receiver, key));
  log_.WaitUntilDurable(0s, [this, peer, ack = CopyTombstonesFrame{frame.keys, true, receiver}] {
    if (!is_draining_) transmitter_.Post(peer, ack);
  });
}

void CopyTombstones::HandleAck(HostId peer, const CopyTombstonesFrame& frame) {
  const auto found = receivers_.find(frame.receiver.value_or(peer));
  if (found == receivers_.end() || (frame.receiver && !is_draining_)) return;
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

HostId CopyTombstones::ChooseDestination(HostId receiver) {
  if (!is_draining_ ||
      services_.now < peers_.GetLastHeardTime(receiver) + GetRepairDelay(services_)) {
    return receiver;
  }
  // Release 0.6.0 names no directory, and would take the tombstones for its own.
  for (const HostId host : peers_.ChooseHosts(services_.random(), kWitnessCount + kSpareCount)) {
    if (host != receiver && peers_.GetContinuityId(host) != 0) return host;
  }
  return receiver;
}

void CopyTombstones::SendSlice(HostId receiver, ReceiverTombstones& tombstones) {
  const HostId destination = ChooseDestination(receiver);
  const auto& group_keys = tombstones.group_keys;
  auto entry = group_keys.lower_bound(tombstones.next_key);
  CopyTombstonesFrame frame;
  for (size_t key_count = std::min(group_keys.size(), kSliceSize); key_count-- > 0; ++entry) {
    if (entry == group_keys.end()) entry = group_keys.begin();
    frame.keys.push_back(entry->first);
    tombstones.next_key = entry->first + 1;
    if (key_count > 0 && frame.keys.size() < kKeysPerTombstoneReport) continue;
    transmitter_.Post(receiver, frame);
    if (destination != receiver)
      transmitter_.Post(destination, CopyTombstonesFrame{frame.keys, /*is_ack=*/false, receiver});
    frame.keys.clear();
  }
}

}  // namespace coflow

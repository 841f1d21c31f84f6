#include "core/retention/receiver_continuity.h"

namespace coflow {

void ReceiverContinuity::RestoreRecord(HostId receiver, const ContinuityRecord& record) {
  Store& store = log_.GetStore();
  Entry& entry = entries_[receiver];
  if (entry.record_sequence != 0)
    store.MarkReplaced(MakeGroup(receiver, GroupKind::kContinuity), entry.record_sequence);
  entry = {record, store.GetReplaySequence()};
}

void ReceiverContinuity::FinishReplay(const IncarnationLog& incarnations) {
  // The log cannot tell, because a power loss can take the record of the first incarnation.
  const DirectoryOrigin origin = log_.GetStore().GetLogOrigin().directory;
  is_directory_new_ = origin == DirectoryOrigin::kCreated || origin == DirectoryOrigin::kReplaced;
  for (auto& [receiver, entry] : entries_)
    entry.is_from_backup = incarnations.IsInherited(entry.record_sequence);
}

uint32_t ReceiverContinuity::GetGenerationOfNewCopy(HostId receiver) {
  const Entry& entry = UpdateEntry(receiver);
  return is_directory_new_ && !entry.IsBound() ? 0 : entry.record.generation;
}

void ReceiverContinuity::HandleIncarnation(HostId peer, bool has_restarted) {
  if (has_restarted) restarted_peers_.insert(peer);
  if (entries_.contains(peer)) UpdateEntry(peer);
}

bool ReceiverContinuity::MayPrecedeDirectory(const CoflowSpec& spec) const {
  if (!is_directory_new_ || restarted_peers_.contains(spec.lead)) return false;
  const NodeOptions& options = services_.options;
  const BootId boot_id = spec.lead == options.host ? options.boot_id : peers_.GetBootId(spec.lead);
  return boot_id != 0 && boot_id != spec.lead_boot_id;
}

ReceiverContinuity::Entry& ReceiverContinuity::UpdateEntry(HostId receiver) {
  const auto [found, is_new] = entries_.try_emplace(receiver);
  Entry& entry = found->second;
  ContinuityRecord& record = entry.record;
  const BootId boot_id = peers_.GetBootId(receiver);
  const uint64_t continuity_id = peers_.GetContinuityId(receiver);
  if (!is_new && boot_id == 0) return entry;
  const bool was_bound = entry.IsBound();
  const bool is_same_incarnation = std::exchange(record.boot_id, boot_id) == boot_id;
  const bool has_same_id =
      std::exchange(record.state.continuity_id, continuity_id) == continuity_id;
  const bool is_from_backup = std::exchange(entry.is_from_backup, false);
  const bool is_continuous =
      has_same_id && (is_same_incarnation || (continuity_id != 0 && !is_from_backup));
  if (is_new || ((was_bound || is_from_backup) && !is_continuous)) {
    StartGeneration(receiver, entry);
  } else if (!was_bound || is_from_backup) {
    LogEntry(receiver, entry);
    // The copies that were written before the first contact can be acknowledged from now on.
    log_.GetStore().RequestSync();
  }
  return entry;
}

void ReceiverContinuity::StartGeneration(HostId receiver, Entry& entry) {
  ++entry.record.generation;
  entry.record.state.positions.clear();
  LogEntry(receiver, entry);
  on_generation_(receiver);
}

void ReceiverContinuity::MergePosition(Entry& entry, const LogPosition& position) {
  std::vector<LogPosition>& positions = entry.record.state.positions;
  auto found = std::ranges::find(positions, position.boot_id, &LogPosition::boot_id);
  if (found == positions.end() && positions.size() < kMaxLogPositionCount)
    found = positions.emplace(found);
  // A log that includes a position also includes the lower ones, unless it was rolled back between.
  if (found == positions.end())
    found = std::ranges::min_element(positions, {}, &LogPosition::sequence);
  if (position.sequence <= found->sequence) return;
  *found = position;
  entry.has_unlogged_position = true;
}

void ReceiverContinuity::AddPosition(HostId receiver, LogSequence sequence) {
  if (sequence != 0) MergePosition(UpdateEntry(receiver), {peers_.GetBootId(receiver), sequence});
}

std::vector<LogPosition> ReceiverContinuity::ListEarlierPositions(HostId receiver) {
  std::vector<LogPosition> positions;
  std::ranges::remove_copy(UpdateEntry(receiver).record.state.positions,
                           std::back_inserter(positions), peers_.GetBootId(receiver),
                           &LogPosition::boot_id);
  return positions;
}

void ReceiverContinuity::HandleResponse(HostId receiver, const ObsoleteCopiesFrame& frame) {
  const ErasureEvidence& evidence = frame.evidence;
  // A heartbeat can have two responses.
  if (evidence.is_rolled_back && !ListEarlierPositions(receiver).empty()) {
    services_.environment.LogWarning(fmt::format(
        "the log of host {} lacks records that it had synced; its disk was rolled back", receiver));
    EndGeneration(receiver);
  }
  if (evidence.log_sequence == 0) return;
  if (Entry& entry = UpdateEntry(receiver); entry.import_time < frame.time) {
    std::erase_if(entry.record.state.positions, [&](const LogPosition& position) {
      return position.boot_id != entry.record.boot_id;
    });
  }
  AddPosition(receiver, evidence.log_sequence);
}

std::optional<ReceiverState> ReceiverContinuity::ExportState(HostId receiver) {
  const Entry& entry = UpdateEntry(receiver);
  if (entry.is_from_backup || (entry.IsBound() && entry.record.state.continuity_id == 0))
    return std::nullopt;
  return entry.record.state;
}

bool ReceiverContinuity::ImportState(HostId receiver, const ReceiverState& state) {
  Entry& entry = UpdateEntry(receiver);
  if (entry.is_from_backup) return false;
  if (state.continuity_id == 0) return true;
  if (!entry.IsBound()) {
    entry.record.state.continuity_id = state.continuity_id;
    LogEntry(receiver, entry);
  }
  if (entry.record.state.continuity_id != state.continuity_id) return false;
  for (const LogPosition& position : state.positions) MergePosition(entry, position);
  entry.import_time = services_.now;
  LogPositions(receiver, entry);
  return true;
}

void ReceiverContinuity::LogDuePositions(HostId receiver) {
  constexpr Duration kPositionLogInterval = 10s;
  Entry& entry = UpdateEntry(receiver);
  if (services_.now >= entry.next_log_time && LogPositions(receiver, entry))
    entry.next_log_time = services_.now + kPositionLogInterval;
}

void ReceiverContinuity::LogAllPositions() {
  for (auto& [receiver, entry] : entries_) LogPositions(receiver, entry);
}

bool ReceiverContinuity::LogPositions(HostId receiver, Entry& entry) {
  if (!entry.has_unlogged_position || log_.GetStore().GetWriteError()) return false;
  LogEntry(receiver, entry);
  return true;
}

void ReceiverContinuity::LogEntry(HostId receiver, Entry& entry) {
  Store& store = log_.GetStore();
  const Group group = MakeGroup(receiver, GroupKind::kContinuity);
  log_.AppendRecord(group, entry.record);
  if (entry.record_sequence != 0) store.MarkReplaced(group, entry.record_sequence);
  entry.record_sequence = store.GetAppendedSequence();
  entry.has_unlogged_position = false;
}

}  // namespace coflow

#include "core/retention/incarnation_log.h"

namespace coflow {
namespace {

// A holder that is absent for more restarts than this keeps its obsolete copies as orphans.
constexpr size_t kMaxIncarnationCount = 256;

}  // namespace

void IncarnationLog::RestoreRecord(BootId boot_id, const IncarnationRecord& record) {
  std::erase_if(incarnations_, [&](const Incarnation& entry) { return entry.boot_id == boot_id; });
  incarnations_.push_back({boot_id, record});
}

void IncarnationLog::FinishReplay() {
  Store& store = log_.GetStore();
  const NodeOptions& options = services_.options;
  std::ranges::sort(incarnations_, {},
                    [](const Incarnation& entry) { return entry.record.start_sequence; });
  const LogSequence sequence = store.GetAppendedSequence();
  IncarnationRecord record{options.directory_id, sequence, incarnations_.empty() ? 0 : sequence,
                           options.directory_id};
  if (!incarnations_.empty() && incarnations_.back().record.directory_id == options.directory_id) {
    record = incarnations_.back().record;
    record.start_sequence = sequence;
  }
  log_.AppendRecord(MakeGroup(options.boot_id, GroupKind::kIncarnation), record);
  own_record_sequence_ = store.GetAppendedSequence();
  incarnations_.push_back({options.boot_id, record});
  while (incarnations_.size() > kMaxIncarnationCount) {
    store.Drop(MakeGroup(incarnations_.front().boot_id, GroupKind::kIncarnation));
    incarnations_.erase(incarnations_.begin());
  }
}

void IncarnationLog::ReplaceContinuityId() {
  auto& [boot_id, record] = incarnations_.back();
  record.continuity_id = services_.random() | 1;
  log_.AppendRecord(MakeGroup(boot_id, GroupKind::kIncarnation), record);
}

LogSequence IncarnationLog::GetSyncedSequence() const {
  const LogSequence sequence = log_.GetStore().GetDurableSequence();
  return sequence >= own_record_sequence_ ? sequence : 0;
}

bool IncarnationLog::IncludesPosition(const LogPosition& position) const {
  const auto found = std::ranges::find(incarnations_, position.boot_id, &Incarnation::boot_id);
  if (found == incarnations_.end()) return false;
  const auto successor = std::next(found);
  return successor == incarnations_.end() || position.sequence <= successor->record.start_sequence;
}

}  // namespace coflow

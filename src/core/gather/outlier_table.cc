#include "core/gather/outlier_table.h"

#include <absl/container/flat_hash_set.h>

namespace coflow {
namespace {

constexpr size_t kMaxEntryCount = 8192;
// An update that each host sends this often misses one host in e^12.
constexpr int kSendCount = 12;
// Each frame also repeats this many entries, for the hosts that were idle when those changed.
constexpr size_t kRepeatedEntryCount = 2;
constexpr Duration kMinLifetime = kGatherTuning.health.min_outlier_lifetime;
constexpr Duration kMaxHostLifetime = kGatherTuning.health.max_host_lifetime;
constexpr Duration kMaxLifetime = kGatherTuning.health.max_outlier_lifetime;

uint16_t ConvertToMilliseconds(Duration time) {
  return std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(time).count(), UINT16_MAX);
}

}  // namespace

bool OutlierTable::IsRecent(Time time) const { return time > services_.now - kMaxLifetime; }

Duration OutlierTable::ComputeLifetime(const Entry& entry, Time time) {
  // Trouble that returns within twice its lifetime has not ended.
  if (entry.GetTime() < time - 2 * entry.lifetime) return kMinLifetime;
  return std::clamp(entry.lifetime + 4 * (time - entry.GetTime()), kMinLifetime, kMaxLifetime);
}

OutlierTable::Entry* OutlierTable::FindOrInsert(const OutlierKey& key) {
  if (entries_.size() >= kMaxEntryCount && !entries_.contains(key)) return nullptr;
  const auto [position, is_new] = entries_.try_emplace(key);
  if (is_new) keys_.push_back(key);
  return &position->second;
}

std::optional<Outlier> OutlierTable::Find(const OutlierKey& key) const {
  if (entries_.empty()) return std::nullopt;
  const auto found = entries_.find(key);
  if (found == entries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  if (entry.GetTime() <= services_.now - entry.lifetime) return std::nullopt;
  return Outlier{services_.now - entry.GetTime(), entry.lifetime, entry.delay};
}

std::optional<Duration> OutlierTable::FindRecentDelay(const OutlierKey& key) const {
  const auto found = entries_.find(key);
  if (found == entries_.end() || !IsRecent(found->second.GetTime())) return std::nullopt;
  return found->second.delay;
}

double OutlierTable::GetLateHostShare() const {
  return 1.0 * late_host_count_ / std::max<size_t>(services_.GetHostCount(), 1);
}

size_t OutlierTable::CountOutliers() const {
  return std::ranges::count_if(entries_,
                               [&](const auto& entry) { return Find(entry.first).has_value(); });
}

std::vector<OutlierReport> OutlierTable::ListOutliers(
    std::span<const ServiceIdentity> services) const {
  absl::flat_hash_set<ServiceKey> service_keys;
  for (const auto& [owner_uid, name, version] : services)
    service_keys.insert(ComputeServiceKey(owner_uid, name, version));
  std::vector<OutlierReport> reports;
  for (const OutlierKey& key : keys_) {
    const Entry& entry = entries_.at(key);
    if (IsRecent(entry.GetTime() + entry.lifetime) &&
        (!key.service || service_keys.contains(*key.service))) {
      reports.push_back({key.host, key.service.has_value(),
                         IsRecent(entry.shared_time + entry.lifetime), entry.delay});
    }
  }
  return reports;
}

void OutlierTable::ReportSelf(std::optional<ServiceKey> service, Duration delay, bool is_lasting) {
  const OutlierKey key{services_.options.host, service};
  Entry* entry = FindOrInsert(key);
  const Time now = services_.now;
  if (entry == nullptr ||
      (entry->shared_time > now - entry->GetConfirmationInterval() && delay <= 2 * entry->delay)) {
    return;
  }
  ++services_.metrics.outlier_reports;
  // A long delay shows that the trouble has lasted.
  Duration lifetime = std::clamp(2 * delay, ComputeLifetime(*entry, now), kMaxLifetime);
  // Many hosts can be late for minutes. Each return of one delays gathers, and each confirmation
  // reaches every host.
  if (is_lasting && lifetime == kMaxLifetime && Find(key) && !AreMostHostsLate())
    lifetime = std::clamp(entry->lifetime + (now - entry->GetTime()), lifetime, kMaxHostLifetime);
  MergeSharedEvidence(*entry, {key, std::nullopt, now, lifetime, delay});
}

void OutlierTable::ReportRestart(ServiceKey service) {
  const OutlierKey key{services_.options.host, service};
  if (Entry* entry = FindOrInsert(key)) {
    MergeSharedEvidence(*entry, {key, std::nullopt, services_.now, kMaxLifetime,
                                 kGatherTuning.health.min_outlier_delay});
  }
}

void OutlierTable::Accuse(const OutlierKey& key, Duration delay) {
  Entry* entry = FindOrInsert(key);
  if (entry == nullptr) return;
  const Time now = services_.now;
  // One word is enough to correct the delay of a shared entry, but does not prolong it.
  if (IsShared(*entry) && delay > 2 * entry->delay)
    MergeSharedEvidence(*entry, {key, std::nullopt, entry->shared_time, entry->lifetime, delay});
  if (entry->shared_time > now - entry->GetConfirmationInterval()) return;
  if (IsRecent(std::exchange(entry->accusation_time, now)) || IsShared(*entry)) {
    entry->delay = Find(key) && delay != kNoAnswer ? std::max(delay, entry->delay * 7 / 8) : delay;
    entry->lifetime = ComputeAccusedLifetime(*entry, now);
    entry->own_time = now;
  }
  MergeWitness(*entry, {key, services_.options.host, now, kMaxLifetime, delay});
}

void OutlierTable::MergeSharedEvidence(Entry& entry, const Evidence& evidence) {
  // Copies of one record have somewhat different times, since each hop rounds its age up.
  const Duration tolerance = entry.GetConfirmationInterval() / 2;
  const bool is_newer = evidence.time - tolerance > entry.shared_time;
  const bool is_worse =
      evidence.time + tolerance > entry.shared_time && evidence.delay > 2 * entry.delay;
  if (!is_newer && !is_worse) return;
  entry.shared_time = std::max(entry.shared_time, evidence.time);
  entry.lifetime = evidence.lifetime;
  entry.delay = evidence.delay;
  QueueUpdate(evidence);
}

void OutlierTable::MergeWitness(Entry& entry, const Evidence& evidence) {
  const auto counts = [&](Time time) {
    return IsRecent(time) && time - entry.GetConfirmationInterval() / 2 > entry.shared_time;
  };
  // An outlier sees everyone else late.
  if (!counts(evidence.time) || Find({*evidence.witness})) return;
  auto* slot = std::ranges::find_if(entry.witnesses, [&](const OutlierWitness& witness) {
    return services_.ShareRack(witness.host, *evidence.witness);
  });
  if (slot == entry.witnesses.end()) {
    slot = std::ranges::min_element(entry.witnesses, {}, &OutlierWitness::time);
    if (counts(slot->time)) {
      const Time time = std::max({evidence.time, entry.witnesses[0].time, entry.witnesses[1].time});
      return MergeSharedEvidence(entry, {evidence.key, std::nullopt, time,
                                         ComputeAccusedLifetime(entry, time), evidence.delay});
    }
  } else if (counts(slot->time) &&
             evidence.time < slot->time + Scale(kMaxLifetime, kOutlierConfirmationShare)) {
    return;
  }
  *slot = {*evidence.witness, evidence.time};
  QueueUpdate(evidence);
}

void OutlierTable::QueueUpdate(const Evidence& evidence) {
  if (updates_.size() == kMaxEntryCount) updates_.pop_back();
  updates_.push_front({evidence, kSendCount});
}

void OutlierTable::HandleFrame(HostId peer, const OutlierFrame& frame) {
  const std::optional<Time> sent_time =
      peers_.ConvertToEarliestTime(peer, peers_.GetBootId(peer), frame.sent_time);
  if (!sent_time) return;
  // The table of a shard is seldom in the CPU's cache, and these misses overlap.
  for (const OutlierRecord& record : frame.records)
    entries_.prefetch(OutlierKey{record.host, record.service});
  for (const OutlierRecord& record : frame.records) {
    const Evidence evidence{{record.host, record.service},
                            record.witness,
                            *sent_time - record.age_ms * 1ms,
                            std::min<Duration>(record.lifetime_ms * 1ms, kMaxHostLifetime),
                            record.delay_ms * 1ms};
    if (evidence.time + evidence.lifetime <= services_.now) continue;
    Entry* entry = FindOrInsert(evidence.key);
    if (entry == nullptr) continue;
    evidence.witness ? MergeWitness(*entry, evidence) : MergeSharedEvidence(*entry, evidence);
  }
}

void OutlierTable::AppendRecord(const Evidence& evidence) {
  frame_.records.push_back({evidence.key.host, evidence.key.service, evidence.witness,
                            ConvertToMilliseconds(services_.now - evidence.time),
                            ConvertToMilliseconds(evidence.lifetime),
                            ConvertToMilliseconds(evidence.delay)});
}

void OutlierTable::AppendUpdates(size_t max_count) {
  for (size_t count = std::min(max_count, updates_.size()); count > 0; --count) {
    Update update = updates_.front();
    updates_.pop_front();
    const Evidence& evidence = update.evidence;
    const auto found = entries_.find(evidence.key);
    if (found == entries_.end() || evidence.time + evidence.lifetime <= services_.now) continue;
    const Time shared_time = found->second.shared_time;
    if (evidence.witness
            ? shared_time >= evidence.time
            : shared_time > evidence.time + found->second.GetConfirmationInterval() / 2) {
      continue;
    }
    AppendRecord(evidence);
    if (--update.remaining_send_count > 0) updates_.push_back(update);
  }
}

void OutlierTable::AppendNextEntries(size_t max_count) {
  for (; max_count > 0 && next_key_index_ < keys_.size(); --max_count) {
    const auto next = entries_.find(keys_[next_key_index_]);
    const auto& [key, entry] = *next;
    if (IsShared(entry)) {
      AppendRecord({key, std::nullopt, entry.shared_time, entry.lifetime, entry.delay});
      pass_late_host_count_ += !key.service && entry.delay != kNoAnswer;
    }
    const bool is_needed =
        IsRecent(std::max({entry.GetTime() + entry.lifetime, entry.accusation_time,
                           entry.witnesses[0].time, entry.witnesses[1].time}));
    if (is_needed) {
      ++next_key_index_;
    } else {
      entries_.erase(next);
      keys_[next_key_index_] = keys_.back();
      keys_.pop_back();
    }
  }
  if (next_key_index_ < keys_.size()) return;
  late_host_count_ = std::exchange(pass_late_host_count_, 0);
  next_key_index_ = 0;
}

Bytes OutlierTable::EncodeFrame(HostId peer, size_t room) {
  if (entries_.empty() || room < kMaxOutlierHeaderBytes + kMaxOutlierRecordBytes ||
      peer == services_.options.host) {
    return {};
  }
  // One frame is enough for a run of datagrams to one peer.
  const std::pair datagram(peer, services_.now);
  if (std::exchange(last_datagram_, datagram) == datagram ||
      !peers_.HasCapability(peer, Capability::kHostHealth)) {
    return {};
  }
  const size_t max_count =
      std::min((room - kMaxOutlierHeaderBytes) / kMaxOutlierRecordBytes, kMaxOutlierRecordCount);
  frame_.sent_time = services_.now;
  frame_.records.clear();
  AppendUpdates(max_count);
  AppendNextEntries(std::min(max_count - frame_.records.size(), kRepeatedEntryCount));
  encoded_frame_.clear();
  if (!frame_.records.empty()) coflow::EncodeFrame(encoded_frame_, frame_);
  return encoded_frame_;
}

}  // namespace coflow

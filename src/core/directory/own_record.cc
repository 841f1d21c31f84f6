#include "core/directory/own_record.h"

#include "base/error.h"

namespace coflow {
namespace {

// Limits the changes that two daemons with one host id cause.
constexpr Duration kRefutationInterval = 250ms;
// Storing a record takes time in proportion to its size, up to 1 ms.
constexpr Duration kMinChangeInterval = 10ms;

}  // namespace

Result<> OwnRecord::SetRegistration(uint64_t id, ShardRegistration registration) {
  const size_t size = Encode(registration).size();
  size_t user_bytes = size;
  size_t total_bytes = kMaxIdentityBytes + size;
  uint64_t first_change = tracker_.GetChangeCount() + 1;
  for (const auto& [other_id, other] : registrations_) {
    if (other.registration.service == registration.service &&
        tracker_.IsPublished(other.first_change))
      first_change = other.first_change;
    const size_t other_size = other_id == id ? 0 : other.size;
    total_bytes += other_size;
    if (other.registration.owner_uid == registration.owner_uid) user_bytes += other_size;
  }
  if (user_bytes > kMaxUserRecordBytes || total_bytes > kMaxRecordBytes) {
    return MakeError(
        ErrorCode::kResourceExhausted,
        "with {} shard_ids of service {:?}, the record of host {} would take {} bytes, "
        "{} of them for uid {}; the limits are {} and {}",
        registration.shard_ids.size(), registration.service, services_.options.host, total_bytes,
        user_bytes, registration.owner_uid, kMaxRecordBytes, kMaxUserRecordBytes);
  }
  registrations_[id] = {std::move(registration), size, first_change};
  return {};
}

bool OwnRecord::SetHidden(bool is_hidden) {
  if (std::exchange(is_hidden_, is_hidden) == is_hidden) return false;
  for (auto& [id, entry] : registrations_) entry.first_change = tracker_.GetChangeCount() + 1;
  return true;
}

bool OwnRecord::IsPublished(std::string_view service) const {
  return std::ranges::all_of(registrations_, [&](const auto& item) {
    const Entry& entry = item.second;
    return entry.registration.service != service ||
           (state_ != State::kLoading && tracker_.IsPublished(entry.first_change));
  });
}

HostRecord OwnRecord::BuildRecord() const {
  const NodeOptions& options = services_.options;
  const auto link_kbps = static_cast<uint64_t>(services_.GetLinkMbps(options.host) * 1000);
  HostRecord record{options.identity.name, options.identity.address, options.identity.labels,
                    std::max<uint64_t>(link_kbps, 1), options.start_unix_seconds};
  record.is_joiner = options.joiner_link_mbps.has_value();
  record.is_stopping = is_stopping_;
  record.matches_any_version = true;
  if (is_hidden_) return record;
  record.awaits_renewals = awaits_renewals_;
  for (const auto& [id, entry] : registrations_) record.registrations.push_back(entry.registration);
  return record;
}

void OwnRecord::HandleChange() {
  if (services_.now >= next_change_time_) return Store();
  tracker_.RecordChange();
  timer_.SetIfEarlier(next_change_time_);
}

void OwnRecord::Store() {
  next_change_time_ = services_.now + kMinChangeInterval;
  const HostId host = services_.options.host;
  const bool awaits_renewal = registrations_.empty() && services_.now < renewal_deadline_;
  const bool is_pushed = state_ == State::kPublishing && !awaits_renewal;
  if (is_pushed && rival_version_.sequence >= sequence_) {
    sequence_ = rival_version_.sequence;
    next_refutation_time_ = services_.now + kRefutationInterval;
  }
  ++sequence_;
  table_.MergeRecord(host, GetVersion(), Encode(BuildRecord()));
  tracker_.RecordChange();
  timer_.Stop();
  if (is_pushed) {
    renewal_deadline_ = Time::min();
    pusher_.QueueRecord(host, host);
    tracker_.RecordPush(sequence_);
  } else if (state_ == State::kPublishing) {
    timer_.Set(renewal_deadline_);
  }
}

void OwnRecord::StartPublishing() {
  if (state_ != State::kLoading) return;
  state_ = State::kPublishing;
  // The other hosts need a joiner's address and incarnation at once.
  if (services_.options.joiner_link_mbps) renewal_deadline_ = Time::min();
  Store();
}

void OwnRecord::Withdraw() {
  timer_.Stop();
  if (std::exchange(state_, State::kWithdrawn) != State::kPublishing) return;
  const NodeOptions& options = services_.options;
  RecordVersion version = GetVersion();
  version.state = options.joiner_link_mbps ? RecordState::kDeparted : RecordState::kSuspected;
  table_.MergeRecord(options.host, version, {});
  pusher_.PostRecord(options.host);
}

// A record with this host's address is that of an earlier incarnation, unless its host still
// writes.
bool OwnRecord::MustYieldId(const RecordVersion& version, const HostRecord& rival) const {
  const NodeOptions& options = services_.options;
  const bool has_answered = version.boot_id == rival_version_.boot_id &&
                            rival_version_.sequence < sequence_ && version.sequence > sequence_;
  if (!options.joiner_link_mbps) return false;
  if (!rival.is_joiner) return true;
  if (rival.address == options.identity.address && !has_answered) return false;
  return state_ == State::kLoading || std::pair(rival.start_unix_seconds, version.boot_id) <
                                          std::pair(options.start_unix_seconds, options.boot_id);
}

void OwnRecord::HandleRival(const RecordVersion& version, Bytes bytes) {
  if (state_ == State::kWithdrawn) return;
  const std::optional<HostRecord> rival = DecodeHostRecord(bytes);
  const bool is_refused = version.state == RecordState::kRefused &&
                          version.boot_id == services_.options.boot_id &&
                          services_.options.joiner_link_mbps;
  if (is_refused || (rival && MustYieldId(version, *rival))) {
    state_ = State::kWithdrawn;
    return services_.environment.ReportIdConflict(rival && rival->is_joiner ? rival->address : "");
  }
  rival_version_ = std::max(rival_version_, version);
  if (state_ == State::kLoading) {
    // The bytes of a suspected record are not sent, so it may have registrations too.
    if (!rival || !rival->registrations.empty())
      renewal_deadline_ = services_.node_start_time + kRegistrationRenewalTime;
  } else if (version > GetVersion() ||
             (rival && rival->address != services_.options.identity.address)) {
    timer_.SetIfEarlier(std::max({services_.now, next_refutation_time_, renewal_deadline_}));
  }
}

}  // namespace coflow

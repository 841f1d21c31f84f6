#include "core/directory/directory.h"

#include "base/error.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

// A pull that merges or has failed shows a division for this long, unless another completes.
constexpr Duration kDivisionEvidenceLifetime = 5s;
constexpr size_t kRepeatedDifferenceCount = 4;
constexpr size_t kDirectoryPageBytes = 32 << 10;
constexpr BucketSet kAllBuckets = ~BucketSet{0};
constexpr Duration kMaxHeartbeatInterval = 3 * kDigestInterval;

}  // namespace

Directory::Directory(NodeServices& services, Transmitter& transmitter, Peers& peers,
                     bool may_have_run_before)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      transport_(services, transmitter, peers),
      puller_(services, transmitter, store_, transport_,
              [this](PullResult result) { HandlePullEnd(result); }),
      monitor_(services, transmitter, peers, rings_, pusher_,
               [this](HostId host) { SuspectHost(host); }),
      loader_(
          services, peers, puller_, may_have_run_before, [this] { HandleLoadChange(); },
          [this] { AddSuccessorsAsSources(); }),
      may_have_run_before_(may_have_run_before) {
  if (!services.options.joiner_link_mbps) return;
  peers.AddCapability(Capability::kJoiner);
  Activate(std::nullopt);
}

void Directory::Activate(std::optional<HostId> source) {
  if (source) {
    load_source_ = *source;
    if (!is_active_) loader_.Restart();
    loader_.AddSource(*source);
  }
  if (std::exchange(is_active_, true)) return;
  peers_.AddCapability(Capability::kActiveDirectory);
  for (size_t id = 0; id < services_.options.membership->link_mbps.size(); ++id)
    ExpectHost(static_cast<HostId>(id));
  last_heartbeat_time_ = services_.now;
  missing_counts_.fill(peers_.GetMissingCount());  // The load covers earlier losses.
  own_record_.Store();
  if (IsGossiping()) HandleLoadChange();
  heartbeat_timer_.SetLazily(services_.now + services_.AddJitter(kDigestInterval));
}

void Directory::HandlePullEnd(PullResult result) {
  const bool has_failed = result == PullResult::kFailed && IsLoaded();
  divided_end_time_ = has_failed ? services_.now + kDivisionEvidenceLifetime : Time::min();
  loader_.HandlePullEnd(result);
}

void Directory::HandleLoadChange() {
  if (!is_active_) return;
  own_record_.StartPublishing();
  ActivateListedHosts();
}

// Pushes miss a listed host whose predecessors are all joiners, because they do not know it. The
// distances double, so all hosts are reached in a few steps, and each by a few others.
void Directory::ActivateListedHosts() {
  if (!table_.HasExpectedHosts()) return;
  const Membership& membership = *services_.options.membership;
  const size_t id_count = membership.link_mbps.size();
  size_t distance = 0;
  for (size_t offset = 1; offset < id_count; ++offset) {
    const auto host = static_cast<HostId>((services_.options.host + offset) % id_count);
    if (membership.Contains(host) && std::has_single_bit(++distance) &&
        store_.Find(host) == nullptr && peers_.HasCapability(host, Capability::kDirectory)) {
      SendDigest(host, /*is_response=*/true);
    }
  }
}

void Directory::AddSuccessorsAsSources() {
  for (const HostId host : rings_.ListSuccessors()) {
    if (store_.IsLive(host)) loader_.AddSource(host);
  }
}

// The others may have suspected this host meanwhile, and then have sent it no changes.
bool Directory::HasBeenPaused() const {
  return rings_.GetHostCount() > 0 && services_.now > last_heartbeat_time_ + kMaxHeartbeatInterval;
}

bool Directory::MayHaveMissedChanges() const {
  return HasBeenPaused() || services_.now < std::max({divided_end_time_, missed_push_end_time_,
                                                      pause_evidence_expiry_});
}

std::string Directory::DescribeUncertainty(const ShardQuery& query) const {
  if (!IsLoaded()) return "it has not loaded its directory";
  if (const std::optional<HostId> host = table_.FindEarlierReplica(query))
    return fmt::format("host {} did until it stopped responding or restarted", *host);
  if (const std::optional<HostId> host = table_.FindUnconfirmedHost([](HostId) { return true; })) {
    return store_.IsLive(*host)
               ? fmt::format("a process on host {} has yet to renew its registration", *host)
               : fmt::format("host {} does not respond", *host);
  }
  if (MayHaveMissedChanges()) return "it has been cut off from other hosts";
  return {};
}

Error Directory::ExplainAbsence(Error not_found, const ShardQuery& query) {
  const std::string cause = DescribeUncertainty(query);
  if (cause.empty()) return not_found;
  const std::string_view version = query.version.value_or("");
  return {ErrorCode::kUnavailable,
          fmt::format("host {} knows no host that serves {}service {:?}{} for uid {}; {}",
                      services_.options.host,
                      query.shard_id ? fmt::format("shard {} of ", *query.shard_id) : "",
                      query.service, version.empty() ? "" : fmt::format(" version {:?}", version),
                      query.owner_uid, cause)};
}

// The first second and the RenewalTable cover the processes that hold no RegistrationLocks.
Error Directory::ExplainRefusal(Error not_found, const ShardQuery& query) {
  const bool has_just_restarted =
      may_have_run_before_ && services_.now < services_.node_start_time + kRegistrationRenewalTime;
  if (pending_renewals_ == PendingRenewals::kNone && !has_just_restarted &&
      !table_.IsRenewalAwaited(services_.options.host, query)) {
    return not_found;
  }
  return {ErrorCode::kUnavailable,
          not_found.message +
              "; that host has restarted, and a process may still renew its registration"};
}

void Directory::SetPendingRenewals(PendingRenewals renewals) {
  pending_renewals_ = renewals;
  if (own_record_.SetAwaitsRenewals(renewals == PendingRenewals::kWithShardIds))
    is_active_ ? own_record_.Store() : Activate(std::nullopt);
}

void Directory::HandleIncarnation(HostId peer, bool has_restarted) {
  if (peers_.HasCapability(peer, Capability::kActiveDirectory)) Activate(peer);
  has_restarted ? pusher_.HandleRestart(peer) : loader_.HandleNewPeer(peer);
  table_.HandleIncarnation(peer);
  if (is_active_) ExpectHost(peer);
  if (services_.options.membership->Contains(peer)) return;
  // Two joiners with one id displace each other's verification, which loses their other frames. So
  // this host fetches the record of one, and shows it to the other.
  const StoredRecord* stored = store_.Find(peer);
  if (stored == nullptr) {
    if (has_restarted && !puller_.IsPulling())
      puller_.StartPull(peer, BucketSet{1} << peer % kBucketCount);
  } else if (stored->version.boot_id != peers_.GetBootId(peer)) {
    CorrectPeer(peer, {});
  } else if (!stored->IsLive() && IsGossiping()) {
    // The handshake with a forgotten peer has dropped the digest that caused it.
    SendDigest(peer, /*is_response=*/false);
  }
}

// The joiner accepts the refusal only from a host that it has verified, so its Pings get a Pong.
void Directory::RefuseRemovedJoiner(const DatagramOrigin& origin, Bytes plaintext) {
  const HostId peer = origin.peer;
  const bool was_listed =
      peers_.GetBootId(peer) != 0 && !peers_.HasCapability(peer, Capability::kJoiner);
  if (peer < kFirstJoinerId || was_listed) return;
  std::optional<PongFrame> pong;
  DecodeFrames(plaintext, [&]<typename Message>(const Message& frame) {
    if constexpr (std::is_same_v<Message, PingFrame>) {
      pong = PongFrame{.nonce = frame.nonce,
                       .ping_time = frame.sent_time,
                       .sent_time = services_.now,
                       .capabilities = kOwnCapabilities};
    }
  });
  if (pong) transmitter_.SendAlone(peer, *pong, /*to_source_address=*/true);
  const RecordVersion refusal{.boot_id = origin.boot_id, .state = RecordState::kRefused};
  transmitter_.SendAlone(peer, RecordFrame{peer, refusal}, /*to_source_address=*/true);
}

void Directory::ExpectHost(HostId host) {
  if (services_.options.membership->Contains(host) && !store_.IsLive(host) &&
      peers_.HasCapability(host, Capability::kDirectory)) {
    table_.AddExpectedHost(host);
  }
}

void Directory::HandleSeed(HostId seed) {
  if (seed == services_.options.host) return;
  table_.AddSeed(seed);
  loader_.AddSource(seed, /*is_seed=*/true);
  Activate(seed);
  if (IsGossiping() && !store_.IsLive(seed)) SendDigest(seed, /*is_response=*/false);
}

Result<> Directory::SetRegistration(uint64_t id, ShardRegistration registration) {
  return own_record_.SetRegistration(id, std::move(registration)).map([this] {
    is_active_ ? own_record_.HandleChange() : Activate(std::nullopt);
  });
}

// A stop does not wait for its publication, so local look-ups must show it at once.
void Directory::RemoveRegistration(uint64_t id) {
  if (own_record_.RemoveRegistration(id)) own_record_.Store();
}

void Directory::HandleLabels() {
  if (is_active_) own_record_.Store();
}

void Directory::HandleFrame(const DatagramOrigin& origin, const RecordFrame& frame) {
  Activate(origin.peer);
  puller_.CountFrame(origin.peer, frame);
  if (frame.version.state == RecordState::kAwaited) return HandleAwaitedRenewals(frame);
  const bool is_own = frame.host == services_.options.host;
  const bool is_pushed = frame.request_id == 0;
  if (is_own && frame.version.boot_id == services_.options.boot_id &&
      frame.version.state == RecordState::kLive) {
    if (is_pushed) own_record_.HandleEcho(origin.peer, frame.version.sequence);
    return;
  }
  if (is_own || table_.IsNewer(frame.host, frame.version)) {
    // This change may withdraw a shard that a lost one has added elsewhere.
    if (is_pushed && peers_.GetMissingCount() > missing_counts_.front())
      missed_push_end_time_ = services_.now + kDivisionEvidenceLifetime;
    std::optional<std::vector<std::byte>> bytes = transport_.AssembleRecord(frame);
    if (!bytes) return;
    if (is_own) HandleOwnRecord(frame.version, *bytes);
    if (frame.version.state != RecordState::kLive) bytes->clear();
    if (is_own) return own_record_.HandleRival(frame.version, *bytes);
    if (!table_.MergeRecord(frame.host, frame.version, std::move(*bytes))) {
      ++services_.metrics.malformed_datagrams;
    } else if (is_pushed || IsGossiping()) {
      pusher_.QueueRecord(frame.host, origin.peer);
    }
    return;
  }
  const StoredRecord* stored = store_.Find(frame.host);
  if (stored == nullptr && frame.size > 0) {
    if (auto bytes = transport_.AssembleRecord(frame))
      table_.AddLostRecord(frame, std::move(*bytes));
    return;
  }
  if (stored == nullptr) {
    // A host of 0.7.0 names a silent member, but sends neither its record nor its age.
    if (!IsLoaded() && frame.version.state == RecordState::kSuspected &&
        !peers_.HasCapability(origin.peer, Capability::kVersionFinality)) {
      RecordFrame lost = frame;
      lost.membership_seconds = UINT16_MAX;
      table_.AddLostRecord(lost, Encode(HostRecord{.link_kbps = 1,
                                                   .is_joiner = frame.host >= kFirstJoinerId,
                                                   .awaits_renewals = true}));
    }
    return;
  }
  if (!IsLoaded() && frame.size > 0 && stored->version.boot_id != frame.version.boot_id)
    HandleEarlierIncarnation(frame);
  if (!is_pushed) return;
  if (stored->version == frame.version) {
    // The load has brought it first, and has not passed it on.
    pusher_.QueueRecord(frame.host, origin.peer);
  } else if (frame.host == origin.peer && frame.part_index == 0) {
    CorrectPeer(origin.peer, frame.version);
  }
}

// Its sender has not seen the restart, and so has no awaited renewals to send.
void Directory::HandleEarlierIncarnation(const RecordFrame& frame) {
  const std::optional<std::vector<std::byte>> bytes = transport_.AssembleRecord(frame);
  if (const std::optional<HostRecord> record = bytes ? DecodeHostRecord(*bytes) : std::nullopt)
    table_.AwaitRenewals(frame.host, record->registrations, services_.now + kRenewalTimeout);
}

void Directory::HandleAwaitedRenewals(const RecordFrame& frame) {
  const std::optional<std::vector<std::byte>> bytes = transport_.AssembleRecord(frame);
  if (!bytes) return;
  std::vector<ShardRegistration> registrations;
  Decoder decoder(*bytes);
  decoder(registrations);
  if (!decoder.IsValid() || std::cmp_greater(frame.version.sequence, kRenewalTimeout / 1ms)) {
    ++services_.metrics.malformed_datagrams;
    return;
  }
  const Duration time_left = static_cast<int64_t>(frame.version.sequence) * 1ms;
  const bool is_own = frame.host == services_.options.host;
  table_.AwaitRenewals(
      frame.host, registrations,
      is_own ? services_.node_start_time + kRenewalTimeout : services_.now + time_left);
}

void Directory::HandleOwnRecord(const RecordVersion& version, Bytes bytes) {
  if (version.boot_id == services_.options.boot_id) return;
  const std::optional<HostRecord> record = DecodeHostRecord(bytes);
  if (!record) return;
  table_.AwaitRenewals(services_.options.host, record->registrations,
                       services_.node_start_time + kRenewalTimeout);
}

// The peer then refutes a suspicion, outranks an earlier incarnation, or gives up its id.
void Directory::CorrectPeer(HostId peer, const RecordVersion& version) {
  const StoredRecord* stored = store_.Find(peer);
  if (stored == nullptr || stored->version <= version) return;
  RecordTransport::SentSize sent;
  transport_.PostRecord(peer, peer, *stored, sent);
}

// While changes are frequent, some are always on their way. Those that were missed also differ in
// the last few comparisons, or in the last few with the same peer if no other has them.
BucketSet Directory::SelectMissedBuckets(HostId peer, BucketSet buckets) {
  if (comparisons_.size() > kRepeatedDifferenceCount * kRingCount) comparisons_.pop_back();
  comparisons_.emplace_front(peer, buckets);
  if (!pusher_.IsBatching()) return buckets;
  const auto intersect_last = [this](std::optional<HostId> only_peer) {
    BucketSet common_buckets = kAllBuckets;
    size_t count = 0;
    for (const auto& [host, differing_buckets] : comparisons_) {
      if (only_peer.value_or(host) != host) continue;
      common_buckets &= differing_buckets;
      if (++count == kRepeatedDifferenceCount) return common_buckets;
    }
    return BucketSet{0};
  };
  return intersect_last(std::nullopt) | intersect_last(peer);
}

// A peer without a live record may have been cut off, and then both lack much.
void Directory::HandleFrame(const DatagramOrigin& origin, const DirectoryDigestFrame& frame) {
  Activate(origin.peer);
  if (!IsGossiping()) return;
  CorrectPeer(origin.peer, {frame.sequence, origin.boot_id});
  BucketSet buckets = 0;
  for (size_t index = 0; index < kBucketCount; ++index)
    buckets |= BucketSet{frame.digests[index] != store_.GetDigests()[index]} << index;
  if (buckets == 0) missed_push_end_time_ = Time::min();
  const bool is_lost = !store_.IsLive(origin.peer);
  if (is_lost && !frame.is_response) SendDigest(origin.peer, /*is_response=*/true);
  if (!is_lost && !frame.is_response) buckets = SelectMissedBuckets(origin.peer, buckets);
  if (buckets == 0 || puller_.IsPulling()) return;
  if (is_lost) divided_end_time_ = services_.now + kDivisionEvidenceLifetime;
  puller_.StartPull(origin.peer, buckets);
}

// A joiner's query says nothing about the directory, which it has yet to load.
void Directory::HandleFrame(const DatagramOrigin& origin, const RecordQueryFrame& frame) {
  Activate(std::nullopt);
  puller_.HandleQuery(origin.peer, frame, table_.GetRenewals(), IsLoaded(),
                      loader_.AwaitsSilentHosts());
}

void Directory::SendDigest(HostId peer, bool is_response) {
  transport_.PostFrame(peer, DirectoryDigestFrame{own_record_.GetVersion().sequence, is_response,
                                                  store_.GetDigests()});
}

void Directory::SendHeartbeat() {
  heartbeat_timer_.SetLazily(services_.now + kDigestInterval);
  if (HasBeenPaused()) pause_evidence_expiry_ = services_.now + kDivisionEvidenceLifetime;
  last_heartbeat_time_ = services_.now;
  missing_counts_ = {missing_counts_.back(), peers_.GetMissingCount()};
  if (!IsGossiping()) return;
  if (rings_.GetHostCount() > 0)
    SendDigest(rings_.GetSuccessor(++heartbeat_count_ % kRingCount), /*is_response=*/false);
  for (const HostId host : table_.DrawLostHosts()) SendDigest(host, /*is_response=*/false);
  ActivateListedHosts();
  detector_.CheckPredecessors();
}

void Directory::SuspectHost(HostId host) {
  if (!store_.IsLive(host)) return;
  ++services_.metrics.directory_suspicions;
  RecordVersion version = store_.Find(host)->version;
  version.state = RecordState::kSuspected;
  table_.MergeRecord(host, version, {});
  pusher_.QueueRecord(host, services_.options.host);
}

std::vector<HostId> Directory::ListContacts() const {
  const GossipRings::Neighbours successors = rings_.ListSuccessors();
  std::vector<HostId> hosts(successors.begin(), successors.end());
  if (load_source_ != kUnknownHost) hosts.push_back(load_source_);
  return hosts;
}

DirectoryPage Directory::ListHosts(HostId cursor) const {
  // A listed host knows the hosts that it has not heard, and so need not wait for them.
  DirectoryPage page{.is_loaded = services_.options.joiner_link_mbps
                                      ? services_.now >= GetLoadDeadline()
                                      : IsGossiping()};
  page.uncertainty = DescribeUncertainty({});
  size_t byte_count = 0;
  page.cursor = store_.VisitRecords(kAllBuckets, cursor, [&](HostId host, const auto& stored) {
    constexpr size_t kHostCostBytes = 256;
    if (byte_count >= kDirectoryPageBytes) return false;
    byte_count += kHostCostBytes + stored.bytes.size();
    if (services_.published_hosts.Contains(host)) {
      page.hosts.push_back({host, !stored.IsLive(), *DecodeHostRecord(stored.bytes)});
    } else if (stored.is_lost && table_.IsUnconfirmed(host)) {
      page.lost_hosts.push_back({host, true, *DecodeHostRecord(stored.bytes)});
    }
    return true;
  });
  return page;
}

}  // namespace coflow

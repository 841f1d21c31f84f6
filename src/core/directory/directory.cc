#include "core/directory/directory.h"

namespace coflow {
namespace {

// A starting host takes the cluster's directory for inactive once this many peers have said so; or
// one peer, after the first of these times; or none, after the second.
constexpr size_t kSearchPeerCount = 16;
constexpr Duration kMinSearchTimeout = 200ms;
constexpr Duration kSearchTimeout = 1s;
// Hosts that start together would otherwise wait for each other's load.
constexpr int kMaxLoadAttemptCount = 4;
constexpr Duration kLoadRetryDelay = 25ms;
constexpr size_t kRepeatedDifferenceCount = 4;
constexpr size_t kDirectoryPageBytes = 32 << 10;
constexpr BucketSet kAllBuckets = ~BucketSet{0};

}  // namespace

Directory::Directory(NodeServices& services, Transmitter& transmitter, Peers& peers)
    : services_(services),
      peers_(peers),
      transport_(services, transmitter, peers),
      puller_(services, transmitter, store_, transport_,
              [this](PullResult result) { HandlePullEnd(result); }),
      monitor_(services, transmitter, peers, rings_, pusher_,
               [this](HostId host) { SuspectHost(host); }) {
  const NodeOptions& options = services.options;
  if (options.joiner_link_mbps) {
    peers.AddCapability(Capability::kJoiner);
    // The driver reports the seeds before the first Poll.
    Activate(std::nullopt);
    load_timer_.Set(services.now);
  } else if (options.get_verified_boot_id || options.membership->link_mbps.size() == 1) {
    load_state_ = LoadState::kLoaded;
  } else {
    load_timer_.Set(services.now + kSearchTimeout);
  }
}

void Directory::Activate(std::optional<HostId> source) {
  if (source) {
    load_source_ = *source;
    if (!is_active_ || load_state_ == LoadState::kSearching) {
      load_state_ = LoadState::kLoading;
      load_timer_.Set(services_.now);
    }
  }
  if (std::exchange(is_active_, true)) return;
  peers_.AddCapability(Capability::kActiveDirectory);
  for (size_t id = 0; id < services_.options.membership->link_mbps.size(); ++id)
    ExpectHost(static_cast<HostId>(id));
  own_record_.Store();
  if (IsLoaded()) own_record_.StartPublishing();
  heartbeat_timer_.SetLazily(services_.now + services_.AddJitter(kDigestInterval));
}

void Directory::ContinueLoad() {
  if (load_state_ == LoadState::kSearching) return FinishLoad();
  ++load_attempt_count_;
  puller_.StartPull(load_source_, kAllBuckets);
}

void Directory::HandlePullEnd(PullResult result) {
  if (IsLoaded()) return;
  if (result == PullResult::kComplete || load_attempt_count_ == kMaxLoadAttemptCount)
    return FinishLoad();
  // The records so far name other sources. Without any, only the other seeds are known.
  if (result == PullResult::kFailed) {
    load_source_ = rings_.GetHostCount() > 0 ? rings_.GetSuccessor(load_attempt_count_ % kRingCount)
                                             : table_.GetNextSeed(load_source_);
  }
  load_timer_.Set(services_.now + kLoadRetryDelay);
}

void Directory::FinishLoad() {
  load_timer_.Stop();
  load_state_ = LoadState::kLoaded;
  if (is_active_) own_record_.StartPublishing();
  if (on_loaded_) on_loaded_();
}

void Directory::HandleIncarnation(HostId peer, bool has_restarted) {
  if (has_restarted) pusher_.HandleRestart(peer);
  if (peers_.HasCapability(peer, Capability::kActiveDirectory)) {
    Activate(peer);
  } else if (load_state_ == LoadState::kSearching &&
             peers_.HasCapability(peer, Capability::kDirectory)) {
    const size_t peer_count = services_.options.membership->link_mbps.size() - 1;
    const bool is_certain = ++inactive_peer_count_ >= std::min(peer_count, kSearchPeerCount);
    load_timer_.Set(std::max(services_.now,
                             services_.node_start_time + (is_certain ? 0ms : kMinSearchTimeout)));
  }
  if (is_active_) ExpectHost(peer);
  // Two joiners with one id displace each other's verification, which loses their other frames.
  const StoredRecord* stored = store_.Find(peer);
  if (stored != nullptr && stored->version.boot_id != peers_.GetBootId(peer) &&
      !services_.options.membership->Contains(peer)) {
    CorrectPeer(peer, {});
  }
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
  Activate(seed);
  if (IsLoaded() && !store_.IsLive(seed)) SendDigest(seed, /*is_response=*/false);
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
  const bool is_own = frame.host == services_.options.host;
  const bool is_pushed = frame.request_id == 0;
  if (is_own && frame.version.boot_id == services_.options.boot_id &&
      frame.version.state == RecordState::kLive) {
    if (is_pushed) own_record_.HandleEcho(origin.peer, frame.version.sequence);
    return;
  }
  if (is_own || table_.IsNewer(frame.host, frame.version)) {
    std::optional<std::vector<std::byte>> bytes = transport_.AssembleRecord(frame);
    if (!bytes) return;
    if (is_own) return own_record_.HandleRival(frame.version, *bytes);
    if (!table_.MergeRecord(frame.host, frame.version, std::move(*bytes))) {
      ++services_.metrics.malformed_datagrams;
    } else if (is_pushed || IsLoaded()) {
      pusher_.QueueRecord(frame.host, origin.peer);
    }
    return;
  }
  const StoredRecord* stored = store_.Find(frame.host);
  if (stored == nullptr || !is_pushed) return;
  if (stored->version == frame.version) {
    // The load has brought it first, and has not passed it on.
    pusher_.QueueRecord(frame.host, origin.peer);
  } else if (frame.host == origin.peer && frame.part_index == 0) {
    CorrectPeer(origin.peer, frame.version);
  }
}

// The peer then refutes a suspicion, outranks an earlier incarnation, or gives up its id.
void Directory::CorrectPeer(HostId peer, const RecordVersion& version) {
  const StoredRecord* stored = store_.Find(peer);
  if (stored == nullptr || stored->version <= version) return;
  RecordTransport::SentSize sent;
  transport_.PostRecord(peer, peer, *stored, 0, sent);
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
  if (!IsLoaded()) return;
  CorrectPeer(origin.peer, {frame.sequence, origin.boot_id});
  BucketSet buckets = 0;
  for (size_t index = 0; index < kBucketCount; ++index)
    buckets |= BucketSet{frame.digests[index] != store_.GetDigests()[index]} << index;
  const bool is_lost = !store_.IsLive(origin.peer);
  if (is_lost && !frame.is_response) SendDigest(origin.peer, /*is_response=*/true);
  if (!is_lost && !frame.is_response) buckets = SelectMissedBuckets(origin.peer, buckets);
  if (buckets != 0 && !puller_.IsPulling()) puller_.StartPull(origin.peer, buckets);
}

// A joiner's query says nothing about the directory, which it has yet to load.
void Directory::HandleFrame(const DatagramOrigin& origin, const RecordQueryFrame& frame) {
  Activate(std::nullopt);
  puller_.HandleQuery(origin.peer, frame, IsLoaded());
}

void Directory::SendDigest(HostId peer, bool is_response) {
  transport_.PostFrame(peer, DirectoryDigestFrame{own_record_.GetVersion().sequence, is_response,
                                                  store_.GetDigests()});
}

void Directory::SendHeartbeat() {
  heartbeat_timer_.SetLazily(services_.now + kDigestInterval);
  if (!IsLoaded()) return;
  if (rings_.GetHostCount() > 0)
    SendDigest(rings_.GetSuccessor(++heartbeat_count_ % kRingCount), /*is_response=*/false);
  if (const std::optional<HostId> host = table_.DrawLostHost())
    SendDigest(*host, /*is_response=*/false);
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
  DirectoryPage page{.is_loaded = IsLoaded()};
  size_t byte_count = 0;
  page.cursor = store_.VisitRecords(kAllBuckets, cursor, [&](HostId host, const auto& stored) {
    constexpr size_t kHostCostBytes = 256;
    if (byte_count >= kDirectoryPageBytes) return false;
    byte_count += kHostCostBytes + stored.bytes.size();
    if (services_.published_hosts.Contains(host))
      page.hosts.push_back({host, !stored.IsLive(), *DecodeHostRecord(stored.bytes)});
    return true;
  });
  return page;
}

}  // namespace coflow

// This host's copy of the directory, in which each host publishes one record; see
// docs/directory.md. Look-ups are local, and may be outdated.
//
// The directory is inactive, and sends nothing, until this host joins, has a registration, or meets
// a host whose directory is active. It then loads the records from that host, and gossips.
#pragma once

#include "base/registration_locks.h"
#include "core/directory/directory_loader.h"
#include "core/directory/directory_page.h"
#include "core/directory/id_allocator.h"
#include "core/directory/own_record.h"
#include "core/directory/silence_detector.h"
#include "core/directory/successor_monitor.h"

namespace coflow {

class Directory {
 public:
  // `may_have_run_before`: nothing shows that this is the host's first incarnation.
  Directory(NodeServices& services, Transmitter& transmitter, Peers& peers,
            bool may_have_run_before);

  // Adds or replaces the registration that the caller numbers `id`. Local look-ups show it at once,
  // or within milliseconds after another change.
  // Past kMaxRecordBytes or kMaxUserRecordBytes it fails, and changes nothing.
  Result<> SetRegistration(uint64_t id, ShardRegistration registration);
  // Ignores an unknown `id`.
  void RemoveRegistration(uint64_t id);
  // Hidden registrations are not published, but count toward the limits.
  void SetRegistrationsHidden(bool is_hidden) {
    if (own_record_.SetHidden(is_hidden) && is_active_) own_record_.Store();
  }
  void SetPendingRenewals(PendingRenewals renewals);
  // The registrations stay, but leads prefer the versions that running hosts serve.
  void AnnounceStopping() {
    own_record_.SetStopping();
    if (is_active_) own_record_.Store();
  }
  // Whether the other hosts very probably find the shards of `service` here.
  [[nodiscard]] bool IsPublished(std::string_view service) const {
    return own_record_.IsPublished(service) && !loader_.AwaitsSeed();
  }
  // Runs `callback` from a timer, once the other hosts very probably have this host's current
  // registrations, and after 2 s at the latest.
  void RunWhenPublished(std::function<void()> callback) {
    own_record_.RunWhenPublished(std::move(callback));
  }

  // Null if no host serves a shard of the service. Valid until the node's next input or timer.
  const ServiceEntry* FindService(uint32_t owner_uid, std::string_view service) {
    return table_.FindService(owner_uid, service);
  }
  // Whether a registration of the service that has a weight may be missing from look-ups.
  [[nodiscard]] bool MayLackWeightedVersion(uint32_t owner_uid, std::string_view service) const {
    return !IsLoaded() || MayHaveMissedChanges() ||
           table_.MayLackWeightedVersion(owner_uid, service);
  }
  // Increases whenever the result of a look-up may have changed.
  [[nodiscard]] uint64_t GetChangeCount() const { return table_.GetChangeCount(); }
  // Before kLoaded, look-ups may lack hosts that have served for a long time.
  [[nodiscard]] LoadState GetLoadState() const { return loader_.GetState(); }
  [[nodiscard]] bool IsLoaded() const { return GetLoadState() == LoadState::kLoaded; }
  // Until this time, a request that the directory cannot resolve should wait for the load.
  [[nodiscard]] Time GetLoadDeadline() const {
    return IsLoaded() ? Time::min() : loader_.GetWaitDeadline();
  }
  // For a look-up without a result: returns `not_found` if this host has a live and complete record
  // of every member, and kUnavailable otherwise.
  Error ExplainAbsence(Error not_found, const ShardQuery& query);
  // The same for a call that no registration of this host takes.
  Error ExplainRefusal(Error not_found, const ShardQuery& query);

  // Whether `host` is this host, is in the cluster file, or has joined.
  [[nodiscard]] bool ContainsHost(HostId host) const {
    return services_.options.membership->Contains(host) || services_.published_hosts.Contains(host);
  }
  [[nodiscard]] bool HasLiveRecord(HostId host) const { return store_.IsLive(host); }
  // `host` is still in look-ups, but has been found silent or has stopped.
  [[nodiscard]] bool IsSuspected(HostId host) const {
    return services_.published_hosts.Contains(host) && !store_.IsLive(host);
  }
  // Whether a host that ContainsHost denies can be in the cluster all the same.
  [[nodiscard]] bool MayContainHost(HostId host) const {
    return services_.MayBePeer(host) && (is_active_ || !IsLoaded());
  }
  // False if either host has no zone.
  [[nodiscard]] bool IsInOwnZone(HostId host) const {
    return services_.ShareZone(host, services_.options.host);
  }

  void HandleFrame(const DatagramOrigin& origin, const RecordFrame& frame);
  void HandleFrame(const DatagramOrigin& origin, const DirectoryDigestFrame& frame);
  void HandleFrame(const DatagramOrigin& origin, const RecordQueryFrame& frame);
  void HandleFrame(const DatagramOrigin& origin, const RecordPageFrame& frame) {
    loader_.HandlePage(origin.peer, frame);
    puller_.HandlePage(origin.peer, frame);
  }
  // For a datagram of a host that may not be a peer. Tells a joiner that its id has been removed.
  void RefuseRemovedJoiner(const DatagramOrigin& origin, Bytes plaintext);
  void HandleIncarnation(HostId peer, bool has_restarted);
  // `peer` has announced its exit.
  void HandleShutdown(HostId peer) { table_.HandleShutdown(peer); }
  void HandleMembership() {
    table_.HandleMembership();
    loader_.HandleMembership();
  }
  // Call after this host's labels have changed.
  void HandleLabels();
  // `seed` has answered at the address through which this host joins.
  void HandleSeed(HostId seed);
  void AnnounceShutdown() { own_record_.Withdraw(); }

  std::optional<HostId> OfferId(std::string_view address, uint64_t first_attempt) {
    return id_allocator_.OfferId(address, first_attempt);
  }
  // For a joiner without any live peer, its seeds and the listed hosts that it has lost; else 0.
  [[nodiscard]] size_t CountUnreachableSeeds() const {
    const bool is_alone = services_.options.joiner_link_mbps && rings_.GetHostCount() == 0;
    return is_alone ? table_.GetLostHosts().GetHosts(LostHosts::Kind::kStable).size() : 0;
  }
  [[nodiscard]] std::vector<HostId> ListContacts() const;
  // The first page has the cursor 0.
  [[nodiscard]] DirectoryPage ListHosts(HostId cursor) const;

 private:
  // `source` has an active directory; absent if this host is the cause.
  void Activate(std::optional<HostId> source);
  // Gossips with `host` until it has a record, if it is in the cluster file and is able to.
  void ExpectHost(HostId host);
  // Sends digests to a few hosts of the cluster file that may still be inactive.
  void ActivateListedHosts();
  // For a record that arrives during the load, after that of its host's later incarnation.
  void HandleEarlierIncarnation(const RecordFrame& frame);
  void HandleAwaitedRenewals(const RecordFrame& frame);
  // Learns from a record with this host's id what an earlier incarnation has served.
  void HandleOwnRecord(const RecordVersion& version, Bytes bytes);
  // Why the directory may lack the shard; empty if it is certain that no host serves it.
  [[nodiscard]] std::string DescribeUncertainty(const ShardQuery& query) const;
  [[nodiscard]] bool HasBeenPaused() const;
  [[nodiscard]] bool MayHaveMissedChanges() const;
  void HandlePullEnd(PullResult result);
  void HandleLoadChange();
  void AddSuccessorsAsSources();
  [[nodiscard]] bool IsGossiping() const { return GetLoadState() != LoadState::kLoading; }
  // Sends `peer` the stored record of itself, if that outranks the `version` that it has stated.
  void CorrectPeer(HostId peer, const RecordVersion& version);
  BucketSet SelectMissedBuckets(HostId peer, BucketSet buckets);
  void SendDigest(HostId peer, bool is_response);
  void SendHeartbeat();
  void SuspectHost(HostId host);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  RecordStore store_;
  GossipRings rings_{services_.options.host};
  RecordTransport transport_;
  RecordPusher pusher_{services_, store_, transport_, [this] { monitor_.HandlePush(); }};
  RecordPuller puller_;
  HostTable table_{services_, peers_, store_, rings_, pusher_};
  OwnRecord own_record_{services_, rings_, pusher_, table_};
  SilenceDetector detector_{services_, peers_, store_, rings_,
                            [this](HostId host) { SuspectHost(host); }};
  SuccessorMonitor monitor_;
  IdAllocator id_allocator_{services_, store_};
  DirectoryLoader loader_;
  const bool may_have_run_before_;
  PendingRenewals pending_renewals_ = PendingRenewals::kNone;
  bool is_active_ = false;
  Time divided_end_time_ = Time::min();  // Until then, a peer is known to have missing records.
  HostId load_source_ = kUnknownHost;    // The last host that has shown an active directory.
  size_t heartbeat_count_ = 0;
  Time last_heartbeat_time_;
  // No digest or pull ends it, since the socket may hold digests from the whole pause.
  Time pause_evidence_expiry_ = Time::min();
  // Peers::GetMissingCount at the last two heartbeats; the earlier first.
  std::array<int64_t, 2> missing_counts_{};
  Time missed_push_end_time_ = Time::min();  // Until then, a digest may still show a missed push.
  // The buckets that differed from the last digests, with their sources; the newest first.
  std::deque<std::pair<HostId, BucketSet>> comparisons_;
  Timer heartbeat_timer_{services_.timers, [this] { SendHeartbeat(); }};
};

// A frame that only the directory uses.
template <typename Message>
concept DirectoryFrame = requires(Directory& directory, const Message& frame) {
  directory.HandleFrame(DatagramOrigin(), frame);
};

}  // namespace coflow

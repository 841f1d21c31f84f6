// The hosts and services that are much later than their peers, as all hosts have seen them.
//
// A lead calls a given host too rarely to know its state, so the table is shared: its changes ride
// on datagrams that are sent anyway. An entry applies to every lead once its host has reported it,
// or leads in three racks have. Each record has the time of its evidence, which a hop can only make
// older, so an entry expires unless it is confirmed. A first one is brief, since its evidence may
// be chance, and the other replicas may not bear the load for long. See journal/outlier-table.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/service_key.h"
#include "core/gather/gather_tuning.h"
#include "core/outlier_report.h"
#include "core/peer/peers.h"

namespace coflow {

// A host, or one service on it.
struct OutlierKey {
  HostId host = kUnknownHost;
  std::optional<ServiceKey> service;

  bool operator==(const OutlierKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const OutlierKey& key) {
    return State::combine(std::move(state), key.host, key.service);
  }
};

// Evidence that is newer than an entry by this share of its lifetime confirms it.
inline constexpr double kOutlierConfirmationShare = 0.2;
// The delay of an outlier that does not answer, or only with errors.
inline constexpr Duration kNoAnswer{};

struct Outlier {
  [[nodiscard]] double GetProgress() const { return 1.0 * age / lifetime; }

  Duration age{};  // Of the newest evidence; less than `lifetime`.
  Duration lifetime{};
  Duration delay{};  // By how much it is late, or kNoAnswer.
};

// A lead that has seen a host late at `time`.
struct OutlierWitness {
  HostId host = kUnknownHost;
  Time time = Time::min();
};

class OutlierTable {
 public:
  OutlierTable(NodeServices& services, Peers& peers) : services_(services), peers_(peers) {}

  // This host is late by `delay`. With `is_lasting`, its entry grows beyond the usual lifetime.
  void ReportHost(Duration delay, bool is_lasting) { ReportSelf(std::nullopt, delay, is_lasting); }
  void ReportService(ServiceKey service, Duration delay) {
    ReportSelf(service, delay, /*is_lasting=*/false);
  }
  // The same for a `service` that has restarted, so that it gets its turns back gradually.
  void ReportRestart(ServiceKey service);
  // This lead has seen that of another host. Its own second such word makes an outlier for itself.
  void Accuse(const OutlierKey& key, Duration delay);

  [[nodiscard]] std::optional<Outlier> Find(const OutlierKey& key) const;
  // The delay of an entry, even of a brief one, until the longest lifetime after its evidence. It
  // is for the decisions that move no load to other replicas.
  [[nodiscard]] std::optional<Duration> FindRecentDelay(const OutlierKey& key) const;
  // If this is true, lateness is no fault of single hosts.
  [[nodiscard]] bool AreMostHostsLate() const { return GetLateHostShare() > 0.5; }
  [[nodiscard]] double GetLateHostShare() const;
  [[nodiscard]] size_t CountOutliers() const;
  // The hosts that are outliers or have just been, and the same for `services` on any host.
  [[nodiscard]] std::vector<OutlierReport> ListOutliers(
      std::span<const ServiceIdentity> services) const;

  void HandleFrame(HostId peer, const OutlierFrame& frame);
  // The encoded frame for a datagram to `peer` that has `room` bytes left. It is empty while there
  // are no outliers, and valid until the next call.
  Bytes EncodeFrame(HostId peer, size_t room);
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(entries_, last_datagram_);
    if (entries_.empty()) return;
    list.AddRange(&frame_, 2 * kCacheLineBytes);
    list.AddHandles(entries_);
    list.AddVectors(keys_, encoded_frame_);
  }

 private:
  struct Evidence {
    OutlierKey key;
    std::optional<HostId> witness;
    Time time;
    Duration lifetime{};
    Duration delay{};
  };
  struct Entry {
    [[nodiscard]] Time GetTime() const { return std::max(shared_time, own_time); }
    [[nodiscard]] Duration GetConfirmationInterval() const {
      return Scale(lifetime, kOutlierConfirmationShare);
    }

    Time shared_time = Time::min();
    Time own_time = Time::min();         // Of this lead's last word, if that was not its first.
    Time accusation_time = Time::min();  // Of this lead's last word.
    Duration lifetime{};
    Duration delay{};
    // One in a third rack makes the entry shared.
    std::array<OutlierWitness, 2> witnesses;
  };
  struct Update {
    Evidence evidence;
    int remaining_send_count = 0;
  };

  // Whether evidence from `time` still counts toward that of further leads or of a relapse.
  [[nodiscard]] bool IsRecent(Time time) const;
  [[nodiscard]] bool IsShared(const Entry& entry) const {
    return entry.shared_time > services_.now - entry.lifetime;
  }
  // The lifetime for new evidence from `time`.
  [[nodiscard]] static Duration ComputeLifetime(const Entry& entry, Time time);
  // The same for that of a lead, which does not shorten a shared entry.
  [[nodiscard]] Duration ComputeAccusedLifetime(const Entry& entry, Time time) const {
    return std::max(ComputeLifetime(entry, time), IsShared(entry) ? entry.lifetime : Duration{});
  }
  void ReportSelf(std::optional<ServiceKey> service, Duration delay, bool is_lasting);
  // Null if the table is full.
  Entry* FindOrInsert(const OutlierKey& key);
  // Queues `evidence` for other hosts if it is new to this one.
  void MergeSharedEvidence(Entry& entry, const Evidence& evidence);
  void MergeWitness(Entry& entry, const Evidence& evidence);
  void QueueUpdate(const Evidence& evidence);
  void AppendRecord(const Evidence& evidence);
  void AppendUpdates(size_t max_count);
  // Also erases the expired entries that it passes.
  void AppendNextEntries(size_t max_count);

  NodeServices& services_;
  Peers& peers_;
  absl::flat_hash_map<OutlierKey, Entry> entries_;
  std::vector<OutlierKey> keys_;  // Of `entries_`, in the order of AppendNextEntries.
  std::deque<Update> updates_;
  size_t next_key_index_ = 0;        // Where AppendNextEntries continues.
  size_t late_host_count_ = 0;       // As of the last full pass of AppendNextEntries.
  size_t pass_late_host_count_ = 0;  // So far in the current pass.
  std::pair<HostId, Time> last_datagram_{kUnknownHost, Time::min()};
  OutlierFrame frame_;
  std::vector<std::byte> encoded_frame_;
};

}  // namespace coflow

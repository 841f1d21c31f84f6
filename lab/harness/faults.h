// Faults, and a seeded random schedule of them. A driver begins each at `start` and heals it at
// `start + duration`, and reports both with RecordFault and RecordHeal (harness/history.h).
#pragma once

#include "harness/random.h"
#include "harness/trace.h"

namespace coflow {

enum class FaultKind : uint8_t {
  kKill,       // Begin: SIGKILL the daemon. Heal: start it again.
  kPowerLoss,  // The same, and unsynced writes are lost.
  kPause,      // Begin: stop the daemon. Heal: continue it.
  kEmptyDisk,  // Begin: kill the daemon. Heal: start it with an empty disk.
  kOldDisk,    // Begin: take a snapshot of the disk. Heal: kill, restore the snapshot and start.
  kPartition,  // No datagram passes between `hosts` and the other hosts.
  kPartitionOutbound,  // Datagrams from `hosts` to the other hosts are lost.
  kPartitionInbound,   // Datagrams from the other hosts to `hosts` are lost.
  kLoss,               // These four apply to the share `intensity` of the datagrams of `hosts`.
  kDuplication,
  kReordering,
  kCorruption,
  kSlowDisk,       // Each sync takes `intensity` seconds longer.
  kFullDisk,       // Writes fail with ENOSPC.
  kClientRestart,  // Begin: Replay::StopClient. Heal: Replay::StartClient.
};
inline constexpr int kFaultKindCount = 15;

// How a snapshot returns to a host's disk.
enum class RestoreKind : uint8_t {
  kFiles,             // As with `cp -a` or `tar`. The directory gets a new id.
  kDeclaredBlocks,    // A disk image, after which the operator deletes `directory_id`.
  kUndeclaredBlocks,  // A disk image alone. The directory keeps the id that it had then.
  // As with `rsync --inplace`. The directory keeps its id only if the daemon has not replaced
  // `directory_id` since the snapshot.
  kOverwrittenFiles,
};

// With `may_keep_id`, half of the restores are kUndeclaredBlocks.
RestoreKind DrawRestoreKind(Sampler& sampler, bool may_keep_id);

struct Fault {
  FaultKind kind = FaultKind::kKill;
  Duration start{};
  Duration duration{};
  std::vector<HostId> hosts;  // Sorted. One host, except for partitions and datagram impairments.
  double intensity = 0;
  RestoreKind restore_kind = RestoreKind::kFiles;  // For kOldDisk in the simulator.
};

struct FaultScheduleOptions {
  uint64_t seed = 1;
  Duration mean_interval{};  // Zero: the arrival period / 25, but at most 1 s.
  Duration min_duration = std::chrono::milliseconds(10);
  Duration max_duration{};       // Zero: twice the mean interval.
  std::vector<FaultKind> kinds;  // Empty: all.
};

// Sorted by start. Faults overlap in time, but never on one host, and partitions never overlap each
// other. Half of the victims are drawn from the leads, receivers and senders of live coflows. All
// heal within the first 85% of the arrival period, so that the rest shows recovery.
std::vector<Fault> GenerateFaults(const Trace& trace, const FaultScheduleOptions& options);

constexpr bool IsPartition(FaultKind kind) {
  return kind >= FaultKind::kPartition && kind <= FaultKind::kPartitionInbound;
}
constexpr bool LosesDisk(FaultKind kind) {
  return kind == FaultKind::kEmptyDisk || kind == FaultKind::kOldDisk;
}
// Whether the daemon's memory is lost.
constexpr bool KillsDaemon(FaultKind kind) {
  return kind == FaultKind::kKill || kind == FaultKind::kPowerLoss || LosesDisk(kind);
}

// A snapshot of a disk disturbs nothing, so the history records that fault only when it is
// restored.
constexpr bool DisruptsAtBegin(FaultKind kind) { return kind != FaultKind::kOldDisk; }

std::string_view GetName(FaultKind kind);
std::string_view GetName(RestoreKind kind);
Result<FaultKind> ParseFaultKind(std::string_view name);

}  // namespace coflow

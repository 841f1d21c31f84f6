#pragma once

#include "base/options.h"
#include "core/environment.h"
#include "core/outcome_record.h"
#include "sched/policy.h"
#include "sim/disk_model.h"
#include "sim/fabric.h"
#include "store/disk_store.h"
#include "wire/stamp.h"

namespace coflow {

class SimulatedCluster;

enum class StoreKind : uint8_t {
  kDisk,    // The real store, over a MemoryFileSystem.
  kTiming,  // A TimingStore: a restarted host has an empty disk.
  kNone,    // No store, as in an embedded node without a data directory: only gathers work.
};

struct SimulatedClusterOptions {
  size_t host_count = 4;
  // The last this many hosts are in no cluster file, and join through hosts 0 and 1. They need
  // StoreKind::kNone. All hosts then start without their handshakes.
  size_t joiner_count = 0;
  uint64_t seed = 1;
  // Changes the nodes' first boot ids, and so their random choices, but no other part of the model.
  uint64_t random_stream = 0;
  FabricOptions fabric;
  DiskOptions disk;
  StoreKind store_kind = StoreKind::kDisk;
  StoreOptions store;
  // The cluster sets the identity, membership, mtu and port_buffer_bytes.
  NodeOptions node;
  // A daemon handles its inputs and polls at most this often, so a busy one works in batches.
  Duration poll_interval = std::chrono::microseconds(10);
  // The CPU time of a daemon for each datagram that it receives or sends, and for each of its
  // bytes. Input waits in the socket buffer meanwhile, and a datagram leaves once its time is
  // spent.
  Duration datagram_cpu_time{};
  double byte_cpu_ns = 0;
  // Only this range of hosts pays those costs. With a slow_cpu_factor, every host pays them, and
  // this range that multiple.
  uint32_t first_slow_host = 0;
  uint32_t last_slow_host = kUnknownHost;
  double slow_cpu_factor = 0;
  // A daemon does not run in a random share of these periods, as on a VM that loses CPU time. That
  // share rises with the cube of a random number for each host, up to max_steal_share.
  double max_steal_share = 0;
  Duration steal_period = std::chrono::milliseconds(4);
  uint32_t hosts_per_vm = 1;  // This many hosts with adjacent ids lose the same periods.
  // A daemon that has been idle waits for a core, as on a VM whose halted vCPU waits for the
  // hypervisor. The wait is exponential. Its mean rises with the sixth power of a random number for
  // each VM, up to this.
  Duration max_wake_up_delay{};
  // Each clock starts at a random time, and its rate is off by up to this share.
  double max_clock_skew = 0;
  // Datagrams lose their GatherProposalFrames, so no lead learns of a sender's victims.
  bool drops_gather_proposals = false;

  // Makes the policy that all nodes share; empty for the deadline policy. Hosts start afterwards.
  std::function<std::unique_ptr<Policy>(SimulatedCluster&)> create_policy;
  std::function<void(Time, HostId, const Stamp&)> on_stamp;
  std::function<void(HostId, const OutcomeRecord&)> on_outcome;
  std::function<void(Time, HostId, std::string_view)> on_warning;
  std::vector<HostLabels> labels;  // By HostId, in the first cluster file.
};

}  // namespace coflow

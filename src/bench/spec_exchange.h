// Carries specs between the replay processes of different machines, as a job's RPC would, and gives
// them one run time. It uses UDP with acknowledgements, so a dead or unreachable machine delays no
// other, and delivery resumes within one retransmission interval of a heal.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <fstream>
#include <functional>
#include <mutex>
#include <thread>

#include "harness/trace.h"
#include "ipc/descriptor.h"
#include "net/address.h"

namespace coflow {

struct ExchangeOptions {
  std::vector<SocketAddress> machines;
  std::vector<uint32_t> host_machines;  // Indexed by HostId.
  uint32_t machine = 0;                 // This one.
  uint64_t run_id = 0;                  // Datagrams of other runs are ignored.
  std::filesystem::path journal_path;   // Keeps the known specs for a later process of this run.
};

// Thread-safe.
class SpecExchange {
 public:
  // `start` is the coflow's start on the local clock.
  using SpecHandler = std::function<void(const CoflowSpec& spec, Time start)>;
  struct Synchronization {
    Time origin;
    std::optional<Duration> error;  // Absent if no machine answered.
  };

  static Result<std::unique_ptr<SpecExchange>> Open(const Trace& trace, ExchangeOptions options);
  SpecExchange(const Trace& trace, ExchangeOptions options, ipc::Descriptor socket);

  // The specs in the journal when Open was called.
  [[nodiscard]] const std::vector<CoflowSpec>& GetEarlierSpecs() const { return earlier_specs_; }
  // Before the start, machine 0 takes `estimated_origin`. Otherwise the origin comes from a machine
  // that has one; the estimate is used only if none answers by then, or within 2 s.
  Synchronization SynchronizeClock(Time estimated_origin, bool is_rejoining);
  // Until this is called, specs are not acknowledged. Null stops the deliveries.
  void SetSpecHandler(SpecHandler handler);
  void Publish(const CoflowSpec& spec);

  void SetIdle(bool is_idle) { is_idle_ = is_idle; }
  // Whether every other machine is idle, or has been silent for `silence_timeout`.
  [[nodiscard]] bool ArePeersIdle(Duration silence_timeout) const;

 private:
  struct Message;
  struct PendingSpec {
    CoflowSpec spec;
    Time next_send_time;
  };
  struct Peer {
    absl::flat_hash_map<CoflowIndex, PendingSpec> pending_specs;
    std::vector<CoflowIndex> unsent_acknowledgements;
    Time last_heard_time;
    bool is_idle = false;
  };

  void Run(const std::stop_token& stop);
  [[nodiscard]] bool MatchesTrace(const CoflowSpec& spec) const;
  void AppendToJournal(const CoflowSpec& spec);
  void SendMessage(uint32_t machine, Message message);
  void HandleMessage(const Message& message);
  void SendDueMessages(bool includes_status);

  const Trace& trace_;
  const ExchangeOptions options_;
  const ipc::Descriptor socket_;
  std::vector<CoflowSpec> earlier_specs_;
  std::atomic<bool> is_idle_ = false;

  mutable std::mutex mutex_;
  std::ofstream journal_;
  std::vector<bool> has_spec_;
  std::vector<Peer> peers_;
  SpecHandler handler_;
  std::optional<Time> origin_;
  Synchronization best_sample_;
  int sample_count_ = 0;
  std::jthread thread_;
};

}  // namespace coflow

// Carries specs between the replay processes of different machines, as a job's RPC would, and gives
// them one run time. It uses UDP, so a dead or unreachable machine delays no other. Every machine
// has the trace, so it requests the specs that are overdue, and a spec normally costs one datagram.
// Delivery resumes within one request interval of a heal. See journal/replay-overhead.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/thread_pool.hpp>
#include <atomic>
#include <fstream>
#include <functional>
#include <mutex>
#include <thread>

#include "base/codec.h"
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
  // Until this is called, specs are neither requested nor accepted. Null stops the deliveries. The
  // handler may call Publish.
  void SetSpecHandler(SpecHandler handler);
  // Returns once `spec` is in the journal; another thread sends it.
  void Publish(const CoflowSpec& spec);

  void SetIdle(bool is_idle) { is_idle_ = is_idle; }
  // Whether every other machine is idle, or has been silent for `silence_timeout`.
  [[nodiscard]] bool ArePeersIdle(Duration silence_timeout) const;

 private:
  struct Message;
  struct Peer {
    // An acknowledged spec is not sent again: a process that lost its journal would repeat its
    // predecessor's requests.
    absl::flat_hash_map<CoflowIndex, CoflowSpec> unacknowledged_specs;
    std::vector<CoflowIndex> unsent_acknowledgements;
    Time last_heard_time;
    bool is_idle = false;
  };

  void Run(const std::stop_token& stop);
  [[nodiscard]] bool MatchesTrace(const CoflowSpec& spec) const;
  void AppendToJournal(const CoflowSpec& spec);
  [[nodiscard]] bool IsExpired(CoflowIndex coflow, Time now) const;
  // The machines of the coflow's senders and receivers, each once, in the order of its flows.
  [[nodiscard]] std::vector<uint32_t> ListMachines(CoflowIndex coflow) const;
  std::vector<std::byte> EncodeMessage(uint32_t machine, Message message);
  void SendDatagram(uint32_t machine, Bytes bytes) const;
  void SendMessage(uint32_t machine, Message message);
  void HandleMessage(const Message& message);
  void AnswerRequests(const Message& message);
  void AcceptSpecs(const Message& message);
  void RequestOverdueSpecs();
  void SendStatus();

  const Trace& trace_;
  const ExchangeOptions options_;
  const ipc::Descriptor socket_;
  std::vector<CoflowSpec> earlier_specs_;
  std::atomic<bool> is_idle_ = false;

  std::mutex handler_mutex_;  // Taken before `mutex_`.
  SpecHandler handler_;

  mutable std::mutex mutex_;
  std::ofstream journal_;
  std::vector<bool> has_spec_;
  std::vector<Peer> peers_;
  CoflowIndex next_due_coflow_ = 0;
  absl::flat_hash_map<CoflowIndex, Time> request_times_;  // Of the overdue specs.
  std::optional<Time> origin_;
  Synchronization best_sample_;
  int sample_count_ = 0;
  Time first_echo_time_ = Time::max();
  asio::thread_pool publisher_{1};
  std::jthread thread_;
};

}  // namespace coflow

// The workers that local processes contribute to one service, and the calls that they hold.
//
// A call holds a worker from its delivery until its answer, even if it is cancelled meanwhile. If
// handlers are so short that a worker would spend much of its time waiting for the node's next
// call, a few calls are delivered ahead.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "core/gather/call.h"
#include "core/gather/service_health.h"
#include "core/port/user_loads.h"

namespace coflow {

class WorkerPool {
 public:
  // `version` is the service's current one.
  WorkerPool(NodeServices& services, UserLoads& user_loads, ServiceHealth& health,
             const std::string& version)
      : services_(services), user_loads_(user_loads), health_(health), version_(version) {}

  void Register(RequestHandle handle, ServeRequest request);
  // The registration gets no further call. Returns false if it was retired already.
  bool Retire(RequestHandle handle);
  // Requires a retired registration. Returns the calls that it has not answered.
  std::vector<Call*> Unregister(RequestHandle handle);

  // These two are false once a delivery, or one of `call_count`, would have to wait.
  [[nodiscard]] bool CanDeliver(size_t call_count = 1) const;
  [[nodiscard]] bool HasSpareWorker() const;
  // Whether nearly all recent calls were so short that a timer or a prediction would have cost much
  // of their time.
  [[nodiscard]] bool IsFast() const { return slow_share_ < kMaxSlowShare; }
  [[nodiscard]] bool IsFastAndIdle() const { return IsFast() && deliveries_.empty(); }
  // Requires CanDeliver. `expected_time` is the call's predicted handler time.
  void Deliver(Call& call, Duration expected_time);
  // Tells the client, and forgets `call`. `rival_time` is that of GatherStatusFrame.
  void Cancel(const Call& call, Duration rival_time);
  [[nodiscard]] bool HasDelivered(ClientId client, uint64_t call_id) const;
  // Null once the call is answered or cancelled.
  [[nodiscard]] Call* FindCall(uint64_t call_id) const;
  // These two require HasDelivered. The second returns the call, or null if it is cancelled.
  void HandleDeferral(uint64_t call_id);
  Call* HandleAnswer(const AnswerRequest& answer);

  // The time until each worker is expected to be free, ascending.
  void ListBusyTimes(std::vector<Duration>& busy_times) const;
  // The times include what a worker loses between two calls.
  [[nodiscard]] HandlerTimePrediction Predict(const Call& call) const;
  // A time within which the waiting or running `call` will probably end.
  [[nodiscard]] Duration EstimateRemainingTime(const Call& call) const;

  [[nodiscard]] bool HasRegistrations() const { return !registrations_.empty(); }
  // Of the newest registration that is not retired; null if there is none.
  [[nodiscard]] const AccessList* FindAccessList() const;
  // Of a still newer registration that the node had before its restart, and that may yet be
  // renewed.
  [[nodiscard]] const AccessList* FindAwaitedAccessList() const;
  // Not counting retired registrations.
  [[nodiscard]] uint32_t GetWorkerCount() const { return worker_count_; }
  [[nodiscard]] Duration GetMeanHandlerTime() const { return mean_handler_time_; }
  // A deferred call counts too, since it may use a resource whose capacity is unknown.
  [[nodiscard]] uint32_t CountIdleWorkers() const {
    return worker_count_ - std::min<size_t>(deliveries_.size(), worker_count_);
  }
  // The delivered calls that are unanswered.
  [[nodiscard]] size_t GetDeliveryCount() const { return deliveries_.size(); }
  // Adds this pool to `report`.
  void FillReport(ServiceReport& report) const;
  void ListHotState(CacheLineList& list) const {
    list.AddRange(this, 1);
    list.AddNodes(registrations_);
    list.AddHandles(deliveries_);
    list.AddMembers(worker_count_, mean_idle_time_);
  }

 private:
  static constexpr int kSlowShareWindow = 128;
  // A slow call of a fast service can cost a retry. Two in a row end that.
  static constexpr double kMaxSlowShare = 1.5 / kSlowShareWindow;

  struct Registration {
    RequestHandle handle;
    AccessList
        access_list;  // With the first registration's time, which can precede this incarnation.
    // The time and expiry of the list that the client takes for the newest.
    std::pair<Time, std::optional<Time>> announced;
    uint32_t worker_count = 0;
    uint32_t held_count = 0;  // The delivered calls that hold a worker or wait for one.
    bool is_retired = false;
  };
  struct Delivery {
    uint64_t call_id;
    Call* call;  // Null once it is cancelled.
    Registration* registration;
    Time time;
    Duration expected_time;
    HandlerCost cost;
    Duration timeout;
    uint32_t uid;
    // The calls that the registration held with this one, for each of its workers; at least 1.
    double depth;
    bool holds_worker = true;
    Duration rival_time{};  // Of a cancelled call that ServiceHealth has yet to judge.
  };

  // In the order of their call ids.
  [[nodiscard]] std::vector<const Delivery*> ListDeliveries() const;
  // For ServiceCall::version.
  [[nodiscard]] std::string GetCallVersion(const Call& call) const;
  void RecordRunTime(Duration run_time);
  [[nodiscard]] uint32_t CountBusyWorkers() const;
  [[nodiscard]] uint32_t ComputeCapacity(const Registration& registration) const;
  void AnnounceAccessList();
  // Tells ServiceHealth how `call` has ended after `run_time`. Returns false if that is too short
  // for a comparison with `rival_time`.
  bool JudgeRun(const Call& call, Duration run_time, Duration rival_time, bool has_failed);
  void ReleaseWorker(Delivery& delivery, Duration handler_time, bool is_representative);

  NodeServices& services_;
  UserLoads& user_loads_;
  ServiceHealth& health_;
  const std::string& version_;
  std::list<Registration> registrations_;               // From the oldest to the newest.
  absl::flat_hash_map<uint64_t, Delivery> deliveries_;  // By call id.
  std::optional<AccessList> awaited_list_;
  HandlerTimeModel model_;
  uint32_t worker_count_ = 0;
  Histogram queue_seconds_{kCallSecondsBounds};
  Histogram handler_seconds_{kCallSecondsBounds};
  // Moving averages over recent calls.
  int sample_count_ = 0;
  uint32_t release_count_ = 0;
  double slow_share_ = 1.25 * kMaxSlowShare;
  Duration mean_handler_time_{};
  Duration mean_queue_time_{};
  Duration mean_answer_delay_{};  // From a handler's answer to its arrival at the node.
  Duration mean_idle_time_{};     // How much longer than its handler a call occupies a worker.
};

}  // namespace coflow

// The calls of one service that wait for a worker, and the Moore-Hodgson pass over them.
//
// A gather's sample runs first, so that its lead soon knows the cost. The other calls run by
// deadline. When they cannot all start in time, the pass rejects the call whose gather has the most
// work for its weight, and the lead then decides. Rejected calls, hedges and the calls of demoted
// gathers run only on spare workers. See journal/worker-scheduling.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "core/gather/worker_pool.h"

namespace coflow {

// An event: the call will probably not run here in time.
struct CallRejection {
  Call* call;
  std::vector<CoflowId> competitors;  // See DemotionCause.
};

// What WorkerQueue::Poll asks its owner to tell leads.
struct WorkerEvents {
  std::vector<CallRejection> rejections;
  std::vector<std::pair<const Call*, Duration>> overruns;  // See HandlerOverrunFrame.
};

class WorkerQueue {
 public:
  WorkerQueue(NodeServices& services, WorkerPool& pool, UserLoads& user_loads,
              const std::function<void()>& request_poll)
      : services_(services),
        pool_(pool),
        user_loads_(user_loads),
        plan_timer_(services.timers,
                    [this, request_poll] {
                      is_plan_due_ = true;
                      request_poll();
                    }),
        overrun_timer_(services.timers, request_poll) {}

  // Call for each request, with RequestBody::reply_delay_us. The plan leaves time for it.
  void AddReplyDelay(Duration delay);
  // Adds a new call. It is indexed and planned only if the next Poll cannot start it.
  void Add(Call& call);
  // Adds a waiting call, or moves it after a change of its cost, status or spare reason.
  void Insert(Call& call);
  void Remove(const Call& call);
  std::vector<Call*> TakeCalls();
  // Delivers calls to free workers, and plans the others.
  void Poll(WorkerEvents& events);

  [[nodiscard]] size_t GetSize() const { return arrivals_.size() + positions_.size(); }
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(arrivals_, overrun_checks_);
    list.AddVectors(arrivals_);
  }

 private:
  enum class Tier : uint8_t { kSample, kDeadline, kSpare };
  struct Position {
    Tier tier;
    int64_t order;  // The deadline, or for a spare call its gather's work for each unit of weight.
    uint64_t call_id;

    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const Position&) const = default;
  };
  struct Entry {
    Call* call;
    HandlerTimePrediction time;
    Time latest_start;
    double value;  // The weight of the gather, for each of its calls.
  };

  using CallList = absl::InlinedVector<const Call*, 4>;

  static Tier GetTier(const Call& call);
  void IndexCall(Call& call);
  void IndexArrivals();
  void DeliverArrivals();
  // Appends `call` to `reported_calls` if its lead needs to know of an overrun.
  void DeliverCall(Call& call, Duration expected_time, CallList& reported_calls);
  void ScheduleOverrunChecks(const CallList& calls);
  void Reject(Call& call, std::vector<CoflowId> competitors,
              std::vector<CallRejection>& rejections);
  void DeliverCalls(std::vector<CallRejection>& rejections);
  void ReportOverruns(WorkerEvents& events);
  void Plan(std::vector<CallRejection>& rejections);
  [[nodiscard]] std::vector<CoflowId> ListCompetitors(uint32_t uid) const;

  NodeServices& services_;
  WorkerPool& pool_;
  UserLoads& user_loads_;
  std::vector<Call*> arrivals_;  // Since the last Poll. Empty unless `entries_` is.
  absl::btree_map<Position, Entry> entries_;
  absl::flat_hash_map<uint64_t, Position> positions_;  // By call id.
  Duration reply_delay_{};                             // A moving average over the leads.
  uint64_t newest_call_id_ = 0;
  uint64_t newest_polled_call_id_ = 0;  // Calls up to this one have had to wait.
  bool is_plan_due_ = false;
  Time next_plan_time_;
  Timer plan_timer_;
  // Running sample calls: when to report each, its id and its start.
  absl::btree_set<std::tuple<Time, uint64_t, Time>> overrun_checks_;
  Timer overrun_timer_;
  // The buffers of Plan.
  std::vector<Duration> busy_times_;
  std::vector<Duration> busy_time_sums_;
  std::vector<DeadlineJob> jobs_;
  std::vector<Call*> planned_calls_;
};

}  // namespace coflow

// The latest outcomes of the coflows that this host has led, for `coflow explain` and `peers`.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "core/outcome_record.h"
#include "doctor/service_reports.h"

namespace coflow {

class OutcomeHistory {
 public:
  // Failures and other outcomes are kept apart, this many of each, so that a rare miss is not
  // evicted by the thousands of successes that follow it.
  static constexpr size_t kMaxEntryCount = 4096;
  static constexpr size_t kMaxListedCount = 20;

  void AddOutcome(Time now, const OutcomeRecord& record);
  // Notes that the event loop, whose next timer was due at `due_time`, runs it only `now`.
  void AddTimerLateness(Time due_time, Time now) {
    if (due_time < now - kMinStall) AddStall(due_time, now);
  }

  // Executes AdminCommand::kListOutcomes for the user `uid`.
  [[nodiscard]] nlohmann::json ListOutcomes(Time now, uint32_t uid,
                                            const nlohmann::json& filter) const;
  // Of the latest gathers of `service` that `uid` may see, within kSummaryPeriod.
  [[nodiscard]] StragglerSummary SummarizeStragglers(Time now, uint32_t uid,
                                                     std::string_view service) const;

 private:
  static constexpr Duration kSummaryPeriod = std::chrono::seconds(10);
  static constexpr size_t kMaxSummarizedCount = 1000;
  // Shorter lateness is the ordinary cost of a wake-up.
  static constexpr Duration kMinStall = std::chrono::milliseconds(1);
  static constexpr size_t kMaxStallCount = 256;

  // A record with copies of what its views referred to.
  struct Entry {
    Time end_time;
    OutcomeRecord record;
    std::string service;
    std::optional<DemotionCause> demotion_cause;
    std::vector<SlowFlow> slow_flows;
    Duration stalled_time{};
  };

  // Overwriting an entry reuses its memory.
  struct EntryRing {
    // The newest has the `age` 0. Null past the oldest.
    [[nodiscard]] const Entry* Find(size_t age) const {
      return age < entries.size() ? &entries[(added_count - 1 - age) % kMaxEntryCount] : nullptr;
    }

    std::deque<Entry> entries;
    size_t added_count = 0;
  };

  void AddStall(Time start_time, Time end_time);
  [[nodiscard]] Duration SumStallsSince(Time start_time) const;
  // A client reports the delay of a gather's callbacks only with a later gather.
  [[nodiscard]] Duration FindCallbackDelay(const Entry& entry) const;
  static nlohmann::json ConvertEntry(Time now, const Entry& entry);

  EntryRing failures_;
  EntryRing other_outcomes_;
  std::deque<std::pair<Time, Time>> stalls_;  // Disjoint intervals, the newest first.
};

}  // namespace coflow

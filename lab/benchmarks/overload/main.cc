// Measures goodput under overload, on real daemons; see README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <map>
#include <mutex>

#include "core/counters.h"
#include "testbed.h"

namespace coflow {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kNormalLoad = 0.5;
constexpr Duration kNormalTime = 500ms;
constexpr Duration kRecoveryTime = 1s;
constexpr Duration kLongTimeout = 30s;
constexpr Duration kOtherGatherInterval = 200ms;
constexpr double kSlowIterationSeconds = 2e-3;

struct Flags {
  std::vector<std::string> scenarios;
  std::vector<std::string> apis{"gather", "stored"};
  std::vector<double> loads{2, 5, 10};
  double overload_s = 4;
  uint32_t timeout_ms = 100;
  uint64_t seed = 1;
  std::string daemon_path;
  std::string data_root;
  bool prints_timeline = false;
  bool prints_counters = false;
};

// Collects the results of the queries that one thread starts.
class ResultList {
 public:
  Testbed::ResultCallback MakeCallback() {
    ++expected_count_;
    return [this](const QueryResult& result) {
      const std::lock_guard lock(mutex_);
      results_.push_back(result);
      has_grown_.notify_one();
    };
  }
  void WaitForUnfinishedCount(size_t count) {
    std::unique_lock lock(mutex_);
    has_grown_.wait(lock, [&] { return expected_count_ - results_.size() <= count; });
  }
  // Among the queries that started from `begin` to `end`. Requires that all have finished.
  template <typename Predicate>
  [[nodiscard]] double Count(Predicate predicate, Time begin = {}, Time end = Time::max()) const {
    return std::ranges::count_if(results_, [&](const QueryResult& result) {
      return result.start_time >= begin && result.start_time < end &&
             std::invoke(predicate, result);
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_grown_;
  std::vector<QueryResult> results_;
  size_t expected_count_ = 0;
};

constexpr auto kAnyResult = [](const QueryResult& /*result*/) { return true; };

// Prints by how much the counters of the slow hosts, or else of all hosts, grow in its lifetime.
class CounterPrinter {
 public:
  CounterPrinter(const Testbed& testbed, const Flags& flags)
      : testbed_(testbed), is_enabled_(flags.prints_counters), first_sums_(SumCounters()) {}

  void PrintPerQuery(double query_count) {
    if (!is_enabled_) return;
    fmt::print("  for each of {} queries on time:", query_count);
    for (const auto& [name, sum] : SumCounters()) {
      const double value = (sum - first_sums_[name]) / std::max(query_count, 1.0);
      if (value >= kMinPrintedValue) fmt::print(" {}={:.4g}", name, value);
    }
    fmt::print("\n");
  }

 private:
  static constexpr double kMinPrintedValue = 0.05;

  [[nodiscard]] std::map<std::string, double> SumCounters() const {
    std::map<std::string, double> sums;
    if (!is_enabled_) return sums;
    for (const HostId host : testbed_.ListBottleneckHosts()) {
      nlohmann::json metrics = testbed_.GetCluster().GetMetrics(host).value_or(nlohmann::json());
#define COFLOW_ADD_COUNTER(name, help) sums[#name] += metrics["node"].value(#name, 0.0);
      if (!metrics.contains("node")) continue;
      COFLOW_NODE_COUNTERS(COFLOW_ADD_COUNTER)
#undef COFLOW_ADD_COUNTER
      for (const char* name : {"cpu_ns", "wakeups"})
        sums[name] += metrics["process"].value(name, 0.0);
    }
    return sums;
  }

  const Testbed& testbed_;
  const bool is_enabled_;
  std::map<std::string, double> first_sums_;
};

// The best rate of on-time queries that a closed loop of callers reaches.
double MeasureCapacity(Testbed& testbed, const Flags& flags) {
  const Duration timeout = flags.timeout_ms * 1ms;
  constexpr Duration kWarmUpTime = 200ms;
  constexpr Duration kMeasurementTime = 800ms;
  double capacity = 0;
  for (const size_t caller_count : {3, 10, 32}) {
    CounterPrinter counters(testbed, flags);
    ResultList results;
    const Time start_time = Clock::now() + kWarmUpTime;
    while (Clock::now() < start_time + kMeasurementTime) {
      testbed.StartQuery(timeout, results.MakeCallback());
      results.WaitForUnfinishedCount(caller_count - 1);
    }
    results.WaitForUnfinishedCount(0);
    counters.PrintPerQuery(results.Count(&QueryResult::is_on_time));
    capacity = std::max(capacity, results.Count(&QueryResult::is_on_time, start_time) /
                                      Seconds(kMeasurementTime).count());
  }
  return capacity;
}

// Of all hosts' event loops.
struct IterationCounts {
  double total_count = 0;
  double slow_count = 0;      // By the clock.
  double slow_cpu_count = 0;  // By the CPU time.
};

IterationCounts CountIterations(const LocalCluster& cluster) {
  IterationCounts counts;
  for (const HostId host : cluster.GetHosts()) {
    nlohmann::json metrics = cluster.GetMetrics(host).value_or(nlohmann::json());
    const auto count_above = [&](const char* name, double seconds) {
      nlohmann::json& histogram = metrics[name];
      double count = 0;
      for (size_t index = 0; index < histogram["counts"].size(); ++index) {
        const double lower_bound =
            index > 0 ? histogram["upper_bounds"][index - 1].get<double>() : 0;
        if (lower_bound >= seconds) count += histogram["counts"][index].get<double>();
      }
      return count;
    };
    counts.total_count += count_above("iteration_seconds", 0);
    counts.slow_count += count_above("iteration_seconds", kSlowIterationSeconds);
    counts.slow_cpu_count += count_above("iteration_cpu_seconds", kSlowIterationSeconds);
  }
  return counts;
}

void PrintTimeline(const ResultList& results, Time begin, Time end) {
  for (Time time = begin; time < end; time += 100ms) {
    const auto count = [&](auto predicate) { return results.Count(predicate, time, time + 100ms); };
    fmt::print("  {:.1f} s: {} offered, {} not shed, {} on time\n", Seconds(time - begin).count(),
               count(kAnyResult), count(kAnyResult) - count(&QueryResult::is_shed),
               count(&QueryResult::is_on_time));
  }
}

// Offers Poisson arrivals: a normal load, `load` times the capacity, and the normal load again.
void RunOverload(Testbed& testbed, const Flags& flags, double capacity, double load) {
  const Duration timeout = flags.timeout_ms * 1ms;
  CounterPrinter counters(testbed, flags);
  const auto first_counts = CountIterations(testbed.GetCluster());
  const Time overload_start = Clock::now() + kNormalTime;
  const Time overload_end = overload_start + std::chrono::round<Duration>(flags.overload_s * 1s);
  const Time end = overload_end + kRecoveryTime + kNormalTime;
  std::mt19937_64 random(flags.seed);
  ResultList results;
  ResultList other_results;
  Time other_time = Clock::now();
  for (Time time = Clock::now(); time < end;) {
    std::this_thread::sleep_until(time);
    // A generator that falls behind must not prolong the overload.
    time = std::max(time, Clock::now() - timeout);
    testbed.StartQuery(timeout, results.MakeCallback());
    if (time >= other_time) {
      testbed.StartOtherGather(kLongTimeout, other_results.MakeCallback());
      other_time += kOtherGatherInterval;
    }
    const bool is_overloaded = time >= overload_start && time < overload_end;
    std::exponential_distribution gap(capacity * (is_overloaded ? load : kNormalLoad));
    time += std::chrono::round<Duration>(gap(random) * 1s);
  }
  results.WaitForUnfinishedCount(0);
  other_results.WaitForUnfinishedCount(0);
  const auto last_counts = CountIterations(testbed.GetCluster());

  const auto get_percent = [](double part, double total) {
    return 100 * part / std::max(total, 1.0);
  };
  const auto get_load = [&](auto predicate) {
    return get_percent(results.Count(predicate, overload_start, overload_end),
                       capacity * flags.overload_s);
  };
  const double iteration_count = last_counts.total_count - first_counts.total_count;
  const Time recovery_end = overload_end + kRecoveryTime;
  fmt::print(
      "{:8.0f} {:7.0f} {:7.0f} {:5.0f} {:8.2f} {:7} {:6} {:9.1f} {:10} {:9.3f} {:8.3f}\n", capacity,
      get_load(kAnyResult), get_load(&QueryResult::is_on_time), get_load(&QueryResult::is_shed),
      get_percent(
          results.Count([](auto& result) { return result.is_admitted && !result.is_on_time; }),
          results.Count([](auto& result) { return result.is_admitted || result.is_on_time; })),
      results.Count(&QueryResult::is_unknown),
      results.Count(kAnyResult) - results.Count(&QueryResult::has_timely_notice),
      get_percent(results.Count(&QueryResult::is_on_time, recovery_end),
                  results.Count(kAnyResult, recovery_end)),
      other_results.Count(&QueryResult::is_shed),
      get_percent(last_counts.slow_count - first_counts.slow_count, iteration_count),
      get_percent(last_counts.slow_cpu_count - first_counts.slow_cpu_count, iteration_count));
  counters.PrintPerQuery(results.Count(&QueryResult::is_on_time));
  if (flags.prints_timeline) PrintTimeline(results, overload_start, end);
  std::fflush(stdout);
}

bool RunScenario(const OverloadScenario& scenario, const std::string& api, const Flags& flags) {
  Testbed testbed(scenario, api == "stored", flags.seed);
  if (const Result<> started = testbed.Start(flags.daemon_path, flags.data_root); !started) {
    fmt::print(stderr, "{}\n", started.error().message);
    return false;
  }
  const double capacity = MeasureCapacity(testbed, flags);
  if (capacity == 0) {
    fmt::print(stderr, "no query of {} completes within timeout_ms {}\n", scenario.name,
               flags.timeout_ms);
    return false;
  }
  for (const double load : flags.loads) {
    fmt::print("{:13} {:6} ", scenario.name, api);
    RunOverload(testbed, flags, capacity, load);
  }
  if (testbed.GetWrongReplyCount() == 0) return true;
  fmt::print(stderr, "{} replies had the wrong bytes\n", testbed.GetWrongReplyCount());
  return false;
}

}  // namespace
}  // namespace coflow

int main(int argument_count, char** arguments) try {
  using coflow::kScenarios;
  coflow::Flags flags;
  std::vector<std::string> names;
  names.reserve(kScenarios.size());
  for (const auto& scenario : kScenarios) names.emplace_back(scenario.name);
  flags.scenarios = names;
  CLI::App app("Measures goodput under overload, on a local cluster of daemons.");
  app.option_defaults()->delimiter(',')->always_capture_default();
  app.add_option("--scenarios", flags.scenarios)->check(CLI::IsMember(names));
  app.add_option("--apis", flags.apis)->check(CLI::IsMember(flags.apis));
  app.add_option("--loads", flags.loads, "Multiples of the capacity")->check(CLI::Range(0.1, 1e3));
  app.add_option("--overload-s", flags.overload_s)->check(CLI::Range(0.1, 600.0));
  app.add_option("--timeout-ms", flags.timeout_ms)->check(CLI::Range(1, 1000));
  app.add_option("--seed", flags.seed);
  app.add_option("--daemon", flags.daemon_path, "The coflowd to run");
  app.add_option("--data-root", flags.data_root, "Holds the data directories");
  app.add_flag("--timeline", flags.prints_timeline, "Print the counts of every 100 ms");
  app.add_flag("--counters", flags.prints_counters, "Print the costs of each on-time query");
  CLI11_PARSE(app, argument_count, arguments);

  fmt::print(
      "scenario      api    capacity offered goodput  shed admitted unknown   late recovered "
      "other_shed slow_loop slow_cpu\n");
  bool has_succeeded = true;
  for (const auto& scenario : kScenarios) {
    if (std::ranges::count(flags.scenarios, scenario.name) == 0) continue;
    for (const std::string& api : flags.apis) {
      if (api == "stored" ? scenario.supports_stored : scenario.supports_gathers) {
        has_succeeded &= coflow::RunScenario(scenario, api, flags);
      }
    }
  }
  return has_succeeded ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

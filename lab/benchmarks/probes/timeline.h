// When each reply of a query was produced and when it arrived; ../fleet/timelines.py reads this.
#pragma once

#include <cstdint>
#include <deque>
#include <iomanip>
#include <sstream>
#include <vector>

#include "probe.h"

namespace probe {

// All times are Unix times in seconds. `handler_s` is on the clock of the shard's machine.
struct ReplyTimes {
  uint32_t machine, size;
  double handler_s, arrival_s;
};

struct Timeline {
  double arrival_s, start_s, timeout_s;  // A lead that is late starts after the query's arrival.
  uint32_t shard_count;
  double expected_bytes;
  std::vector<ReplyTimes> replies;
};

// Prints a JSON line for each timeline, with milliseconds since the query's arrival. Each line is
// one write, so that the lines of several processes do not interleave in a file.
inline void PrintTimelines(const std::deque<Timeline>& timelines) {
  for (const Timeline& timeline : timelines) {
    const auto to_ms = [&](double time_s) { return (time_s - timeline.arrival_s) * 1e3; };
    std::ostringstream line;
    line << std::fixed << std::setprecision(2) << R"({"arrival_s":)" << timeline.arrival_s
         << R"(,"start_ms":)" << to_ms(timeline.start_s) << R"(,"timeout_ms":)"
         << timeline.timeout_s * 1e3 << R"(,"shard_count":)" << timeline.shard_count
         << R"(,"bytes":)" << timeline.expected_bytes << R"(,"replies":[)";
    for (const ReplyTimes& reply : timeline.replies)
      line << (&reply == timeline.replies.data() ? "[" : ",[") << reply.machine << ',' << reply.size
           << ',' << to_ms(reply.handler_s) << ',' << to_ms(reply.arrival_s) << ']';
    line << "]}\n";
    WriteOutput(line.view());
  }
}

}  // namespace probe

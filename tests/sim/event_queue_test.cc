#include "sim/event_queue.h"

#include <gmock/gmock.h>

#include "harness/random.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

TEST(EventQueueTest, RunsEventsByTimeThenBySchedulingOrder) {
  EventQueue queue;
  Sampler sampler(1);
  std::vector<std::pair<Time, int>> fired;
  int scheduled_count = 0;
  std::function<void()> schedule_event = [&] {
    const Time time = queue.GetTime() + Duration(std::llround(sampler.DrawLogUniform(0.1, 1e12)));
    queue.Schedule(time, [&, time, index = scheduled_count++] {
      EXPECT_EQ(queue.GetTime(), time);
      fired.emplace_back(time, index);
      if (scheduled_count < 50'000) schedule_event();
    });
  };
  for (int round = 0; round < 2000; ++round) {
    schedule_event();
    const Time limit = queue.GetTime() + Duration(std::llround(sampler.DrawLogUniform(0.1, 1e9)));
    while (queue.RunNext(limit)) ASSERT_LE(queue.GetTime(), limit);
    ASSERT_EQ(queue.GetTime(), limit);
  }
  while (queue.RunNext(Time(100'000h))) {
  }
  EXPECT_EQ(std::ssize(fired), scheduled_count);
  EXPECT_TRUE(std::ranges::is_sorted(fired));
}

TEST(AlarmTest, FiresOnceAtItsLastTime) {
  EventQueue queue;
  std::vector<Time> times;
  Alarm alarm(queue, [&] { times.push_back(queue.GetTime()); });
  auto run_until = [&](Duration limit) {
    while (queue.RunNext(Time(limit))) {
    }
  };
  alarm.Set(Time(5ms));
  alarm.Set(Time(2ms));
  alarm.Set(Time(7ms));
  run_until(10ms);
  alarm.Set(Time(15ms));
  alarm.Set(kNever);
  run_until(20ms);
  alarm.Set(Time(1ms));
  run_until(30ms);
  EXPECT_THAT(times, testing::ElementsAre(Time(7ms), Time(20ms)));
}

}  // namespace
}  // namespace coflow

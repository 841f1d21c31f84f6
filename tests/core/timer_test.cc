#include "core/timer.h"

#include <gmock/gmock.h>

namespace coflow {
namespace {

using std::chrono::milliseconds;

class TimerTest : public testing::Test {
 protected:
  static Time MakeTime(int time_ms) { return Time(milliseconds(time_ms)); }
  std::string FireDueTimers(int time_ms) {
    while (queue_.FireNext(MakeTime(time_ms))) continue;
    return std::exchange(fired_, {});
  }

  TimerQueue queue_;
  std::string fired_;
  Timer first_{queue_, [this] { fired_ += 'a'; }};
  Timer second_{queue_, [this] { fired_ += 'b'; }};
};

TEST_F(TimerTest, ALazyTimerSharesAnotherWakeUpButNeverFiresEarly) {
  first_.SetLazily(MakeTime(10));
  EXPECT_EQ(queue_.GetNextTime(), MakeTime(10) + kLazyTimerSlack);
  second_.Set(MakeTime(12));
  EXPECT_EQ(queue_.GetNextTime(), MakeTime(12));
  EXPECT_EQ(FireDueTimers(9), "");
  EXPECT_EQ(FireDueTimers(12), "ab");
  EXPECT_EQ(queue_.GetNextTime(), kNever);
}

TEST_F(TimerTest, ATimerChangesItsKindAndStops) {
  first_.SetLazily(MakeTime(10));
  second_.SetLazily(MakeTime(11));
  first_.Set(MakeTime(15));
  EXPECT_EQ(queue_.GetNextTime(), MakeTime(15));
  EXPECT_EQ(FireDueTimers(11), "b");
  first_.SetLazily(MakeTime(40));
  EXPECT_EQ(first_.GetTime(), MakeTime(40));
  first_.Stop();
  EXPECT_EQ(queue_.GetNextTime(), kNever);
  EXPECT_EQ(FireDueTimers(100), "");
}

}  // namespace
}  // namespace coflow

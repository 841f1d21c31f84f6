#include "client/callback_delay_meter.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

TEST(CallbackDelayMeterTest, PauseEndsWithTheFirstResultThatWasSentAfterIt) {
  CallbackDelayMeter meter;
  meter.RecordDelay(Time(1700ms), Time(1000ms));
  EXPECT_EQ(meter.ReportDelay(Time()), 700ms);
  meter.RecordDelay(Time(1731ms), Time(1730ms));
  EXPECT_EQ(meter.ReportDelay(Time()), 1ms);
}

TEST(CallbackDelayMeterTest, LaterResultOfTheSameBacklogKeepsTheLongerDelay) {
  CallbackDelayMeter meter;
  meter.RecordDelay(Time(1700ms), Time(1000ms));
  EXPECT_EQ(meter.ReportDelay(Time()), 700ms);
  meter.RecordDelay(Time(1701ms), Time(1690ms));
  EXPECT_EQ(meter.ReportDelay(Time()), 700ms);
}

TEST(CallbackDelayMeterTest, OneGatherReportsAPauseThatHasEnded) {
  CallbackDelayMeter meter;
  meter.RecordDelay(Time(1700ms), Time(1000ms));
  meter.RecordDelay(Time(1731ms), Time(1730ms));
  EXPECT_EQ(meter.ReportDelay(Time(1800ms)), 0ms);
  EXPECT_EQ(meter.ReportDelay(Time()), 700ms);
}

}  // namespace
}  // namespace coflow

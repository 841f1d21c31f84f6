// A busy log on a small disk recovers from each time that the disk fills.
#include <deque>
#include <random>

#include "store/store_fixture.h"

namespace coflow {
namespace {

// The parameter is the seed.
class SmallDiskTest : public StoreTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint8_t kFactKind = 7;

  uint64_t Draw(uint64_t bound) { return random_() % bound; }

  void AppendFact(uint64_t key) { store->Append({key, kFactKind}, AsBytes(fact_), fact_value_); }

  // As at a receiver: a job releases a coflow only once it is durable, and its facts stay.
  void ReleaseDurableCoflows(size_t kept_count) {
    while (coflows_.size() > kept_count && coflows_.front().second <= store->GetDurableSequence())
      ReleaseOldestCoflow();
  }
  void ReleaseOldestCoflow() {
    AppendFact(coflows_.front().first);
    store->Drop({coflows_.front().first});
    coflows_.pop_front();
  }
  void AppendCoflow(uint64_t key) {
    store->Append({key}, AsBytes(fact_), PayloadSlicer(1).Slice(flow_, 0, 1000 + Draw(100'000)));
    AppendFact(key);
    coflows_.emplace_back(key, store->GetAppendedSequence());
  }
  [[nodiscard]] bool HasCoflows() const { return !coflows_.empty(); }

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::string fact_ = MakeText(30, 1);
  PayloadRef fact_value_ = MakePayload(MakeText(400, 2));
  PayloadRef flow_ = MakePayload(MakeText(101'000, 3));
  std::deque<std::pair<uint64_t, LogSequence>> coflows_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SmallDiskTest, testing::Values(17, 42, 43, 111, 134, 153));

TEST_P(SmallDiskTest, LogRecoversOnceEveryCoflowIsReleased) {
  const uint64_t capacity = (20 + Draw(40)) << 20;
  options.max_segment_bytes = ComputeMaxSegmentBytes(capacity);
  disk->SetCapacity(capacity);
  ASSERT_EQ(Restart(), "");
  const size_t kept_count = Draw(capacity / 40'000);
  for (uint64_t step = 0, key = 0; step < 200 && key < 4500; ++step) {
    for (uint64_t count = Draw(80); count > 0 && !store->GetWriteError(); --count)
      AppendCoflow(key++);
    store->RequestSync();
    while (executor.RunJob(IoLane::kLog)) {
    }
    if (Draw(2) == 0) executor.RunJobs();
    if (step % 50 == 49) executor.FireTimers();
    ReleaseDurableCoflows(kept_count);
  }
  while (HasCoflows()) ReleaseOldestCoflow();
  executor.RunUntilIdle();
  EXPECT_FALSE(store->GetWriteError());
  EXPECT_EQ(store->GetDurableSequence(), store->GetAppendedSequence());
}

}  // namespace
}  // namespace coflow

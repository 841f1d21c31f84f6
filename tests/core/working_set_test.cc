#include "base/working_set.h"

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "base/fifo.h"

namespace coflow {
namespace {

using testing::Contains;
using testing::ElementsAre;

uintptr_t GetLineAddress(const void* address) {
  return reinterpret_cast<uintptr_t>(address) / kCacheLineBytes * kCacheLineBytes;
}

TEST(CacheLineListTest, OverlappingRangesListEachLineOnce) {
  alignas(kCacheLineBytes) const std::array<char, 4 * kCacheLineBytes> bytes{};
  CacheLineList list;
  list.AddRange(&bytes[kCacheLineBytes - 1], 2);
  list.AddObjects(bytes[0]);
  list.AddRange(&bytes[3 * kCacheLineBytes + 1], 0);
  EXPECT_THAT(list.TakeDistinctLines(),
              ElementsAre(GetLineAddress(bytes.data()), GetLineAddress(&bytes[kCacheLineBytes])));
}

TEST(CacheLineListTest, ContainersListTheirStorage) {
  const auto pointer = std::make_shared<int>();
  std::vector<int> cleared_vector(100);
  cleared_vector.clear();
  const std::map<int, int> map{{1, 2}};
  CacheLineList list;
  list.AddHandles(pointer);
  list.AddVectors(cleared_vector);
  list.AddNodes(map);
  EXPECT_THAT(list.TakeDistinctLines(),
              testing::AllOf(Contains(GetLineAddress(pointer.get())),
                             Contains(GetLineAddress(cleared_vector.data())),
                             Contains(GetLineAddress(&*map.begin()))));
}

TEST(WorkingSetTest, FreedMemoryIsListedRarelyAndNeverRead) {
  WorkingSet working_set;
  int update_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    working_set.UpdateIfDue([&](CacheLineList& list) {
      ++update_count;
      const std::vector<char> block(1 << 20);
      list.AddRange(block.data(), block.size());
    });
    working_set.Prefetch();
  }
  EXPECT_THAT(update_count, testing::AllOf(testing::Gt(20), testing::Lt(60)));
}

TEST(FifoTest, RandomOperationsMatchADeque) {
  std::mt19937 random(1);
  Fifo<int> fifo;
  std::deque<int> expected;
  for (int value = 0; value < 10'000; ++value) {
    if (expected.empty() || random() % 2 == 0) {
      expected.push_back(fifo.Push(value));
    } else {
      const auto index = static_cast<int>(random() % 3 == 0 ? random() % expected.size() : 0);
      ASSERT_EQ(index == 0 ? fifo.Pop() : fifo.Take(fifo.begin() + index), expected[index]);
      expected.erase(expected.begin() + index);
    }
    ASSERT_EQ(fifo.GetSize(), expected.size());
    ASSERT_EQ(fifo.IsEmpty(), expected.empty());
    ASSERT_LE(fifo.GetStorage().size(), 2 * expected.size());
  }
}

}  // namespace
}  // namespace coflow

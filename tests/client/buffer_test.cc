#include <gtest/gtest.h>

#include "coflow/gather.h"

namespace coflow {
namespace {

TEST(BufferTest, TakesOverAContainerUnlessThatWouldKeepSpareCapacity) {
  for (const bool has_spare_capacity : {false, true}) {
    std::string text(1000, 'x');
    if (has_spare_capacity) text.reserve(2000);
    const void* const original_data = text.data();
    const Buffer buffer(std::move(text));
    EXPECT_EQ(buffer.GetText(), std::string(1000, 'x'));
    EXPECT_EQ(buffer.GetBytes().data() == original_data, !has_spare_capacity);
  }
}

}  // namespace
}  // namespace coflow

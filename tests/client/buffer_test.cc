#include "client/buffer.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

TEST(BufferTest, TakesOverAContainerAndReportsItsSpareCapacity) {
  for (const bool has_spare_capacity : {false, true}) {
    std::string text(1000, 'x');
    if (has_spare_capacity) text.reserve(2000);
    const void* const original_data = text.data();
    const Buffer buffer(std::move(text));
    EXPECT_EQ(buffer.GetText(), std::string(1000, 'x'));
    EXPECT_EQ(buffer.GetBytes().data(), original_data);
    EXPECT_EQ(BufferConverter::GetPayload(buffer)->IsPartOfLargerOwner(), has_spare_capacity);
  }
}

}  // namespace
}  // namespace coflow

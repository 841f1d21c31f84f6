#include "ipc/time_namespace.h"

#include <sys/resource.h>

#include "ipc/descriptor.h"
#include "ipc/test_data.h"

namespace coflow {
namespace {

TEST(TimeNamespaceTest, LackOfDescriptorsIsAnError) {
  EXPECT_TRUE(ipc::ReadTimeNamespaceOffset());
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  // UBSan opens a pipe the first time that it checks the type of the error's category.
  std::ignore = ipc::MakeSystemError(EMFILE, "");
  const rlimit no_descriptors{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &no_descriptors);
  const Result<Duration> offset = ipc::ReadTimeNamespaceOffset();
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(HasError(offset, ErrorCode::kResourceExhausted));
}

}  // namespace
}  // namespace coflow

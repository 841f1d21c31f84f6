#include "runtime/process_snapshot.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "ipc/descriptor.h"

namespace coflow {
namespace {

TEST(ProcessSnapshotTest, ExcludesOnlyAVisibleProcessThatStartedLater) {
  const ProcessSnapshot earlier_snapshot;
  const ipc::Descriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr address{.sa_family = AF_UNIX};
  ASSERT_EQ(bind(listener.Get(), &address, sizeof address.sa_family), 0);
  // The peer of a listening socket is the process that called listen.
  const pid_t child_id = fork();
  if (child_id == 0) _exit(listen(listener.Get(), 1));
  siginfo_t info{};
  ASSERT_EQ(waitid(P_PID, child_id, &info, WEXITED | WNOWAIT), 0);
  EXPECT_FALSE(earlier_snapshot.MayContainPeer(listener.Get()));
  EXPECT_TRUE(ProcessSnapshot().MayContainPeer(listener.Get()));
  ASSERT_EQ(waitpid(child_id, nullptr, 0), child_id);
  EXPECT_TRUE(earlier_snapshot.MayContainPeer(listener.Get()));
}

}  // namespace
}  // namespace coflow

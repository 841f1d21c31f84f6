#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "cli/file_io.h"
#include "cli/fixture.h"

namespace coflow {
namespace {

// Makes link fail in the calling thread, as it does on FAT.
bool RefuseHardLinks() {
#ifdef SYS_link
  constexpr uint32_t kLinkCall = SYS_link;
#else
  constexpr uint32_t kLinkCall = SYS_linkat;
#endif
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kLinkCall, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(instructions), instructions};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST_F(CliTest, WritesFilesWithoutHardLinks) {
  const auto write_text = [&](std::string_view text) {
    return WriteOutputFile(directory_ / "flow", std::as_bytes(std::span(text)), false);
  };
  std::thread([&] {
    ASSERT_TRUE(RefuseHardLinks());
    EXPECT_TRUE(write_text("first"));
    EXPECT_FALSE(write_text("other"));
  }).join();
  EXPECT_EQ(ReadText(directory_ / "flow"), "first");
}

}  // namespace
}  // namespace coflow

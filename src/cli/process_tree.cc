#include "cli/process_tree.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

namespace coflow {
namespace {

// Returns -1 if the process has exited, or its parent is outside this pid namespace.
pid_t ReadParentId(const std::filesystem::path& process_directory) {
  constexpr std::string_view kPrefix = "PPid:";
  std::ifstream status(process_directory / "status");
  for (std::string line; std::getline(status, line);) {
    pid_t id = 0;
    if (line.starts_with(kPrefix) && absl::SimpleAtoi(line.substr(kPrefix.size()), &id))
      return id > 0 ? id : -1;
  }
  return -1;
}

std::string ReadOutputName(const std::filesystem::path& process_directory) {
  std::error_code error;
  return std::filesystem::read_symlink(process_directory / "fd/1", error).string();
}

}  // namespace

std::future<void> ProcessTreeKiller::StartKill(pid_t leader_id, ino_t output_inode) {
  kill(-leader_id, SIGSTOP);
  const std::lock_guard lock(mutex_);
  programs_.push_back({leader_id, output_inode});
  program_added_.notify_one();
  return programs_.back().killed.get_future();
}

void ProcessTreeKiller::RunThread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (program_added_.wait(lock, stop, [this] { return !programs_.empty(); })) {
    std::vector<Program> programs = std::exchange(programs_, {});
    lock.unlock();
    KillPrograms(std::move(programs));
    lock.lock();
  }
}

// No system call signals a whole session. The processes are stopped first, because one can fork
// during a scan, and the children of a killed one have another parent.
void ProcessTreeKiller::KillPrograms(std::vector<Program> programs) {
  absl::flat_hash_set<pid_t> session_ids;
  absl::flat_hash_set<std::string> output_names;
  for (const Program& program : programs) {
    session_ids.insert(program.leader_id);
    output_names.insert(fmt::format("pipe:[{}]", program.output_inode));
  }
  // A member other than the leader has a program's stdout. The session can be that of a server
  // which was passed the descriptor, so only that member's descendants are killed with it.
  absl::flat_hash_set<pid_t> partial_session_ids;
  absl::flat_hash_set<pid_t> stopped_ids;
  for (bool has_new_process = true; std::exchange(has_new_process, false);) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
         entry.increment(error)) {
      pid_t id = 0;
      if (!absl::SimpleAtoi(entry->path().filename().native(), &id)) continue;
      const pid_t session_id = getsid(id);
      if (!session_ids.contains(session_id)) {
        const bool is_leader = session_id == id;
        if (!output_names.contains(ReadOutputName(*entry)) &&
            !(is_leader && session_ids.contains(getsid(ReadParentId(*entry)))) &&
            !((is_leader || partial_session_ids.contains(session_id)) &&
              stopped_ids.contains(ReadParentId(*entry)))) {
          continue;
        }
        has_new_process |=
            (is_leader ? session_ids : partial_session_ids).insert(session_id).second;
      }
      if (stopped_ids.insert(id).second) has_new_process |= kill(id, SIGSTOP) == 0;
    }
  }
  for (const pid_t id : stopped_ids) kill(id, SIGKILL);
  for (Program& program : programs) {
    kill(-program.leader_id, SIGKILL);
    program.killed.set_value();
  }
}

}  // namespace coflow

#include "cli/host_records.h"

#include <thread>

#include "base/error.h"

namespace coflow {
namespace {

constexpr Duration kDirectoryLoadTimeout = std::chrono::seconds(6);
constexpr Duration kDirectoryPollInterval = std::chrono::milliseconds(20);

Result<HostRecords> LoadRecordsUntil(AdminClient& admin, Time deadline) {
  HostRecords records;
  for (HostId cursor = 0;;) {
    const auto page = ExecuteAdmin(admin, AdminCommand::kListDirectory, {{"cursor", cursor}});
    if (!page) return tl::unexpected(page.error());
    if (!page->at("is_loaded").get<bool>()) {
      if (Clock::now() > deadline)
        return MakeError(ErrorCode::kUnavailable, "the daemon is still loading the directory");
      std::this_thread::sleep_for(kDirectoryPollInterval);
      continue;
    }
    for (const nlohmann::json& host : page->at("hosts")) records[host.at("id")] = host;
    if (!page->contains("cursor")) return records;
    cursor = page->at("cursor");
  }
}

}  // namespace

Result<HostRecords> LoadHostRecords(AdminClient& admin) {
  return LoadRecordsUntil(admin, Clock::now() + kDirectoryLoadTimeout);
}

HostRecords GetKnownHostRecords(AdminClient& admin) {
  return LoadRecordsUntil(admin, Time::min()).value_or(HostRecords());
}

void AddJoinerNames(const std::string& socket_path, HostNames& names) {
  Result<AdminClient> admin = AdminClient::Connect(socket_path);
  const HostRecords records = admin.and_then(LoadHostRecords).value_or(HostRecords());
  for (const auto& [id, record] : records) names.AddHost({id, record.at("name")});
}

}  // namespace coflow

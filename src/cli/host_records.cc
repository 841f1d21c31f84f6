#include "cli/host_records.h"

#include <thread>

#include "base/error.h"

namespace coflow {
namespace {

constexpr Duration kDirectoryLoadTimeout = std::chrono::seconds(6);
constexpr Duration kDirectoryPollInterval = std::chrono::milliseconds(20);

Result<DirectoryListing> LoadListingUntil(AdminClient& admin, Time deadline) {
  DirectoryListing listing;
  for (HostId cursor = 0;;) {
    const auto page = ExecuteAdmin(admin, AdminCommand::kListDirectory, {{"cursor", cursor}});
    if (!page) return tl::unexpected(page.error());
    if (!page->at("is_loaded").get<bool>()) {
      if (Clock::now() > deadline)
        return MakeError(ErrorCode::kUnavailable, "the daemon is still loading the directory");
      std::this_thread::sleep_for(kDirectoryPollInterval);
      continue;
    }
    for (const nlohmann::json& host : page->at("hosts")) listing.records[host.at("id")] = host;
    for (const nlohmann::json& host : page->value("lost_hosts", nlohmann::json::array()))
      listing.lost_records[host.at("id")] = host;
    listing.uncertainty = page->value("uncertainty", "");
    if (!page->contains("cursor")) return listing;
    cursor = page->at("cursor");
  }
}

}  // namespace

Result<DirectoryListing> LoadDirectoryListing(AdminClient& admin) {
  return LoadListingUntil(admin, Clock::now() + kDirectoryLoadTimeout);
}

Result<HostRecords> LoadHostRecords(AdminClient& admin) {
  return LoadDirectoryListing(admin).map(
      [](DirectoryListing listing) { return std::move(listing.records); });
}

HostRecords GetKnownHostRecords(AdminClient& admin) {
  return LoadListingUntil(admin, Time::min()).value_or(DirectoryListing()).records;
}

void AddJoinerNames(const std::string& socket_path, HostNames& names) {
  Result<AdminClient> admin = AdminClient::Connect(socket_path);
  const HostRecords records = admin.and_then(LoadHostRecords).value_or(HostRecords());
  for (const auto& [id, record] : records) names.AddHost({id, record.at("name")});
}

}  // namespace coflow

// Faults that loopback cannot produce.
#include <gmock/gmock.h>

#include "doctor/checks.h"

namespace coflow {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

auto MatchFinding(const char* check, Severity severity, const char* text) {
  return AllOf(Field(&Finding::check, check), Field(&Finding::severity, severity),
               Field(&Finding::message, HasSubstr(text)));
}

TEST(DoctorTest, NamesThePeerBehindWhichDscpIsCleared) {
  std::vector<HostInfo> peers;
  for (HostId host = 1; host <= 40; ++host) peers.push_back({host, "host" + std::to_string(host)});
  const HostSettings settings{
      .mtu = 1500, .host_count = 41, .key_mask = 1, .dscp_map = {8, 16, 24, 32, 40}};
  const auto probe = [&](const ProbeRequest& request) {
    EXPECT_LE(request.hosts.size(), kMaxProbeHostCount);
    ProbeResult result{settings};
    const auto dscp = static_cast<uint8_t>(request.queue * 8);
    for (const HostId host : request.hosts) {
      result.replies.push_back({host, 1000, host == 33 ? uint8_t{0} : dscp, dscp, settings});
    }
    return result;
  };
  const auto findings = CheckPeers(peers, probe, std::chrono::seconds(1)).value();
  EXPECT_THAT(findings, Contains(MatchFinding("peers", Severity::kOk, "40 of 40")));
  EXPECT_THAT(findings, Contains(MatchFinding("dscp", Severity::kWarning,
                                              "host33: DSCP arrives (there/here) 8 as 0/8")));
}

TEST(DoctorTest, ReportsAnOversizedOrFullQuotaAndUnreleasedCoflows) {
  nlohmann::json info = R"({
    "data_directory": ".", "storage_quota_bytes": 1000, "max_coflow_count": 100,
    "node": {"stored_bytes": 10, "inbound_coflows": 1, "running_lead_coflows": 0,
             "receiving_coflows": 0}})"_json;
  EXPECT_THAT(CheckCapacity(info), testing::Each(Field(&Finding::severity, Severity::kOk)));
  info["node"]["stored_bytes"] = 1000;
  info["node"]["inbound_coflows"] = 100;
  EXPECT_THAT(CheckCapacity(info),
              testing::ElementsAre(MatchFinding("quota", Severity::kFailure, "refused"),
                                   MatchFinding("coflows", Severity::kWarning, "100 unreleased")));
  info["storage_quota_bytes"] = uint64_t{1} << 60;
  EXPECT_THAT(CheckCapacity(info),
              Contains(MatchFinding("quota", Severity::kWarning, "the disk has only")));
}

TEST(DoctorTest, ReportsEachTableOfCoflowsThatIsHalfFullOrFull) {
  const std::pair<const char*, int> limits[] = {{"running_lead_coflows", 100},
                                                {"receiving_coflows", 100},
                                                {"sending_coflows", 100},
                                                {"running_gathers", 100},
                                                {"lead_coflows", 1000}};
  for (const auto& [gauge, limit] : limits) {
    nlohmann::json info = R"({
      "data_directory": ".", "storage_quota_bytes": 1000, "max_coflow_count": 100,
      "node": {"stored_bytes": 0, "inbound_coflows": 0, "running_lead_coflows": 0,
               "receiving_coflows": 0}})"_json;
    for (const auto& [count, severity] : {std::pair{limit / 2 - 1, Severity::kOk},
                                          {limit / 2, Severity::kWarning},
                                          {limit, Severity::kFailure}}) {
      info["node"][gauge] = count;
      EXPECT_THAT(CheckCapacity(info), Contains(MatchFinding("coflows", severity, "")))
          << gauge << " = " << count;
    }
  }
}

TEST(DoctorTest, ReportsACappedSocketBufferAndAWriteError) {
  const std::vector<Finding> findings = CheckDaemon(R"({
    "version": "1", "host_name": "a", "is_draining": false, "write_error": "No space left",
    "socket_buffer_bytes": 212244, "requested_socket_buffer_bytes": 4194304,
    "link": {"link_socket_receive_drops": 0}})"_json);
  EXPECT_THAT(findings, Contains(MatchFinding("daemon", Severity::kFailure, "No space left")));
  EXPECT_THAT(findings, Contains(Field(&Finding::remedy, HasSubstr("net.core.rmem_max=4194304"))));
}

TEST(DoctorTest, ReportsAQuotaThatSecondCopiesFill) {
  nlohmann::json info = R"({
    "data_directory": ".", "storage_quota_bytes": 1000, "max_coflow_count": 100,
    "node": {"stored_bytes": 0, "held_copy_bytes": 500, "inbound_coflows": 0,
             "running_lead_coflows": 0, "receiving_coflows": 0}})"_json;
  EXPECT_THAT(CheckCapacity(info), Contains(MatchFinding("quota", Severity::kWarning, "copies")));
  info["node"]["held_copy_bytes"] = 1000;
  EXPECT_THAT(CheckCapacity(info),
              Contains(MatchFinding("quota", Severity::kFailure, "Sends are refused")));
}

TEST(DoctorTest, ReportsAUserShareThatHasNoRoomForAnotherCopy) {
  nlohmann::json info = R"({
    "data_directory": ".", "storage_quota_bytes": 1000, "user_quota_share": 0.75,
    "max_coflow_count": 100,
    "node": {"stored_bytes": 0, "held_copies": 7, "held_copy_bytes": 630, "inbound_coflows": 0,
             "running_lead_coflows": 0, "receiving_coflows": 0}})"_json;
  EXPECT_THAT(CheckCapacity(info), Contains(MatchFinding("quota", Severity::kWarning, "copies")));
  for (const int copy_bytes : {700, 750}) {
    info["node"]["held_copy_bytes"] = copy_bytes;
    EXPECT_THAT(CheckCapacity(info),
                Contains(MatchFinding("quota", Severity::kFailure, "user_quota_share")))
        << copy_bytes;
  }
}

}  // namespace
}  // namespace coflow

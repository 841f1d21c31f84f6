// A query that needs "v1" gets one version or an error, and reports the version that has answered,
// for each addressing, position in a tree, kind of registration and state of the directory.
#include "gather/version_fixture.h"

namespace coflow {
namespace {

enum class TreePosition : uint8_t { kRoot, kNested, kRemote, kLaterRootPhase, kLaterNestedPhase };
enum class DirectoryState : uint8_t {
  kEmpty,    // The leads have no record of the service.
  kLoading,  // They have just restarted.
  kStale,    // They know only the first registration.
  kCurrent,
};

// Whether the gather is by id, its position, the versions of the registrations, whether those have
// shard ids, and the directory's state.
using VersionCell = std::tuple<bool, TreePosition, std::vector<std::string>, bool, DirectoryState>;

class VersionTableTest : public VersionTest, public testing::WithParamInterface<VersionCell> {
 protected:
  // The version that must answer, or kError.
  static std::string GetExpectedVersion() {
    const auto& [is_by_id, position, versions, has_ids, directory] = GetParam();
    if (is_by_id && !has_ids) return kError;
    for (const char* version : {"v1", kAnyVersion}) {
      if (std::ranges::count(versions, version) > 0) return version;
    }
    const bool is_exempt = position != TreePosition::kRoot && position != TreePosition::kRemote;
    return is_exempt && versions == std::vector<std::string>{""} ? "" : kError;
  }
  void StartServices() {
    const auto& [is_by_id, position, versions, has_ids, directory] = GetParam();
    StartAggregators("v1");
    const std::vector<HostId> leads{0, 1, 2, kRemoteHost};
    if (directory == DirectoryState::kEmpty) BlockRecords(leads);
    for (const std::string& version : versions) {
      StartLeaf(kLeafHost, {.shard_ids = ListIds(0, has_ids ? 2 : 0), .version = version});
      if (directory == DirectoryState::kStale) BlockRecords(leads);
    }
    if (directory != DirectoryState::kLoading) return;
    for (const HostId lead : leads) {
      cluster->GetHost(lead).Kill();
      ASSERT_TRUE(cluster->GetHost(lead).Start());
    }
  }
  static GatherRequest MakeLeafRequest(std::vector<uint64_t> shard_ids) {
    const GatherRequest request = MakeServiceRequest(kTestService, std::move(shard_ids));
    return std::get<0>(GetParam()) ? request : AddressByHost(request);
  }
};

TEST_P(VersionTableTest, GetsOneVersionOrAnError) {
  const TreePosition position = std::get<1>(GetParam());
  StartServices();
  list_steps = [position](uint64_t partition) {
    std::vector<Step> steps{{MakeLeafRequest({partition}), position == TreePosition::kRemote}};
    if (position == TreePosition::kLaterNestedPhase)
      steps.push_back({.request = MakeLeafRequest({partition}), .is_later_phase = true});
    return steps;
  };
  // By host, so that the root needs no directory to reach the aggregators.
  GatherRequest request = AddressByHost(MakeServiceRequest("aggregate", {0, 1}));
  request.shards = {{1}, {2}};
  if (position == TreePosition::kRoot) request = MakeLeafRequest({0, 1});
  request.version = "v1";
  request.timeout = 5s;
  QueryResult result = RunQuery(request);
  if (position == TreePosition::kLaterRootPhase) {
    request.version = result.reported_version;
    std::ranges::copy(RunQuery(request).versions, std::back_inserter(result.versions));
  }

  std::set<std::string> versions(result.versions.begin(), result.versions.end());
  const auto& [is_by_id, ignored, registered_versions, has_ids, directory] = GetParam();
  const bool serves_any = std::ranges::count(registered_versions, kAnyVersion) > 0;
  // A gather by host depends on no directory.
  if (!serves_any && (directory == DirectoryState::kCurrent || !is_by_id)) {
    EXPECT_THAT(versions, testing::ElementsAre(GetExpectedVersion()));
  } else if (directory == DirectoryState::kCurrent) {
    EXPECT_EQ(versions.contains(kError), GetExpectedVersion() == kError);
  }
  versions.erase(kError);
  versions.erase(kAnyVersion);
  ASSERT_LE(versions.size(), 1);
  if (versions.empty()) return;
  const std::string version = *versions.begin();
  EXPECT_EQ(result.reported_version, "v1");
  if (position == TreePosition::kRoot || position == TreePosition::kRemote) {
    EXPECT_EQ(version, "v1");
  }
  EXPECT_THAT(version, testing::AnyOf("", "v1"));
  if (!serves_any && std::ranges::count(result.versions, kError) == 0) {
    EXPECT_THAT(nested_versions, testing::Each(version));
  }
}

using Versions = std::vector<std::string>;

INSTANTIATE_TEST_SUITE_P(
    EachCell, VersionTableTest,
    testing::Combine(testing::Bool(),
                     testing::Values(TreePosition::kRoot, TreePosition::kNested,
                                     TreePosition::kRemote, TreePosition::kLaterRootPhase,
                                     TreePosition::kLaterNestedPhase),
                     testing::Values(Versions{""}, Versions{"v1"}, Versions{kAnyVersion},
                                     Versions{"", "v1"}, Versions{"", "v2"}, Versions{"v2", "v1"},
                                     Versions{"v2", kAnyVersion}),
                     testing::Bool(),
                     testing::Values(DirectoryState::kEmpty, DirectoryState::kLoading,
                                     DirectoryState::kStale, DirectoryState::kCurrent)));

}  // namespace
}  // namespace coflow

// A backup of a running daemon can have the record of a flow without its blob.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using RestoreWithoutBlobTest = RebuildFixture;

TEST_F(RestoreWithoutBlobTest, GaugesStayNonzeroUntilTheBlobIsRebuilt) {
  for (const HostId host : {kReceiverHost, kHolderHost}) {
    Start({.host_count = 5});
    StoreFlows(1, kBlobBytes);
    cluster->RunFor(5s);
    GetHost(host).Kill();
    ASSERT_TRUE(GetHost(host).GetFileSystem().Remove(FindBlobName(host)));
    ASSERT_TRUE(GetHost(host).Start());
    for (const HostId waiting_host : {kReceiverHost, kHolderHost, kReceiverHost})
      WaitForRepair(waiting_host, 10s);
    ExpectFlowsAfterDiskLoss(host == kReceiverHost ? kHolderHost : kReceiverHost);
  }
}

}  // namespace
}  // namespace coflow

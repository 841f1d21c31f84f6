// A read that hangs does not stop the scrubber.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

// Calls `on_open` within each Open, which blocks for as long as that runs.
class BlockingFileSystem final : public FileSystem {
 public:
  explicit BlockingFileSystem(FileSystem& files) : files_(files) {}

  Result<FileRef> Open(const std::string& name, OpenMode mode) override {
    if (on_open) on_open(name);
    return files_.Open(name, mode);
  }
  Result<std::vector<FileInfo>> ListFiles() override { return files_.ListFiles(); }
  Result<> Rename(const std::string& from, const std::string& to) override {
    return files_.Rename(from, to);
  }
  Result<> Remove(const std::string& name) override { return files_.Remove(name); }
  Result<> SyncDirectory() override { return files_.SyncDirectory(); }
  [[nodiscard]] std::string GetPath(const std::string& name) const override { return name; }

  std::function<void(const std::string&)> on_open;

 private:
  FileSystem& files_;
};

// Drives a node of its own, because a simulated host completes each payload read at once.
class StalledScrubTest : public RebuildFixture, protected Environment {
 protected:
  void RunNode(Duration duration) {
    for (const Time end = cluster->GetTime() + duration; cluster->GetTime() < end;) {
      cluster->RunFor(10ms);
      GetHost(0).GetDisk().RunCompletions();
      node->Poll(GetHost(0).GetLocalTime());
      for (const std::shared_ptr<PayloadRead>& read : std::exchange(reads_, {})) {
        read->Execute();
        read->Complete();
      }
    }
  }

  std::unique_ptr<Policy> policy = CreateDeadlinePolicy();
  std::unique_ptr<Store> store;
  std::unique_ptr<Node> node;

 private:
  MutableBytes ReserveDatagram() override { return datagram_; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    reads_.push_back(read);
  }

  std::array<std::byte, 9000> datagram_{};
  std::vector<std::shared_ptr<PayloadRead>> reads_;
};

TEST_F(StalledScrubTest, HungReadCountsAsDamageAndOtherFlowsAreStillChecked) {
  Start({.host_count = 1});
  ExpectOnTime(Launch(0, {.timeout = 20s, .flows = {{0, 0, 0}, {1, 0, 0}}}, kBlobBytes));
  cluster->RunFor(2s);
  GetHost(0).Kill();
  InvertFlowByte(0, 1);
  const auto files = std::make_shared<BlockingFileSystem>(GetHost(0).GetFileSystem());
  store = OpenStore(files, GetHost(0).GetDisk(), {}).value();
  NodeOptions options = cluster->GetOptions().node;
  options.host = 0;
  options.boot_id = 1;
  node = std::make_unique<Node>(options, static_cast<Environment&>(*this), store.get(), *policy,
                                GetHost(0).GetLocalTime());
  std::string blocked_name = FindBlobName(0);
  uint64_t lost_count = 0;
  files->on_open = [&](const std::string& name) {
    if (name != blocked_name) return;
    blocked_name.clear();
    RunNode(60s);
    lost_count = node->GetMetrics().flows_lost;
  };
  RunNode(5s);
  EXPECT_EQ(lost_count, 2);
}

}  // namespace
}  // namespace coflow

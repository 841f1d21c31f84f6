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
  Result<InodeIdentity> GetInodeIdentity(const std::string& name) override {
    return files_.GetInodeIdentity(name);
  }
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

  // Leaves the only host stopped.
  void StoreLocalFlows(size_t flow_count) {
    Start({.host_count = 1});
    std::vector<ExpectedFlow> flows(flow_count, {0, 0, 0});
    for (size_t index = 0; index < flow_count; ++index) flows[index].id = index;
    stored = Launch(0, {.timeout = 20s, .flows = flows}, kBlobBytes);
    ExpectOnTime(stored);
    cluster->RunFor(2s);
    GetHost(0).Kill();
  }
  void StartNode() {
    files = std::make_shared<BlockingFileSystem>(GetHost(0).GetFileSystem());
    store = OpenStore(files, GetHost(0).GetDisk(), {}).value();
    NodeOptions options = cluster->GetOptions().node;
    options.host = 0;
    options.boot_id = 1;
    options.directory_id = GetHost(0).GetDirectoryId();
    node = std::make_unique<Node>(options, static_cast<Environment&>(*this), store.get(), *policy,
                                  GetHost(0).GetLocalTime());
  }
  std::optional<ErrorCode> GetReadError(FlowId flow_id) {
    last_reply_.reset();
    node->HandleRequest(GetHost(0).GetLocalTime(), {1, ++request_count_}, stored.spec.owner_uid,
                        ReadRequest{stored.spec, {flow_id}});
    for (int second = 0; second < 30 && !last_reply_; ++second) RunNode(1s);
    const Error* error = std::get_if<Error>(&last_reply_.value());
    return error == nullptr ? std::nullopt : std::optional(error->code);
  }

  std::optional<Error> read_failure;
  std::shared_ptr<BlockingFileSystem> files;
  std::unique_ptr<Policy> policy = CreateDeadlinePolicy();
  std::unique_ptr<Store> store;
  std::unique_ptr<Node> node;

 private:
  MutableBytes ReserveDatagram() override { return datagram_; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply reply) override {
    last_reply_ = std::move(reply);
  }
  void SetReadFailure(const std::optional<Error>& cause) override { read_failure = cause; }
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    reads_.push_back(read);
  }

  std::array<std::byte, 9000> datagram_{};
  std::vector<std::shared_ptr<PayloadRead>> reads_;
  uint64_t request_count_ = 0;
  std::optional<NodeReply> last_reply_;
};

TEST_F(StalledScrubTest, HungReadIsNoLossAndOtherFlowsAreStillChecked) {
  StoreLocalFlows(2);
  std::string blocked_name = FindBlobName(0);
  MemoryFileSystem& disk = GetHost(0).GetFileSystem();
  const std::vector<FileInfo> stored_files = disk.ListFiles().value();
  for (const FileInfo& file : stored_files) {
    if (!file.name.starts_with("blob-") || file.name == blocked_name) continue;
    ASSERT_TRUE(disk.CorruptByte(file.name, 0));
  }
  StartNode();
  files->on_open = [&](const std::string& name) {
    if (name != blocked_name) return;
    blocked_name.clear();
    RunNode(60s);
    EXPECT_EQ(node->GetMetrics().flows_lost, 1);
    EXPECT_EQ(GetReadError(0), ErrorCode::kUnavailable);
    EXPECT_EQ(GetReadError(1), ErrorCode::kDataLoss);
  };
  RunNode(5s);
  ASSERT_EQ(blocked_name, "");
  RunNode(5s);
  EXPECT_EQ(GetReadError(0), std::nullopt);
}

TEST_F(StalledScrubTest, DiskFailureEndsWhenTheReadsReturn) {
  StoreLocalFlows(4);
  StartNode();
  int stalled_count = 0;
  files->on_open = [&](const std::string& name) {
    if (!name.starts_with("blob-") || stalled_count == 4) return;
    ++stalled_count;
    RunNode(30s);
    EXPECT_TRUE(read_failure);
  };
  RunNode(5s);
  ASSERT_EQ(stalled_count, 4);
  RunNode(5s);
  EXPECT_FALSE(read_failure);
  for (FlowId flow_id = 0; flow_id < 4; ++flow_id) EXPECT_EQ(GetReadError(flow_id), std::nullopt);
}

TEST_F(StalledScrubTest, LastCopyIsNotLostBeforeItsDamageIsConfirmed) {
  for (const bool is_transient : {true, false}) {
    Start({.host_count = 8});
    StoreFlows(1, kBlobBytes);
    cluster->RunFor(5s);
    MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
    const std::string name = FindBlobName(kReceiverHost);
    ASSERT_TRUE(disk.Rename(name, "unreadable"));
    Restart(kHolderHost, /*wipe_disk=*/true);
    const Log read =
        GetHost(kReceiverHost).Submit(ReadRequest{.spec = stored.spec, .verify_storage = true});
    cluster->RunFor(1400ms);
    ASSERT_TRUE(!is_transient || disk.Rename("unreadable", name));
    EXPECT_EQ(GetError(read), is_transient ? std::nullopt : std::optional(ErrorCode::kDataLoss));
    cluster->RunFor(5s);
    EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_lost, is_transient ? 0 : 1);
  }
}

}  // namespace
}  // namespace coflow

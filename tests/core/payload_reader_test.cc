#include "core/transfer/payload_reader.h"

#include "base/error.h"
#include "ipc/test_data.h"

namespace coflow {
namespace {

// Reads of the bytes from `readable_size` on fail.
class FakeDiskPayload final : public Payload {
 public:
  FakeDiskPayload(Bytes bytes, size_t readable_size)
      : size_(bytes.size()), readable_(MemoryPayload::Copy(bytes.first(readable_size))) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return readable_->Read(offset, destination);
  }

 private:
  size_t size_;
  PayloadRef readable_;
};

class PayloadReaderTest : public testing::Test, private Environment {
 protected:
  void OpenReader(size_t readable_size) {
    reader_ = std::make_unique<PayloadReader>(
        services_, std::make_shared<FakeDiskPayload>(contents_, readable_size),
        [this] { is_ready_ = true; });
  }

  void AdvanceTime(Duration duration) {
    services_.now += duration;
    while (services_.timers.FireNext(services_.now)) {
    }
  }

  void CompleteRandomRead() {
    std::swap(reads_.at(random_() % reads_.size()), reads_.back());
    reads_.back()->Execute();
    reads_.back()->Complete();
    reads_.pop_back();
    AdvanceTime({});
  }

  // Repeats TryRead only after `on_ready`, as a transfer does.
  Result<Bytes> ReadRange(uint64_t offset, size_t size, Duration disk_latency = {}) {
    while (true) {
      if (const auto result = reader_->TryRead(offset, size)) return *result;
      for (is_ready_ = false; !is_ready_; CompleteRandomRead()) {
        if (reads_.empty()) return MakeError(ErrorCode::kInternal, "on_ready was not called");
        AdvanceTime(disk_latency);
      }
    }
  }

  const std::vector<std::byte> contents_ = MakeBytes(5'000'000, 1);
  NodeServices services_{{}, *this, Time(1h)};
  std::mt19937_64 random_{1};
  std::vector<std::shared_ptr<PayloadRead>> reads_;
  uint64_t loaded_bytes_ = 0;
  bool is_ready_ = false;
  std::unique_ptr<PayloadReader> reader_;

 private:
  MutableBytes ReserveDatagram() override { return {}; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    reads_.push_back(read);
    loaded_bytes_ += read->size;
  }
};

TEST_F(PayloadReaderTest, ASequentialPassLoadsEachByteAboutOnceEvenFromAVerySlowDisk) {
  OpenReader(contents_.size());
  for (uint64_t offset = 0; offset < contents_.size(); offset += 1000) {
    ASSERT_TRUE(std::ranges::equal(ReadRange(offset, 1000, 10s).value(),
                                   Bytes(contents_).subspan(offset, 1000)));
  }
  EXPECT_LT(loaded_bytes_, contents_.size() * 101 / 100);
}

TEST_F(PayloadReaderTest, ReturnsTheRightBytesAcrossJumpsAndIdlePeriods) {
  OpenReader(contents_.size());
  uint64_t offset = 0;
  for (int step = 0; step < 5000; ++step) {
    if (offset == contents_.size() || random_() % 20 == 0) offset = random_() % contents_.size();
    if (random_() % 100 == 0) AdvanceTime(1s);
    const size_t size = std::min(1 + random_() % 60'000, contents_.size() - offset);
    ASSERT_TRUE(std::ranges::equal(ReadRange(offset, size).value(),
                                   Bytes(contents_).subspan(offset, size)));
    ASSERT_LE(reads_.size(), 4);
    offset += size;
  }
}

TEST_F(PayloadReaderTest, ReportsTheErrorOfTheSource) {
  OpenReader(100);
  EXPECT_TRUE(HasError(ReadRange(0, 1000), ErrorCode::kDataLoss));
  EXPECT_TRUE(HasError(ReadRange(contents_.size(), 1), ErrorCode::kDataLoss));
}

TEST_F(PayloadReaderTest, AReadCanCompleteAfterTheReaderIsDestroyed) {
  OpenReader(contents_.size());
  ASSERT_FALSE(reader_->TryRead(0, 1000));
  reader_.reset();
  CompleteRandomRead();
  EXPECT_FALSE(is_ready_);
}

}  // namespace
}  // namespace coflow

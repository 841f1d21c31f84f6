#pragma once

#include <gmock/gmock.h>

#include <map>

#include "store/directory_id.h"
#include "store/disk_store.h"
#include "store/manual_executor.h"
#include "store/memory_file_system.h"

namespace coflow {

inline Bytes AsBytes(const std::string& text) { return std::as_bytes(std::span(text)); }

inline std::string MakeText(uint64_t size, uint64_t seed) {
  std::string text(size, '\0');
  for (char& character : text) {
    seed = seed * 6364136223846793005U + 1442695040888963407U;
    character = static_cast<char>(seed >> 56);
  }
  return text;
}

inline PayloadRef MakePayload(const std::string& text) {
  return MemoryPayload::Copy(AsBytes(text));
}

inline Result<std::string> ReadText(const Payload& payload) {
  std::string text(payload.GetSize(), '\0');
  return payload.Read(0, std::as_writable_bytes(std::span(text))).map([&] { return text; });
}

// By group key: each record, followed by its payload.
using Contents = std::map<uint64_t, std::vector<std::string>>;

inline Contents ReplayContents(Store& store) {
  Contents contents;
  store.Replay([&](Group group, Bytes record, const PayloadRef& payload) {
    std::string text(reinterpret_cast<const char*>(record.data()), record.size());
    if (payload) text += ReadText(*payload).value_or("unreadable");
    contents[group.key].push_back(text);
  });
  return contents;
}

class StoreTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(Restart(), ""); }

  // Returns the error message, if any.
  std::string Restart() {
    executor.DiscardAll();
    store = nullptr;
    ++options.seed;
    auto opened = OpenStore(disk, executor, options);
    if (!opened) return opened.error().message;
    store = std::move(*opened);
    return "";
  }

  Contents RecoverFromPowerLoss(uint64_t seed = 1) {
    disk->LosePower(seed);
    EXPECT_EQ(Restart(), "");
    return store ? ReplayContents(*store) : Contents();
  }

  PayloadRef Append(uint64_t key, const std::string& record, const std::string& payload = "") {
    return store->Append({key}, AsBytes(record), payload.empty() ? nullptr : MakePayload(payload));
  }

  [[nodiscard]] uint64_t GetIdFileSize() const {
    return disk->Open(kDirectoryIdFileName, OpenMode::kRead).value()->GetSize().value();
  }

  // Returns whether everything is durable.
  bool Sync() {
    store->RequestSync();
    executor.RunJobs();
    return store->GetDurableSequence() == store->GetAppendedSequence();
  }

  std::shared_ptr<MemoryFileSystem> disk = std::make_shared<MemoryFileSystem>();
  ManualExecutor executor;
  StoreOptions options{.cache_bytes = 100'000, .max_segment_bytes = 1 << 20};
  std::unique_ptr<DiskStore> store;
};

}  // namespace coflow

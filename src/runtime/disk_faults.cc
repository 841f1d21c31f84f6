#include "runtime/disk_faults.h"

#include <thread>

#include "base/error.h"

namespace coflow {
namespace {

class FaultyFile final : public File {
 public:
  FaultyFile(FileRef file, std::shared_ptr<const DiskFaults> faults)
      : file_(std::move(file)), faults_(std::move(faults)) {}

  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return file_->Read(offset, destination);
  }
  Result<> Write(uint64_t offset, std::span<const Bytes> parts) override {
    return PrepareWrite(parts).and_then([&] { return file_->Write(offset, parts); });
  }
  Result<> WriteUncached(uint64_t offset, std::span<const Bytes> parts) override {
    return PrepareWrite(parts).and_then([&] { return file_->WriteUncached(offset, parts); });
  }
  Result<> Sync() override {
    std::this_thread::sleep_for(faults_->sync_delay.load());
    return file_->Sync();
  }
  Result<> Truncate(uint64_t size) override { return file_->Truncate(size); }
  [[nodiscard]] Result<uint64_t> GetSize() const override { return file_->GetSize(); }
  void StartWriteBack(uint64_t offset, uint64_t size) override {
    file_->StartWriteBack(offset, size);
  }
  [[nodiscard]] int GetDescriptor() const override { return file_->GetDescriptor(); }

 private:
  [[nodiscard]] Result<> PrepareWrite(std::span<const Bytes> parts) const {
    if (const double rate = faults_->bytes_per_second; rate > 0) {
      double size = 0;
      for (const Bytes part : parts) size += part.size();
      std::this_thread::sleep_for(std::chrono::duration<double>(size / rate));
    }
    if (!faults_->is_full) return {};
    return MakeError(ErrorCode::kResourceExhausted, "No space left on device (injected)");
  }

  FileRef file_;
  std::shared_ptr<const DiskFaults> faults_;
};

class FaultyFileSystem final : public FileSystem {
 public:
  FaultyFileSystem(std::shared_ptr<FileSystem> file_system,
                   std::shared_ptr<const DiskFaults> faults)
      : file_system_(std::move(file_system)), faults_(std::move(faults)) {}

  Result<FileRef> Open(const std::string& name, OpenMode mode) override {
    return file_system_->Open(name, mode).map([&](FileRef file) -> FileRef {
      return std::make_shared<FaultyFile>(std::move(file), faults_);
    });
  }
  Result<std::vector<FileInfo>> ListFiles() override { return file_system_->ListFiles(); }
  Result<> Rename(const std::string& from, const std::string& to) override {
    return file_system_->Rename(from, to);
  }
  Result<> Remove(const std::string& name) override { return file_system_->Remove(name); }
  Result<> SyncDirectory() override { return file_system_->SyncDirectory(); }
  Result<InodeIdentity> GetInodeIdentity(const std::string& name) override {
    return file_system_->GetInodeIdentity(name);
  }
  bool IsUnmodifiedCopy(const std::string& name) override {
    return file_system_->IsUnmodifiedCopy(name);
  }
  bool SyncAllFiles() override { return file_system_->SyncAllFiles(); }
  Result<> CheckSegments() override { return file_system_->CheckSegments(); }
  Result<> VerifyModifiedSegments(const SegmentVerifier& verifier) override {
    return file_system_->VerifyModifiedSegments(verifier);
  }
  [[nodiscard]] uint64_t GetAvailableBytes() const override {
    return file_system_->GetAvailableBytes();
  }
  [[nodiscard]] std::string GetPath(const std::string& name) const override {
    return file_system_->GetPath(name);
  }

 private:
  std::shared_ptr<FileSystem> file_system_;
  std::shared_ptr<const DiskFaults> faults_;
};

}  // namespace

std::shared_ptr<FileSystem> InjectDiskFaults(std::shared_ptr<FileSystem> file_system,
                                             std::shared_ptr<const DiskFaults> faults) {
  return std::make_shared<FaultyFileSystem>(std::move(file_system), std::move(faults));
}

}  // namespace coflow

#include "store/memory_file_system.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <random>
#include <set>
#include <utility>

#include "store/try.h"

namespace coflow {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kSectorBytes = 512;

using Page = std::array<std::byte, kPageBytes>;
// Pages are copied on write. A null or absent page is all zeros.
using PageMap = std::map<uint64_t, std::shared_ptr<Page>>;

constexpr Page kZeroPage{};

struct Inode {
  uint64_t serial_number = 0;  // In the order of creation.
  uint64_t size = 0;
  uint64_t synced_size = 0;
  PageMap pages;
  // What the device holds for pages that differ from `pages`: those that the next sync writes, and
  // those that a failed sync marked clean.
  PageMap dirty_pages;
  PageMap abandoned_pages;

  [[nodiscard]] const Page& GetPage(uint64_t index) const {
    const auto found = pages.find(index);
    return found == pages.end() || !found->second ? kZeroPage : *found->second;
  }

  Page& GetExclusivePage(uint64_t index) {
    std::shared_ptr<Page>& page = pages[index];
    if (page.use_count() != 1) page = std::make_shared<Page>(page ? *page : kZeroPage);
    return *page;
  }

  void MarkDirty(uint64_t index) {
    dirty_pages.insert(abandoned_pages.extract(index));
    dirty_pages.try_emplace(index, pages[index]);
  }

  void Write(uint64_t offset, Bytes bytes) {
    while (!bytes.empty()) {
      const uint64_t index = offset / kPageBytes;
      const Bytes piece = bytes.first(std::min(bytes.size(), kPageBytes - offset % kPageBytes));
      if (&GetPage(index) != &kZeroPage ||
          std::memcmp(piece.data(), kZeroPage.data(), piece.size()) != 0) {
        MarkDirty(index);
        CopyBytes(piece, GetExclusivePage(index).data() + offset % kPageBytes);
      }
      offset += piece.size();
      bytes = bytes.subspan(piece.size());
      size = std::max(size, offset);
    }
  }

  void Truncate(uint64_t new_size) {
    for (auto page = pages.lower_bound(new_size / kPageBytes); page != pages.end(); ++page) {
      MarkDirty(page->first);
      if (page->first * kPageBytes >= new_size) {
        page->second = nullptr;
      } else {
        Page& bytes = GetExclusivePage(page->first);
        std::fill(bytes.begin() + new_size % kPageBytes, bytes.end(), std::byte{0});
      }
    }
    size = new_size;
  }

  void LosePower(std::mt19937_64& random) {
    // Out of 16: nothing, half, nearly everything or everything reaches the device.
    const uint64_t survival_rate = std::array{0, 8, 15, 16}[random() % 4];
    for (const auto& [index, old_page] : dirty_pages) {
      Page& page = GetExclusivePage(index);
      for (uint64_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
        if (random() % 16 < survival_rate) continue;
        std::copy_n((old_page ? *old_page : kZeroPage).begin() + offset, kSectorBytes,
                    page.begin() + offset);
      }
    }
    for (const auto& [index, old_page] : abandoned_pages) pages[index] = old_page;
    Truncate(random() % 16 < survival_rate ? size : synced_size);
    synced_size = size;
    dirty_pages.clear();
    abandoned_pages.clear();
  }
};

using InodeRef = std::shared_ptr<Inode>;
using Directory = std::map<std::string, InodeRef>;

// Gives `inode` a new name; an empty name removes it.
struct DirectoryChange {
  InodeRef inode;
  std::string name;

  void ApplyTo(Directory& directory) const {
    std::erase_if(directory, [&](const auto& entry) { return entry.second == inode; });
    if (!name.empty()) directory[name] = inode;
  }
};

}  // namespace

struct MemoryFileSystem::Disk {
  Directory files;
  Directory synced_files;
  std::vector<DirectoryChange> unsynced_changes;
  uint64_t directory_serial_number = 1;
  uint64_t last_serial_number = 1;
  uint64_t capacity = kUnlimited;
  uint64_t remaining_operations = kUnlimited;
  bool should_fail_sync = false;
  std::set<std::string> damaged_names;

  [[nodiscard]] Result<> CheckInode(const std::string& name) const {
    if (!damaged_names.contains(name)) return {};
    return MakeError(ErrorCode::kUnavailable, "cannot open {}: Structure needs cleaning", name);
  }

  Result<> StartOperation(const std::string& name) {
    COFLOW_STORE_TRY(CheckInode(name));
    if (remaining_operations == 0) {
      return MakeError(ErrorCode::kUnavailable, "cannot modify {}: Input/output error", name);
    }
    if (remaining_operations != kUnlimited) --remaining_operations;
    return {};
  }

  [[nodiscard]] uint64_t GetUsedBytes() const {
    uint64_t total = 0;
    for (const auto& [name, inode] : files) total += inode->size;
    return total;
  }

  void CopyContents(const Disk& source) {
    directory_serial_number = source.directory_serial_number;
    last_serial_number = std::max(last_serial_number, source.last_serial_number);
    files = source.files;
    synced_files = source.synced_files;
    unsynced_changes = source.unsynced_changes;
    std::map<InodeRef, InodeRef> copies;
    const auto replace_with_copy = [&](InodeRef& inode) {
      InodeRef& copy = copies[inode];
      if (!copy) copy = std::make_shared<Inode>(*inode);
      inode = copy;
    };
    for (auto& [name, inode] : files) replace_with_copy(inode);
    for (auto& [name, inode] : synced_files) replace_with_copy(inode);
    for (DirectoryChange& change : unsynced_changes) replace_with_copy(change.inode);
  }

  void RenumberInodes() {
    directory_serial_number = ++last_serial_number;
    for (Directory* directory : {&files, &synced_files}) {
      for (auto& [name, inode] : *directory) inode->serial_number = ++last_serial_number;
    }
    for (DirectoryChange& change : unsynced_changes)
      change.inode->serial_number = ++last_serial_number;
  }
};

namespace {

class MemoryFile final : public File {
 public:
  MemoryFile(std::shared_ptr<MemoryFileSystem::Disk> disk, InodeRef inode, std::string name)
      : disk_(std::move(disk)), inode_(std::move(inode)), name_(std::move(name)) {}

  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (offset > inode_->size || destination.size() > inode_->size - offset) {
      return MakeError(ErrorCode::kDataLoss, "expected {} bytes, {} has {}",
                       offset + destination.size(), name_, inode_->size);
    }
    while (!destination.empty()) {
      const uint64_t count = std::min(destination.size(), kPageBytes - offset % kPageBytes);
      std::copy_n(inode_->GetPage(offset / kPageBytes).begin() + offset % kPageBytes, count,
                  destination.begin());
      offset += count;
      destination = destination.subspan(count);
    }
    return {};
  }

  Result<> Write(uint64_t offset, std::span<const Bytes> parts) override {
    COFLOW_STORE_TRY(disk_->StartOperation(name_));
    uint64_t size_limit = disk_->capacity;
    if (size_limit != MemoryFileSystem::kUnlimited) {
      size_limit = inode_->size + size_limit - std::min(size_limit, disk_->GetUsedBytes());
    }
    for (const Bytes part : parts) {
      const uint64_t available = size_limit - std::min(size_limit, offset);
      inode_->Write(offset, part.first(std::min(part.size(), available)));
      if (part.size() > available) {
        return MakeError(ErrorCode::kResourceExhausted, "cannot write {}: No space left on device",
                         name_);
      }
      offset += part.size();
    }
    return {};
  }

  Result<> Sync() override {
    COFLOW_STORE_TRY(disk_->StartOperation(name_));
    if (std::exchange(disk_->should_fail_sync, false)) {
      inode_->abandoned_pages.merge(inode_->dirty_pages);
      return MakeError(ErrorCode::kUnavailable, "cannot sync {}: Input/output error", name_);
    }
    inode_->dirty_pages.clear();
    inode_->synced_size = inode_->size;
    return {};
  }

  Result<> Truncate(uint64_t size) override {
    COFLOW_STORE_TRY(disk_->StartOperation(name_));
    inode_->Truncate(size);
    return {};
  }

  [[nodiscard]] Result<uint64_t> GetSize() const override { return inode_->size; }

 private:
  std::shared_ptr<MemoryFileSystem::Disk> disk_;
  InodeRef inode_;
  std::string name_;
};

}  // namespace

MemoryFileSystem::MemoryFileSystem() : disk_(std::make_shared<Disk>()) {}

Result<FileRef> MemoryFileSystem::Open(const std::string& name, OpenMode mode) {
  COFLOW_STORE_TRY(disk_->CheckInode(name));
  if (!disk_->files.contains(name)) {
    if (mode != OpenMode::kCreate) return MakeError(ErrorCode::kNotFound, "{} is missing", name);
    COFLOW_STORE_TRY(disk_->StartOperation(name));
    disk_->files[name] = std::make_shared<Inode>(Inode{++disk_->last_serial_number});
    disk_->unsynced_changes.push_back({disk_->files[name], name});
  }
  return std::make_shared<MemoryFile>(disk_, disk_->files[name], name);
}

Result<std::vector<FileInfo>> MemoryFileSystem::ListFiles() {
  std::vector<FileInfo> files;
  files.reserve(disk_->files.size());
  for (const auto& [name, inode] : disk_->files) files.push_back({name, inode->size});
  return files;
}

Result<> MemoryFileSystem::Rename(const std::string& from, const std::string& to) {
  COFLOW_STORE_TRY(disk_->StartOperation(from));
  COFLOW_STORE_TRY(disk_->CheckInode(to));
  const auto entry = disk_->files.extract(from);
  if (!entry) return MakeError(ErrorCode::kNotFound, "{} is missing", from);
  disk_->files[to] = entry.mapped();
  disk_->unsynced_changes.push_back({entry.mapped(), to});
  return {};
}

Result<> MemoryFileSystem::Remove(const std::string& name) {
  COFLOW_STORE_TRY(disk_->StartOperation(name));
  if (const auto entry = disk_->files.extract(name)) {
    disk_->unsynced_changes.push_back({entry.mapped(), ""});
  }
  return {};
}

Result<> MemoryFileSystem::SyncDirectory() {
  COFLOW_STORE_TRY(disk_->StartOperation("the directory"));
  disk_->synced_files = disk_->files;
  disk_->unsynced_changes.clear();
  return {};
}

// As on ext4, inode numbers repeat, and only the birth time tells their files apart.
Result<InodeIdentity> MemoryFileSystem::GetInodeIdentity(const std::string& name) {
  constexpr uint64_t kInodeNumberCount = 2;
  COFLOW_STORE_TRY(disk_->CheckInode(name));
  uint64_t serial_number = disk_->directory_serial_number;
  if (name != ".") {
    const auto found = disk_->files.find(name);
    if (found == disk_->files.end()) return MakeError(ErrorCode::kNotFound, "{} is missing", name);
    serial_number = found->second->serial_number;
  }
  return InodeIdentity{1 + serial_number % kInodeNumberCount, serial_number};
}

void MemoryFileSystem::LosePower(uint64_t seed) {
  std::mt19937_64 random(seed);
  for (const DirectoryChange& change : std::exchange(disk_->unsynced_changes, {})) {
    if (random() % 2 == 0) change.ApplyTo(disk_->synced_files);
  }
  disk_->files = disk_->synced_files;
  for (const auto& [name, inode] : disk_->files) inode->LosePower(random);
  disk_->remaining_operations = kUnlimited;
}

MemoryFileSystem::Snapshot MemoryFileSystem::TakeSnapshot() const {
  auto snapshot = std::make_shared<Disk>();
  snapshot->CopyContents(*disk_);
  return snapshot;
}

void MemoryFileSystem::Restore(const Snapshot& snapshot) { disk_->CopyContents(*snapshot); }

void MemoryFileSystem::RestoreFiles(const Snapshot& snapshot) {
  disk_->CopyContents(*snapshot);
  disk_->RenumberInodes();
}

void MemoryFileSystem::OverwriteFiles(const Snapshot& snapshot) {
  const Directory overwritten_files = disk_->files;
  const uint64_t directory_serial_number = disk_->directory_serial_number;
  RestoreFiles(snapshot);
  disk_->directory_serial_number = directory_serial_number;
  for (const auto& [name, inode] : overwritten_files) {
    if (const auto found = disk_->files.find(name); found != disk_->files.end())
      found->second->serial_number = inode->serial_number;
  }
}

void MemoryFileSystem::Wipe() { RestoreFiles(std::make_shared<Disk>()); }

void MemoryFileSystem::DamageInode(const std::string& name) { disk_->damaged_names.insert(name); }

void MemoryFileSystem::SetCapacity(uint64_t bytes) { disk_->capacity = bytes; }

uint64_t MemoryFileSystem::GetUsedBytes() const { return disk_->GetUsedBytes(); }

uint64_t MemoryFileSystem::GetAvailableBytes() const {
  return disk_->capacity - std::min(disk_->capacity, GetUsedBytes());
}

bool MemoryFileSystem::CorruptByte(const std::string& name, uint64_t offset) {
  const auto found = disk_->files.find(name);
  if (found == disk_->files.end() || offset >= found->second->size) return false;
  found->second->GetExclusivePage(offset / kPageBytes)[offset % kPageBytes] ^= std::byte{0xFF};
  return true;
}

void MemoryFileSystem::FailAfterOperations(uint64_t count) { disk_->remaining_operations = count; }

void MemoryFileSystem::FailNextSync() { disk_->should_fail_sync = true; }

}  // namespace coflow

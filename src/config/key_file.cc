#include "config/key_file.h"

#include <sodium.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/error.h"
#include "config/files.h"

namespace coflow {
namespace {

constexpr size_t kMaxKeyFileBytes = 64 << 10;
constexpr size_t kMaxRetiredKeyCount = 256;
constexpr char kFormatLine[] = "coflow-keys 1";

ClusterKey GenerateKey(uint8_t id) {
  ClusterKey key{.id = id};
  randombytes_buf(key.secret.data(), key.secret.size());
  return key;
}

Result<> RequireKey(const Keyring& keyring, int id) {
  if (id >= 0 && id < kKeyIdCount && keyring.FindKey(id) != nullptr) return {};
  return MakeError(ErrorCode::kNotFound, "the key file has no key with id {}", id);
}

std::string FormatKeyring(const Keyring& keyring) {
  std::string text = fmt::format("{}\n", kFormatLine);
  for (const ClusterKey& key : keyring.keys) {
    text += fmt::format("{} {:02x}{}\n", key.id, fmt::join(key.secret, ""),
                        key.id == keyring.active_id ? " active" : "");
  }
  for (const uint64_t fingerprint : keyring.retired_fingerprints) {
    text += fmt::format("retired {:016x}\n", fingerprint);
  }
  return text;
}

// Errors never quote the text, which may hold a secret.
Result<Keyring> ParseKeyring(absl::string_view text, const std::filesystem::path& path) {
  Keyring keyring;
  int line_number = 0;
  int active_count = 0;
  bool has_format_line = false;
  const auto fail = [&](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), line_number, cause);
  };
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    if (!std::exchange(has_format_line, true)) {
      if (line == kFormatLine) continue;
      return fail(fmt::format("not a key file; expected {:?}", kFormatLine));
    }
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words[0] == "retired") {
      uint64_t& fingerprint = keyring.retired_fingerprints.emplace_back();
      if (words.size() == 2 && absl::SimpleHexAtoi(words[1], &fingerprint)) continue;
      return fail("expected \"retired\" and 16 hexadecimal digits");
    }
    const bool is_active = words.size() == 3 && absl::AsciiStrToLower(words[2]) == "active";
    int id = 0;
    ClusterKey key;
    if ((words.size() != 2 && !is_active) || !absl::SimpleAtoi(words[0], &id) || id < 0 ||
        id >= kKeyIdCount || words[1].size() != 2 * key.secret.size() ||
        sodium_hex2bin(key.secret.data(), key.secret.size(), words[1].data(), words[1].size(),
                       nullptr, nullptr, nullptr) != 0) {
      return fail("expected an id from 0 to 15, 64 hexadecimal digits, and optionally \"active\"");
    }
    key.id = id;
    if (keyring.FindKey(key.id) != nullptr) return fail(fmt::format("duplicate key id {}", id));
    keyring.keys.push_back(key);
    if (is_active) {
      keyring.active_id = key.id;
      ++active_count;
    }
  }
  if (active_count != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: expected 1 active key, found {}",
                     path.string(), active_count);
  }
  return keyring;
}

Result<> WriteKeyFile(const Keyring& keyring, const std::filesystem::path& path,
                      const FileWriteOptions& options) {
  const std::string text = FormatKeyring(keyring);
  return ParseKeyring(text, path).and_then([&](const Keyring&) {
    return WriteFileAtomically(path, text, options);
  });
}

}  // namespace

Keyring GenerateKeyring() { return {.keys = {GenerateKey(0)}}; }

// Ids advance cyclically, so that a removed id is not reused soon.
Result<uint8_t> AddKey(Keyring& keyring) {
  for (int step = 1; step < kKeyIdCount; ++step) {
    const uint8_t id = (keyring.active_id + step) % kKeyIdCount;
    if (keyring.FindKey(id) != nullptr) continue;
    keyring.keys.push_back(GenerateKey(id));
    return id;
  }
  return MakeError(ErrorCode::kResourceExhausted, "the key file already has {} keys; remove one",
                   kKeyIdCount);
}

Result<> ActivateKey(Keyring& keyring, int id) {
  return RequireKey(keyring, id).map([&] { keyring.active_id = id; });
}

Result<> RemoveKey(Keyring& keyring, int id) {
  if (id == keyring.active_id) {
    return MakeError(ErrorCode::kInvalidArgument, "key {} is active; activate another key first",
                     id);
  }
  return RequireKey(keyring, id).map([&] {
    std::vector<uint64_t>& retired = keyring.retired_fingerprints;
    // The first one stays, because messages name the cluster by it.
    if (retired.size() >= kMaxRetiredKeyCount) retired.erase(retired.begin() + 1);
    retired.push_back(ComputeKeyFingerprint(*keyring.FindKey(id)));
    std::erase_if(keyring.keys, [&](const ClusterKey& key) { return key.id == id; });
  });
}

std::vector<uint64_t> ListKeyFingerprints(const Keyring& keyring) {
  std::vector<uint64_t> fingerprints = keyring.retired_fingerprints;
  std::ranges::transform(keyring.keys, std::back_inserter(fingerprints), ComputeKeyFingerprint);
  return fingerprints;
}

Result<Keyring> LoadKeyFile(const std::filesystem::path& path) {
  const Result<FileContents> file = ReadSmallFile(path, kMaxKeyFileBytes);
  if (!file) return tl::unexpected(file.error());
  if ((file->status.st_mode & (S_IWGRP | S_IROTH | S_IWOTH)) != 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "key file {} has the unsafe mode {:04o}; expected 0600 or 0640", path.string(),
                     file->status.st_mode & ALLPERMS);
  }
  return ParseKeyring(file->text, path);
}

Result<> CreateKeyFile(const Keyring& keyring, const std::filesystem::path& path) {
  return WriteKeyFile(keyring, path, {.may_replace = false});
}

Result<> ReplaceKeyFile(const Keyring& keyring, const std::filesystem::path& path) {
  return ReadSmallFile(path, kMaxKeyFileBytes).and_then([&](const FileContents& file) {
    return WriteKeyFile(keyring, path,
                        {.mode = file.status.st_mode & (S_IRUSR | S_IWUSR | S_IRGRP),
                         .owner = std::pair(file.status.st_uid, file.status.st_gid)});
  });
}

}  // namespace coflow

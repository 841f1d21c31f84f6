// Values and files for the tests of the client socket, the library and the daemon.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "base/payload.h"

namespace coflow {

inline std::vector<std::byte> MakeBytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> words(size / 8 + 1);
  std::ranges::generate(words, std::ref(random));
  const Bytes bytes = std::as_bytes(std::span(words)).first(size);
  return {bytes.begin(), bytes.end()};
}

inline void WriteFile(const std::filesystem::path& path, Bytes bytes) {
  std::ofstream(path, std::ios::binary)
      .write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

inline std::string ReadText(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

// Returns false after a minute.
inline bool WaitUntil(const std::function<bool()>& condition) {
  const Time deadline = Clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "coflow-test-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) std::abort();
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  [[nodiscard]] const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

template <typename T>
testing::AssertionResult IsOk(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << GetName(result.error().code) << ": " << result.error().message;
}

template <typename T>
testing::AssertionResult HasError(const Result<T>& result, ErrorCode code,
                                  std::string_view text = {}) {
  if (result) return testing::AssertionFailure() << "succeeded";
  if (result.error().code == code && result.error().message.find(text) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return IsOk(result);
}

}  // namespace coflow

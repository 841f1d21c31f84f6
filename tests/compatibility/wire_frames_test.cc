// Pins the tag, the field types and the encoding of every frame of the wire format. Once a
// version is released, a line of its file may only gain fields, and a new frame is a new last line.
// With COFLOW_UPDATE_PINS=1 in the environment, the test rewrites the file.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>

#include "net/envelope.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

// A codec that gives each field the next value of a counter, and each container one element.
class FieldNumberer {
 public:
  static constexpr bool kIsDecoder = true;

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (Assign(fields), ...);
  }
  void Require(bool /*condition*/) {}
  static Bytes GetTail() { return kTail; }

 private:
  static constexpr std::array kTail{std::byte{'a'}, std::byte{'b'}};

  template <typename T>
  void Assign(T& field) {
    if constexpr (std::is_same_v<T, Fixed64>) {
      Assign(field.value);
    } else if constexpr (std::is_same_v<T, Time> || std::is_same_v<T, Duration>) {
      field = T(Duration(++counter_));
    } else if constexpr (std::is_same_v<T, Bytes>) {
      field = kTail;
    } else if constexpr (std::is_enum_v<T> || std::is_same_v<T, bool>) {
      field = T{1};
    } else if constexpr (std::is_integral_v<T>) {
      field = static_cast<T>(++counter_ << 8 | 0xFF);  // Sets every flag.
    } else if constexpr (requires { field.emplace_back(); }) {
      Assign(field.emplace_back());
    } else if constexpr (requires { field.emplace(); }) {
      Assign(field.emplace());
    } else if constexpr (requires { field.Serialize(*this); }) {
      field.Serialize(*this);
    } else {
      Serialize(*this, field);
    }
  }

  uint64_t counter_ = 0;
};

template <typename Message>
std::string EncodeSampleFrame() {
  Message frame;
  FieldNumberer()(frame);
  std::vector<std::byte> bytes;
  EncodeFrame(bytes, frame);
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) + "\n";
}

TEST(ReleasedMessagesTest, WireFrames) {
  const std::string actual = []<typename... Messages>(const std::variant<Messages...>*) {
    return (EncodeSampleFrame<Messages>() + ...);
  }(static_cast<const Frame*>(nullptr));
  const std::string path = SOURCE_DIRECTORY "/wire_frames_" + std::to_string(kWireVersion) + ".txt";
  if (std::getenv("COFLOW_UPDATE_PINS") != nullptr) std::ofstream(path) << actual;
  std::ifstream file(path);
  EXPECT_TRUE(actual == std::string(std::istreambuf_iterator<char>(file), {}))
      << "the frames differ from " << path << ", which COFLOW_UPDATE_PINS=1 rewrites:\n"
      << actual;
}

}  // namespace
}  // namespace coflow

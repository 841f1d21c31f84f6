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

  explicit FieldNumberer(bool has_trailing_fields = true)
      : has_trailing_fields_(has_trailing_fields) {}

  [[nodiscard]] size_t GetRemainingSize() const { return has_trailing_fields_ ? 1 : 0; }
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
      if constexpr (std::is_same_v<T, Outcome>)
        field.may_have_other_manifests &= has_trailing_fields_;
      if constexpr (std::is_same_v<T, HostState>) field.can_echo_nonce &= has_trailing_fields_;
    } else {
      Serialize(*this, field);
    }
  }

  bool has_trailing_fields_;
  uint64_t counter_ = 0;
};

std::string FormatFrame(Bytes bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

template <typename Message>
std::string EncodeSampleFrame() {
  Message frame;
  FieldNumberer()(frame);
  std::vector<std::byte> bytes;
  EncodeFrame(bytes, frame);
  return FormatFrame(bytes) + "\n";
}

// The sample that 0.5.0 made: what was added since has its default value.
template <typename Message>
std::vector<std::byte> EncodeSampleOf050() {
  Message frame;
  FieldNumberer(/*has_trailing_fields=*/false)(frame);
  if constexpr (std::is_same_v<Message, PongFrame>)
    frame.has_failed_disk = frame.has_other_address = false;
  if constexpr (std::is_same_v<Message, StatusFrame>) frame.is_deadline_lost = false;
  if constexpr (std::is_same_v<Message, WitnessStateFrame>)
    frame.has_had_facts = frame.may_erase_facts = frame.is_leaving = false;
  if constexpr (std::is_same_v<Message, WitnessOpenFrame>) frame.is_irreplaceable = false;
  std::vector<std::byte> bytes;
  EncodeFrame(bytes, frame);
  return bytes;
}

// Expects that `actual` is the frame `released`, apart from more fields that are all zero.
void ExpectOnlyDefaultAdditions(Bytes released, Bytes actual) {
  const auto split_frame = [](Bytes frame) {
    uint64_t header = 0;
    Bytes fields;
    Decoder decoder(frame);
    decoder(header, fields);
    return std::tuple(header, FormatFrame(fields),
                      FormatFrame(decoder.GetRaw(decoder.GetRemainingSize())));
  };
  auto expected = split_frame(released);
  std::string& fields = std::get<1>(expected);
  fields.resize(std::max(fields.size(), std::get<1>(split_frame(actual)).size()), '0');
  EXPECT_EQ(split_frame(actual), expected);
}

// Never edit that file.
TEST(ReleasedMessagesTest, WireFramesOf050) {
  const auto samples = []<typename... Messages>(const std::variant<Messages...>*) {
    return std::array{EncodeSampleOf050<Messages>()...};
  }(static_cast<const Frame*>(nullptr));
  std::ifstream file(SOURCE_DIRECTORY "/wire_frames_0.5.0.txt");
  size_t frame_count = 0;
  for (std::string line; std::getline(file, line); ++frame_count) {
    SCOPED_TRACE(line);
    const std::string text = absl::HexStringToBytes(line);
    const Bytes released = std::as_bytes(std::span(text));
    ExpectOnlyDefaultAdditions(released, samples.at(frame_count));
    // Some samples fail a frame's validation, but additions must not make one fail.
    const bool is_valid = DecodeFrames(released, [&](const auto& frame) {
      std::vector<std::byte> bytes;
      EncodeFrame(bytes, frame);
      ExpectOnlyDefaultAdditions(released, bytes);
    });
    EXPECT_EQ(is_valid, DecodeFrames(samples.at(frame_count), [](const auto& /*frame*/) {}));
  }
  EXPECT_EQ(frame_count, 34);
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

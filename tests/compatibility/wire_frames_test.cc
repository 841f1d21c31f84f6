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

  // Only the first `trailing_field_count` checks for trailing fields find any.
  explicit FieldNumberer(int trailing_field_count = INT_MAX, bool has_flags_of_060 = true)
      : trailing_field_count_(trailing_field_count), has_flags_of_060_(has_flags_of_060) {}

  [[nodiscard]] size_t GetRemainingSize() { return trailing_field_count_-- > 0 ? 1 : 0; }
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
    } else if constexpr (std::is_same_v<T, std::string>) {
      field = AsText(kTail);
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
      if constexpr (std::is_same_v<T, Outcome>) field.may_have_other_manifests &= has_flags_of_060_;
      if constexpr (std::is_same_v<T, HostState>) field.can_echo_nonce &= has_flags_of_060_;
    } else {
      Serialize(*this, field);
    }
  }

  int trailing_field_count_;
  bool has_flags_of_060_;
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

// The sample that release 0.`minor_version`.0 made: what was added since has its default value.
template <typename Message>
std::vector<std::byte> EncodeReleasedSample(int minor_version, int trailing_field_count) {
  const bool has_flags_of_060 = minor_version >= 6;
  const bool has_flags_of_070 = minor_version >= 7;
  Message frame;
  FieldNumberer(trailing_field_count, has_flags_of_060)(frame);
  if constexpr (std::is_same_v<Message, RecordPageFrame>) frame.awaits_silent_hosts = false;
  if constexpr (std::is_same_v<Message, WitnessStateFrame>) frame.is_leaving &= has_flags_of_070;
  if constexpr (std::is_same_v<Message, WitnessOpenFrame>)
    frame.is_irreplaceable &= has_flags_of_070;
  if constexpr (std::is_same_v<Message, PongFrame>) {
    frame.has_failed_disk &= has_flags_of_060;
    frame.has_other_address &= has_flags_of_060;
    frame.is_from_other_port &= has_flags_of_070;
  }
  if constexpr (std::is_same_v<Message, StatusFrame>) frame.is_deadline_lost &= has_flags_of_060;
  if constexpr (std::is_same_v<Message, WitnessStateFrame>) {
    frame.has_had_facts &= has_flags_of_060;
    frame.may_erase_facts &= has_flags_of_060;
  }
  std::vector<std::byte> bytes;
  EncodeFrame(bytes, frame);
  return bytes;
}

// Whether `actual` is the frame `released`, apart from more fields that are all zero.
bool HasOnlyDefaultAdditions(Bytes released, Bytes actual) {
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
  return split_frame(actual) == expected;
}

// Never edit those files.
void ExpectReleasedFrames(int minor_version, size_t expected_frame_count) {
  constexpr int kMaxTrailingFieldCount = 32;
  const auto encoders = []<typename... Messages>(const std::variant<Messages...>*) {
    return std::array{&EncodeReleasedSample<Messages>...};
  }(static_cast<const Frame*>(nullptr));
  const bool is_060 = minor_version == 6;
  std::ifstream file(SOURCE_DIRECTORY "/wire_frames_0." + std::to_string(minor_version) + ".0.txt");
  size_t frame_count = 0;
  for (std::string line; std::getline(file, line); ++frame_count) {
    SCOPED_TRACE(line);
    const std::string text = absl::HexStringToBytes(line);
    const Bytes released = std::as_bytes(std::span(text));
    std::vector<std::byte> expected(released.begin(), released.end());
    // Some samples fail a frame's validation, but additions must not make one fail.
    const bool is_valid = DecodeFrames(released, [&]<typename Message>(const Message& frame) {
      std::vector<std::byte> bytes;
      EncodeFrame(bytes, frame);
      // These skip some fields of 0.6.0, and encode them as zeros.
      if (is_060 && (std::is_same_v<Message, WitnessOpenFrame> ||
                     std::is_same_v<Message, WitnessStateFrame>)) {
        expected = bytes;
      }
      EXPECT_TRUE(HasOnlyDefaultAdditions(expected, bytes)) << FormatFrame(bytes);
    });
    // The sample has the trailing fields of that release, and no later ones.
    std::vector<std::byte> sample;
    for (int count = 0; count <= (minor_version >= 6 ? kMaxTrailingFieldCount : 0); ++count) {
      sample = encoders.at(frame_count)(minor_version, count);
      if (HasOnlyDefaultAdditions(expected, sample)) break;
    }
    EXPECT_TRUE(HasOnlyDefaultAdditions(expected, sample)) << FormatFrame(sample);
    EXPECT_EQ(is_valid, DecodeFrames(sample, [](const auto& /*frame*/) {}));
  }
  EXPECT_EQ(frame_count, expected_frame_count);
}

TEST(ReleasedMessagesTest, WireFramesOf050) { ExpectReleasedFrames(5, 34); }

TEST(ReleasedMessagesTest, WireFramesOf060) { ExpectReleasedFrames(6, 40); }

TEST(ReleasedMessagesTest, WireFramesOf070) { ExpectReleasedFrames(7, 46); }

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

#include "grpc_bridge/trace_key_filter.h"

#include <gtest/gtest.h>

#include <random>

namespace coflow {
namespace {

constexpr const char* kHttp2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

std::string MakeHttp2Frame(char type, char flags, const std::string& payload) {
  const size_t size = payload.size();
  return std::string{static_cast<char>(size >> 16), static_cast<char>(size >> 8),
                     static_cast<char>(size)} +
         std::string{type, flags, 0, 0, 0, 1} + payload;
}

// The key has each kind of literal. A value and a DATA frame hold the encoding of a trace field.
std::string MakeHttp2Stream(const std::string& key, bool is_huffman, size_t first_fragment_size) {
  const std::string literal = static_cast<char>(key.size() | (is_huffman ? 0x80 : 0)) + key + "\1v";
  const std::string value = "\x40\x0egrpc-trace-bin\1v" + std::string(110, 'x');
  const std::string block = "\x3f\xe1\x1f\x83\xff\x01\x40" + literal + "\x7f\x01\x7f\x01" + value +
                            '\0' + literal + "\x0f\x10\1v\x10" + literal;
  return kHttp2Preface + MakeHttp2Frame(4, 0, "") +
         MakeHttp2Frame(1, 0x28, "\2ppppp" + block.substr(0, first_fragment_size) + "zz") +
         MakeHttp2Frame(9, 0, "") + MakeHttp2Frame(9, 4, block.substr(first_fragment_size)) +
         MakeHttp2Frame(0, 1, value) + MakeHttp2Frame(1, 4, block);
}

TEST(TraceKeyFilterTest, ReplacesOnlyKeysAtEveryFrameAndReadBoundary) {
  const auto expect_alias = [](const std::string& key, const std::string& alias, bool is_huffman) {
    for (size_t size = 1; size < 180; ++size) {
      const std::string input = MakeHttp2Stream(key, is_huffman, size);
      TraceKeyFilter filter;
      std::string output;
      for (size_t offset = 0; offset < input.size(); offset += size) {
        ASSERT_TRUE(filter.FilterBytes(input.substr(offset, size), output));
      }
      ASSERT_EQ(output, MakeHttp2Stream(alias, is_huffman, size)) << size;
    }
  };
  expect_alias("grpc-trace-bin", "grpc-ecart-bin", false);
  expect_alias("grpc-tags-bin", "grpc-sgat-bin", false);
  expect_alias("grpc-trace-bin", "grpc-trace-bin", true);
  // The same four names, as nghttp2 encodes them.
  expect_alias("\x9a\xca\xc8\xb2\x6c\x19\x0a\xb4\x66\xab",
               "\x9a\xca\xc8\xb1\x48\x3b\x12\xb4\x66\xab", true);
  expect_alias("\x9a\xca\xc8\xb2\x47\x32\x16\x8c\xd5\x7f",
               "\x9a\xca\xc8\xb2\x26\x1a\x56\x8c\xd5\x7f", true);
}

TEST(TraceKeyFilterTest, PassesMalformedHeaderBlocksUnchanged) {
  std::mt19937 random(1);
  std::string input = kHttp2Preface;
  for (int index = 0; index < 10'000; ++index) {
    std::string payload(random() % 32, '\xff');
    for (char& byte : payload) byte = random() % 2 == 0 ? byte : static_cast<char>(random());
    const auto type = static_cast<char>(random() % 10);
    input += MakeHttp2Frame(type, static_cast<char>(random()), payload);
  }
  input += MakeHttp2Frame(0, 0, "");
  std::string output;
  EXPECT_TRUE(TraceKeyFilter().FilterBytes(input, output));
  EXPECT_TRUE(output == input);
}

TEST(TraceKeyFilterTest, LimitsTheSizeOfAHeaderBlock) {
  const std::string fragment(8 << 20, '\x83');
  std::string output;
  EXPECT_FALSE(TraceKeyFilter().FilterBytes(
      kHttp2Preface + MakeHttp2Frame(1, 0, fragment) + MakeHttp2Frame(9, 0, fragment), output));
}

}  // namespace
}  // namespace coflow

#include "grpc_bridge/large_value_filter.h"

#include <gtest/gtest.h>
#include <nghttp2/nghttp2.h>

#include <random>

namespace coflow {
namespace {

constexpr size_t kTestFrameHeaderBytes = 9;

std::string EncodeHeadersFrame(const std::vector<std::string>& values) {
  std::string name = "key";
  std::vector<nghttp2_nv> headers;
  headers.reserve(values.size());
  for (const std::string& value : values) {
    headers.push_back({reinterpret_cast<uint8_t*>(name.data()),
                       reinterpret_cast<uint8_t*>(const_cast<char*>(value.data())), name.size(),
                       value.size(), 0});
  }
  nghttp2_hd_deflater* deflater = nullptr;
  nghttp2_hd_deflate_new(&deflater, 4096);
  std::string block(nghttp2_hd_deflate_bound(deflater, headers.data(), headers.size()), '\0');
  block.resize(nghttp2_hd_deflate_hd(deflater, reinterpret_cast<uint8_t*>(block.data()),
                                     block.size(), headers.data(), headers.size()));
  nghttp2_hd_deflate_del(deflater);
  const auto get_size_byte = [&](int shift) { return static_cast<char>(block.size() >> shift); };
  return std::string{get_size_byte(16), get_size_byte(8), get_size_byte(0), 1, 5, 0, 0, 0, 1} +
         block;
}

std::vector<std::string> DecodeValues(const LargeValueFilter& filter, std::string_view block) {
  nghttp2_hd_inflater* inflater = nullptr;
  nghttp2_hd_inflate_new(&inflater);
  std::vector<std::string> values;
  for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv header{};
    const ssize_t size = nghttp2_hd_inflate_hd2(
        inflater, &header, &flags, reinterpret_cast<const uint8_t*>(block.data()), block.size(), 1);
    if (size < 0) break;
    block.remove_prefix(size);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) == 0) continue;
    values.emplace_back(
        filter.RestoreValue({reinterpret_cast<char*>(header.value), header.valuelen}));
  }
  nghttp2_hd_inflate_del(inflater);
  return values;
}

TEST(LargeValueFilterTest, ValuesOfAnySizeAndCodingAreRestored) {
  // nghttp2 chooses the Huffman code only if that is shorter.
  std::string compressible(150'000, 'e');
  for (int byte = 0; byte < 256; ++byte) compressible += static_cast<char>(byte);
  const std::vector<std::string> values{"first", compressible, std::string(70'000, '\xff'),
                                        "first"};
  LargeValueFilter filter;
  std::string output;
  for (const char byte : EncodeHeadersFrame(values))
    ASSERT_TRUE(filter.FilterBytes({&byte, 1}, output));
  EXPECT_EQ(DecodeValues(filter, std::string_view(output).substr(kTestFrameHeaderBytes)), values);
}

TEST(LargeValueFilterTest, DamagedBlockNeverGrows) {
  const std::string frame = EncodeHeadersFrame({"first", std::string(30'000, 'e'), "last"});
  std::mt19937_64 random(1);
  for (int index = 0; index < 300; ++index) {
    std::string damaged = frame;
    for (int count = 0; count < 4; ++count)
      damaged[kTestFrameHeaderBytes + random() % 32] = static_cast<char>(random());
    LargeValueFilter filter;
    std::string output;
    ASSERT_TRUE(filter.FilterBytes(damaged, output));
    EXPECT_LE(output.size(), damaged.size());
    DecodeValues(filter, std::string_view(output).substr(kTestFrameHeaderBytes));
  }
}

}  // namespace
}  // namespace coflow

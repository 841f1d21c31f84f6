#include "grpc_bridge/backend_call.h"

#include <gtest/gtest.h>
#include <nghttp2/nghttp2.h>

#include <random>

namespace coflow {
namespace {

BackendResult ParseResponse(const Metadata& headers, std::string_view data) {
  BackendResponse response;
  for (const auto& [name, value] : headers) response.AddHeader(name, value);
  EXPECT_TRUE(response.AppendData(data));
  return response.TakeResult();
}

TEST(BackendResponseTest, OnlyOneWholeMessageIsAReply) {
  const Metadata headers{{":status", "200"}, {"grpc-status", "0"}};
  const std::string message = EncodeMessagePrefix(4) + "hits";
  EXPECT_EQ(ParseResponse(headers, message).message.GetText(), "hits");
  EXPECT_TRUE(ParseResponse(headers, EncodeMessagePrefix(0)).status.ok());
  for (const std::string& data : {std::string(), message.substr(0, 3), message.substr(0, 8),
                                  message + message, '\1' + message.substr(1)}) {
    EXPECT_EQ(ParseResponse(headers, data).status.error_code(), grpc::INTERNAL) << data.size();
  }
}

TEST(BackendResponseTest, ResponseWithoutAValidStatusIsAnError) {
  const std::string message = EncodeMessagePrefix(4) + "hits";
  const std::vector<std::pair<Metadata, grpc::StatusCode>> cases{
      {{{":status", "200"}}, grpc::UNKNOWN},    {{{":status", "503"}}, grpc::UNAVAILABLE},
      {{{"grpc-status", ""}}, grpc::UNKNOWN},   {{{"grpc-status", "0x"}}, grpc::UNKNOWN},
      {{{"grpc-status", "17"}}, grpc::UNKNOWN}, {{{"grpc-status", "-1"}}, grpc::UNKNOWN}};
  for (const auto& [headers, expected_code] : cases)
    EXPECT_EQ(ParseResponse(headers, message).status.error_code(), expected_code);
}

TEST(BackendResponseTest, HttpStatusForLargeHeadersIsResourceExhausted) {
  EXPECT_EQ(ParseResponse({{":status", "431"}}, "").status.error_code(), grpc::RESOURCE_EXHAUSTED);
}

TEST(BackendResponseTest, StreamThatTheServerCancelsIsUnavailable) {
  const BackendResult result = ConvertStreamError(NGHTTP2_CANCEL);
  EXPECT_EQ(result.status.error_code(), grpc::UNAVAILABLE);
  EXPECT_FALSE(result.is_unprocessed);
}

TEST(BackendResponseTest, StatusIsDecodedAndKeepsMalformedEscapes) {
  const Metadata headers{{"grpc-status", "5"},
                         {"grpc-message", " %C3%a9 %zz %4 %25"},
                         {"grpc-status-details-bin", "AP8"}};
  const grpc::Status status = ParseResponse(headers, "").status;
  EXPECT_EQ(status.error_message(), " é %zz %4 %");
  EXPECT_EQ(status.error_details(), std::string("\0\xff", 2));
}

// The fuzzers are built without gRPC, so this test takes the place of one.
TEST(BackendResponseTest, RandomInputGivesAnErrorOrAMessage) {
  constexpr std::string_view kAlphabet("%01aF=/\0\1\x1f\x8b\x78\x9c\x08\xff", 15);
  std::mt19937_64 random(1);
  const auto draw_text = [&] {
    std::string text(random() % 12, '\0');
    for (char& character : text) character = kAlphabet[random() % kAlphabet.size()];
    return text;
  };
  for (int index = 0; index < 20'000; ++index) {
    const std::string body = draw_text();
    std::string data = random() % 2 == 0 ? draw_text() : EncodeMessagePrefix(body.size()) + body;
    if (!data.empty()) data[0] = static_cast<char>(random() % 2);
    const BackendResult result = ParseResponse({{"grpc-status", index % 2 == 0 ? "0" : draw_text()},
                                                {"grpc-message", draw_text()},
                                                {"grpc-status-details-bin", draw_text()}},
                                               data);
    if (!result.status.ok() || data[0] != 0) continue;
    EXPECT_EQ(EncodeMessagePrefix(data.size() - kGrpcPrefixBytes).append(result.message), data);
  }
}

}  // namespace
}  // namespace coflow

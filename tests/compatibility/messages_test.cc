// The bytes that versions 0.1.0 and 0.2.0 wrote for each wire frame, log record and client message.
// Each must decode and be encoded as before, so never edit a hexadecimal string.
#include <absl/strings/escaping.h>
#include <sys/socket.h>
#include <unistd.h>

#include "ipc/flow_stream.h"
#include "ipc/test_data.h"
#include "wire/frames.h"
#include "wire/records.h"
#include "wire/tagged.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Neighbouring fields differ, so that a change of their order changes the bytes.
constexpr CoflowSpec kSpec{.id = 4711,
                           .lead = 300,
                           .lead_boot_id = 0x0102030405060708,
                           .owner_uid = 1000,
                           .timeout = 50ms,
                           .rank = 123'456'789'000,
                           .weight = 7,
                           .flow_count = 5,
                           .max_fan_in = 4,
                           .finish_late = true};
constexpr CoflowKey kKey = 0x62b194bc2533e7bc;
constexpr uint64_t kChecksum = 0x1112131415161718;
constexpr uint64_t kNonce = 0x2122232425262728;
constexpr Time kTime(987'654'321ns);
constexpr Outcome kOutcome{.decision = Status::kDemoted,
                           .ending = Status::kMissed,
                           .miss_reason = MissReason::kDeadline,
                           .finished_late = true,
                           .is_unknown = true};
constexpr Outcome kOtherOutcome{
    .decision = Status::kAdmitted, .ending = Status::kComplete, .is_lead_lost = true};
constexpr ManifestDigest kManifest{.flow_count = 3, .sum = 0x3132333435363738};
constexpr ClockTime kClockTime{.clock_id = kNonce, .time = kTime};
constexpr std::array kPayload{std::byte{'a'}, std::byte{'b'}, std::byte{'c'}};

DemotionCause MakeCause() { return {.host = 2, .side = PortSide::kIngress, .competitors = {8, 9}}; }

std::string FormatHex(Bytes bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::vector<std::byte> ParseHex(const std::string& hex) {
  const std::string text = absl::HexStringToBytes(hex);
  const Bytes bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

template <typename Variant, typename Message>
std::string EncodeAsHex(const Message& message) {
  std::vector<std::byte> bytes;
  EncodeTagged<Variant>(bytes, message);
  return FormatHex(bytes);
}

template <typename Variant, typename Message>
void ExpectTagged(const Message& message, const std::string& hex) {
  EXPECT_EQ(EncodeAsHex<Variant>(message), hex);
  const std::vector<std::byte> bytes = ParseHex(hex);
  Decoder decoder(bytes);
  std::string decoded_hex;
  DecodeTagged<Variant>(decoder,
                        [&](const auto& decoded) { decoded_hex = EncodeAsHex<Variant>(decoded); });
  EXPECT_EQ(decoded_hex, hex);
}

TEST(ReleasedMessagesTest, SpecAndKey) {
  const std::string text = "cf1.5ySsAggHBgUEAwIB6AeAwtcviLTk9MsDBwUEAcDE2qIK";
  EXPECT_EQ(EncodeSpec(kSpec), text);
  EXPECT_EQ(DecodeSpec(text).value_or(CoflowSpec{}), kSpec);
  EXPECT_EQ(ComputeKey(kSpec), kKey);
  EXPECT_EQ(ComputeFingerprint(3, kChecksum), 0x982ecf34781622d3);
}

TEST(ReleasedMessagesTest, FactsAndTheirRecords) {
  const Attempt attempt{3, 2000, kChecksum};
  ExpectTagged<Record>(SpecRecord{kSpec},
                       "0ae724ac020807060504030201e80780c2d72f88b4e4f4cb0307050401");
  ExpectTagged<Record>(
      CopyRecord{kSpec, 6, attempt},
      "0be724ac020807060504030201e80780c2d72f88b4e4f4cb03070504010603d00f1817161514131211");
  ExpectTagged<Record>(FactRecord{6, {kNonce, FactKind::kReceiver, 2}, {3, 4}},
                       "0c06282726252423222101020304");
  ExpectTagged<Record>(legacy::ReplicaRecord{6, 2, 3, {7, 8}, {3, 4}}, "0d0602030207080304");
  // Since 0.5.0.
  ExpectTagged<Record>(
      ReplicaRecord{6, 2, {3, kNonce}, {{3, 1}, {{7}, {8}}, Voters{{9}}, {2, 5}}, {3, 4}},
      "0e06020328272625242322210301010701080101090002050304");
  EXPECT_EQ(FormatHex(Encode(LeadFact{kSpec, kOutcome, kNonce, true, {kClockTime}, {{1, 2}}})),
            "e724ac020807060504030201e80780c2d72f88b4e4f4cb03070504019a0528272625242322210101282726"
            "2524232221e2a2f3ad07010102");
  EXPECT_EQ(
      FormatHex(Encode(ReceiverFact{kSpec, kOutcome, {3, kNonce}, true, false, {kClockTime}})),
      "e724ac020807060504030201e80780c2d72f88b4e4f4cb03070504019a0503282726252423222101000128272625"
      "24232221e2a2f3ad07");
  EXPECT_EQ(FormatHex(Encode(ManifestEntry{attempt, 6, true})), "03d00f18171615141312110601");
}

// Appends `fields` to the encoding of `value`, and decodes that.
template <typename Value, typename... Fields>
Value DecodeWithFields(const Value& value, Fields... fields) {
  std::vector<std::byte> bytes = Encode(value);
  Encoder{bytes}(fields...);
  Decoder decoder(bytes);
  Value decoded;
  decoder(decoded);
  EXPECT_TRUE(decoder.IsValid());
  return decoded;
}

TEST(ReleasedMessagesTest, FactsOf060WithFieldsThatAreNoLongerUsed) {
  const LeadFact lead = DecodeWithFields(LeadFact{kSpec}, true, 5U, std::vector<HostId>{1, 2},
                                         std::vector<uint32_t>{7});
  EXPECT_EQ(lead.recorded_move_mask, 5U);
  EXPECT_EQ(lead.target_flow_counts, std::vector<uint32_t>{7});
  const ReceiverFact receiver =
      DecodeWithFields(ReceiverFact{kSpec}, false, 3U, uint8_t{3}, UINT64_MAX, true);
  EXPECT_EQ(receiver.quarantine, Quarantine::kAbsent);
  EXPECT_TRUE(receiver.has_expired_unsealed);
  const ConversionFact conversion = DecodeWithFields(ConversionFact{9, {4}}, kNonce, 2U);
  EXPECT_EQ(conversion.last_sequence, 9U);
  EXPECT_EQ(conversion.keys, std::vector<CoflowKey>{4});
}

TEST(ReleasedMessagesTest, LogRecords) {
  const auto expect = [](const auto& record, const char* hex) {
    ExpectTagged<Record>(record, hex);
  };
  expect(
      legacy::InboundRecord{
          .spec = kSpec, .outcome = kOutcome, .manifest = kManifest, .was_reported = true},
      "00e724ac020807060504030201e80780c2d72f88b4e4f4cb03070504019a050103383736353433323101");
  expect(FlowRecord{.attempt = {3, 2000, kChecksum},
                    .sender = 6,
                    .durable_size = 1000,
                    .sender_boot_id = kNonce},
         "010306d00f1817161514131211e8072827262524232221");
  expect(legacy::ReleaseRecord{.flow_ids = {3, 4}}, "02020304");
  expect(legacy::TombstoneRecord{.outcome = kOutcome, .was_whole = true, .expiry = kClockTime},
         "039a05012827262524232221e2a2f3ad07");
  expect(legacy::CopyRecord{.spec = kSpec,
                            .flow_id = 3,
                            .receiver = 6,
                            .checksum = kChecksum,
                            .was_stored = true,
                            .outcome = kOutcome,
                            .manifest = kManifest},
         "04e724ac020807060504030201e80780c2d72f88b4e4f4cb030705040103061817161514131211019a0501033"
         "837363534333231");
  expect(legacy::LeadRecord{.spec = kSpec,
                            .epoch = 2,
                            .decided = kOutcome,
                            .announced = kOtherOutcome,
                            .deadline = kClockTime,
                            .witnesses = {{6, kClockTime}, {7}}},
         "05e724ac020807060504030201e80780c2d72f88b4e4f4cb0307050401029a0585022827262524232221e2a2f"
         "3ad070206012827262524232221e2a2f3ad070700");
  expect(FlowListRecord{}, "06");
  expect(
      legacy::WitnessRecord{.epoch = 2, .outcome = kOutcome, .retention = 1h, .expiry = kClockTime},
      "07029a058080c58bc6d1012827262524232221e2a2f3ad07");
  expect(legacy::RemovalRecord{.flow_id = 3}, "0803");
  // Since 0.2.0.
  const FlowRecord first_flow{{3, 2000, kChecksum}, 6, 1000, kNonce};
  const FlowRecord second_flow{{4, 100, kNonce}, 7, 50, kChecksum};
  expect(
      FlowBatchRecord{{first_flow, second_flow}},
      "09020306d00f1817161514131211e80728272625242322210407642827262524232221321817161514131211");
}

constexpr uint64_t kRequestId = 200;

using Write = std::function<void(ipc::FrameWriter&)>;

std::string CaptureAsHex(const Write& write) {
  std::array<int, 2> sockets{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const ipc::Descriptor output(sockets[0]);
  const ipc::Descriptor input(sockets[1]);
  ipc::FrameWriter writer;
  write(writer);
  EXPECT_TRUE(IsOk(writer.Flush(output.Get())));
  std::array<std::byte, 4096> bytes{};
  const ssize_t size = read(input.Get(), bytes.data(), bytes.size());
  return FormatHex(Bytes(bytes).first(std::max<ssize_t>(size, 0)));
}

// `rewrite` decodes one frame and writes it again.
void ExpectStream(const Write& write, const std::string& hex,
                  const std::function<Result<>(ipc::Frame&, ipc::FrameWriter&)>& rewrite) {
  EXPECT_EQ(CaptureAsHex(write), hex);
  const Write decode_and_write = [&](ipc::FrameWriter& writer) {
    EXPECT_TRUE(IsOk(ipc::FrameReader().Parse(
        ParseHex(hex), [&](ipc::Frame& frame) { return rewrite(frame, writer); })));
  };
  EXPECT_EQ(CaptureAsHex(decode_and_write), hex);
}

void ExpectRequest(const ClientRequest& request, const std::string& hex) {
  ExpectStream([&](auto& writer) { ipc::WriteRequest(writer, kRequestId, request); }, hex,
               [](ipc::Frame& frame, ipc::FrameWriter& writer) {
                 return ipc::DecodeRequest(frame, nullptr).map([&](const auto& message) {
                   ipc::WriteRequest(writer, message.request_id, message.request.value());
                 });
               });
}

void ExpectReply(const NodeReply& reply, const std::string& hex) {
  ExpectStream([&](auto& writer) { ipc::WriteReply(writer, kRequestId, reply); }, hex,
               [](ipc::Frame& frame, ipc::FrameWriter& writer) {
                 return ipc::DecodeReply(frame).map([&](const auto& message) {
                   ipc::WriteReply(writer, message.request_id, message.reply);
                 });
               });
}

// The byte after the frame type is kProtocolVersion, which is 3 since 0.5.0.
TEST(ReleasedMessagesTest, ClientHandshake) {
  ExpectStream(ipc::WriteClientHello, "010000000103",
               [](ipc::Frame& frame, ipc::FrameWriter& writer) {
                 return ipc::DecodeClientHello(frame).map([&] { ipc::WriteClientHello(writer); });
               });
  ExpectStream(
      [](auto& writer) {
        ipc::WriteDaemonHello(writer, {300, kNonce, 1000});
      },
      "160000000103ac02a8ce98a9c2e4889121e8070000000000000000",
      [](ipc::Frame& frame, ipc::FrameWriter& writer) {
        return ipc::DecodeDaemonHello(frame).map(
            [&](const LeadIdentity& identity) { ipc::WriteDaemonHello(writer, identity); });
      });
}

// To a client of 0.6.0, the two bytes are the same number.
TEST(ReleasedMessagesTest, DaemonWithShardIdsPadsItsProtocolVersion) {
  ExpectStream(
      [](auto& writer) {
        ipc::WriteDaemonHello(writer, {300, kNonce, 1000, {}, /*supports_shard_ids=*/true});
      },
      "17000000018300ac02a8ce98a9c2e4889121e8070000000000000000",
      [](ipc::Frame& frame, ipc::FrameWriter& writer) {
        return ipc::DecodeDaemonHello(frame).map(
            [&](const LeadIdentity& identity) { ipc::WriteDaemonHello(writer, identity); });
      });
}

TEST(ReleasedMessagesTest, ClientRequests) {
  ExpectRequest(OpenRequest{.spec = kSpec, .flows = {{3, 6, 7}, {4}}, .watch = true},
                "2b00000002c80100e724ac020807060504030201e80780c2d72f88b4e4f4cb03070504010102030607"
                "04ffff03ffff03");
  ExpectRequest(SendRequest{.spec = kSpec,
                            .flow_id = 3,
                            .receiver = 6,
                            .checksum = kChecksum,
                            .payload = MemoryPayload::Copy(kPayload)},
                "2d00000002c80101e724ac020807060504030201e80780c2d72f88b4e4f4cb03070504010306181716"
                "151413121103616263");
  ExpectRequest(WatchRequest{kSpec},
                "2000000002c80102e724ac020807060504030201e80780c2d72f88b4e4f4cb030705040100");
  ExpectRequest(ReadRequest{.spec = kSpec, .flow_ids = {3, 4}},
                "2300000002c80103e724ac020807060504030201e80780c2d72f88b4e4f4cb030705040102030400");
  ExpectRequest(ReleaseRequest{.spec = kSpec, .flow_ids = {3, 4}, .force_sync = true},
                "2300000002c80104e724ac020807060504030201e80780c2d72f88b4e4f4cb030705040101020304");
  ExpectRequest(CancelRequest{kSpec},
                "1f00000002c80105e724ac020807060504030201e80780c2d72f88b4e4f4cb0307050401");
  ExpectRequest(StatusRequest{kSpec},
                "1f00000002c80106e724ac020807060504030201e80780c2d72f88b4e4f4cb0307050401");
  ExpectRequest(ListRequest{{.id = 4711}}, "0a00000002c8010701e72400000000");
}

TEST(ReleasedMessagesTest, PendingReleaseIsTheStatusRequestOfAShedCoflow) {
  ExpectRequest(
      PendingReleaseRequest{kSpec, 5},
      "260000000285808080808080801006e724ac020807060504030201e80780c2d72f88b4e4f4cb0307050411");
}

TEST(ReleasedMessagesTest, ClientReplies) {
  const StatusUpdate update{.status = Status::kMissed,
                            .at_risk = true,
                            .miss_reason = MissReason::kCancelled,
                            .deadline = kTime,
                            .late_flows = {{3, 6, 7}}};
  const CoflowReport report{.spec = kSpec,
                            .update = update,
                            .is_lead = true,
                            .inbound_flow_count = 1,
                            .verified_flow_count = 2,
                            .announced_bytes = 3,
                            .received_bytes = 4,
                            .outbound_flow_count = 5,
                            .outbound_bytes = 6,
                            .sent_bytes = 7,
                            .opened_after = 8ns,
                            .admitted_after = 9ns,
                            .demoted_after = 10ns,
                            .finished_after = 11ns,
                            .demotion_cause = MakeCause()};
  ExpectReply(Error{ErrorCode::kUnavailable, "abc"}, "0800000003c801000903616263");
  ExpectReply(Done{}, "0300000003c80101");
  ExpectReply(update, "1300000003c8010201040201e2a2f3ad0701030607ffff03");
  ExpectReply(FlowData{.status = Status::kMissed, .missing_flows = {3, 4}},
              "0800000003c801030104020304");
  ExpectReply(ReportList{{report}},
              "4a00000003c80104010001040201e2a2f3ad0701030607ffff0301e724ac020807060504030201e80780"
              "c2d72f88b4e4f4cb0307050401010203040506070110011201140116010201020809000000");
}

// K2063. A library of 0.7.0 rejects any byte after `tree_version`, but decodes a padded flag.
TEST(ReleasedMessagesTest, VersionReportOfANestedServiceHasOnlyTheFieldsOf070) {
  GatherProgress progress{.versions = GatherVersions{"v1", TreeVersion("v1")}};
  ExpectReply(progress, "0d00000003c8010500000276310276310000");
  progress.versions->is_service_nested = true;
  ExpectReply(progress, "0e00000003c801050080000276310276310000");
  progress.update = GatherUpdate{.status = Status::kComplete};
  ExpectReply(progress, "1100000003c801050081000300000276310276310000");
  progress.versions->is_service_nested = false;
  ExpectReply(progress, "1000000003c8010500010300000276310276310000");
}

TEST(ReleasedMessagesTest, AdminRequest) {
  constexpr auto kType = ipc::FrameType::kAdminRequest;
  const ipc::AdminMessage probe{kRequestId, AdminCommand::kProbe, "{}"};
  ExpectStream([&](auto& writer) { ipc::WriteAdminMessage(writer, kType, probe); },
               "0600000004c80107027b7d",
               [](ipc::Frame& frame, ipc::FrameWriter& writer) {
                 return ipc::DecodeAdminMessage(frame, kType).map([&](const auto& message) {
                   ipc::WriteAdminMessage(writer, kType, message);
                 });
               });
}

TEST(ReleasedMessagesTest, FlowsOfARead) {
  const auto write_flows = [](ipc::FrameWriter& writer, std::vector<StoredFlow> flows) {
    ipc::FlowStreamWriter stream(kRequestId, {.flows = std::move(flows)});
    while (!stream.WriteNext(writer)) continue;
  };
  const StoredFlow flow{3, ComputeChecksum(kPayload), MemoryPayload::Copy(kPayload)};
  ipc::FlowAssembler assembler;
  ExpectStream([&](auto& writer) { write_flows(writer, {flow}); },
               "1000000006c8010350392f89945faf7803036162630500000003c801030000",
               [&](ipc::Frame& frame, ipc::FrameWriter& writer) {
                 if (frame.type != ipc::FrameType::kReply) return assembler.HandleFrame(frame);
                 return assembler.TakeFlows().map(std::bind_front(write_flows, std::ref(writer)));
               });
}

}  // namespace
}  // namespace coflow

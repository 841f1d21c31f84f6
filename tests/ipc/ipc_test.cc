#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>

#include "ipc/decode_all.h"
#include "ipc/parallel_checksum.h"
#include "ipc/payloads.h"
#include "ipc/test_data.h"

namespace coflow::ipc {
namespace {

using namespace std::chrono_literals;

const CoflowSpec kSpec = *BuildSpec({.id = 9, .timeout = 50ms, .flows = {{1}, {2}}}, {3, 4, 5}, {});

std::vector<std::byte> ReadAll(const Payload& payload) {
  std::vector<std::byte> bytes(payload.GetSize());
  EXPECT_TRUE(IsOk(payload.Read(0, bytes)));
  return bytes;
}

// A connected pair with a small buffer, so that writes are partial.
class IpcTest : public testing::Test {
 protected:
  IpcTest() {
    std::array<int, 2> sockets{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
    output_ = Descriptor(sockets[0]);
    input_ = Descriptor(sockets[1]);
    const int size = 8192;
    setsockopt(output_.Get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
  }

  bool HasInput() {
    char byte = 0;
    return recv(input_.Get(), &byte, 1, MSG_PEEK) > 0;
  }
  void Transfer(FrameReader::Handler handler) {
    std::vector<std::byte> scratch(3001);
    while (writer_.GetQueuedBytes() > 0 || HasInput()) {
      ASSERT_TRUE(IsOk(writer_.Flush(output_.Get())));
      ASSERT_TRUE(IsOk(reader_.Receive(input_.Get(), scratch, handler)));
    }
  }
  std::vector<std::byte> TakeWrittenBytes() {
    std::vector<std::byte> bytes;
    std::array<std::byte, 4096> block{};
    while (writer_.GetQueuedBytes() > 0 || HasInput()) {
      EXPECT_TRUE(IsOk(writer_.Flush(output_.Get())));
      const ssize_t size = read(input_.Get(), block.data(), block.size());
      bytes.insert(bytes.end(), block.begin(), block.begin() + std::max<ssize_t>(size, 0));
    }
    return bytes;
  }
  PayloadRef MakeFilePayload(Bytes contents, uint64_t size) {
    const auto path = directory_.GetPath() / std::to_string(file_count_++);
    WriteFile(path, contents);
    return ipc::MakeFilePayload(MakeSourceFile({Descriptor(open(path.c_str(), O_RDWR))}), 0, size);
  }
  void WriteEveryMessage() {
    const StatusUpdate update{Status::kMissed,       true,     true,
                              MissReason::kDeadline, Time(5s), {{1, 2, 3}}};
    const PayloadRef payload = MemoryPayload::Copy(MakeBytes(20, 1));
    const std::vector<ClientRequest> requests{
        OpenRequest{kSpec, {{1, 2, 3}, {4}}, true},
        SendRequest{kSpec, 1, 2, 3, payload},
        WatchRequest{kSpec},
        ReadRequest{kSpec, {1, 2}},
        ReleaseRequest{kSpec, {7}, true},
        CancelRequest{kSpec},
        StatusRequest{kSpec},
        ListRequest{{8, 9, std::chrono::seconds(10), true}, 11},
        GatherRequest{"search", 1000, 9, Time(5s), 1s, 2, 1, {{1, 2}, {3}}, {payload}, 3ms, 1},
        ServeRequest{"search", {{1000, 1001}, true, 2, 8}},
        AnswerRequest{7, Time(4s), 8, payload, Time(5s)},
        DeferRequest{7},
        RetireRequest{},
        StopRequest{}};
    const std::vector<NodeReply> replies{
        Error{ErrorCode::kConflict, "text"},
        Done{},
        update,
        FlowData{Status::kMissed, {}, {4, 5}},
        GatherProgress{{{0, 1, 8, payload}, {1, 3, 0, tl::unexpected(Error{})}}, GatherUpdate{}},
        GatherProgress{{{0, 1, 8, payload, {1, 2, 3, 4, 5, 6, 7, 1, 1}}}},
        ServiceCall{7, 9, 1, 1000, 2, Time(5s), payload},
        CallCancelled{7},
        AdmissionLimits{1000, Time(5s), {{1, -300}, {4, 20}}},
        ReportList{{{kSpec, update, true, false, 1, 2, 3, 4, 5, 6, 7, 1s, 2s, 3s, 4s,
                     DemotionCause{1, PortSide::kEgress, {2}}}}}};
    for (const ClientRequest& request : requests) WriteRequest(writer_, 1, request);
    for (const NodeReply& reply : replies) WriteReply(writer_, 2, reply);
  }
  Result<std::vector<StoredFlow>> StreamFlows(std::vector<StoredFlow> flows) {
    FlowStreamWriter stream(1, {Status::kComplete, std::move(flows)});
    FlowAssembler assembler;
    std::optional<Error> error;
    for (bool is_finished = false; !is_finished;) {
      is_finished = stream.WriteNext(writer_);
      Transfer([&](Frame& frame) -> Result<> {
        if (frame.descriptor) {
          ++descriptor_count_;
          EXPECT_EQ(fcntl(frame.descriptor->Get(), F_GETFL) & O_ACCMODE, O_RDONLY);
        }
        if (frame.type != FrameType::kReply) return assembler.HandleFrame(frame);
        return DecodeReply(frame).map([&](const ReplyMessage& message) {
          if (const auto* failure = std::get_if<Error>(&message.reply)) error = *failure;
        });
      });
    }
    if (error) return tl::unexpected(*error);
    return assembler.TakeFlows();
  }

  TemporaryDirectory directory_;
  Descriptor output_;
  Descriptor input_;
  FrameWriter writer_;
  FrameReader reader_;
  const std::shared_ptr<const void> token_ = std::make_shared<char>();
  int file_count_ = 0;
  int descriptor_count_ = 0;
};

TEST(ParallelChecksumTest, EqualsTheSerialChecksumAndStops) {
  const auto bytes = MakeBytes((70 << 20) + 123, 1);  // Enough for two threads.
  for (const size_t size : {size_t{0}, size_t{1}, size_t{512} << 10, bytes.size()}) {
    const Bytes prefix = Bytes(bytes).first(size);
    EXPECT_EQ(ComputeMappingChecksum(prefix, {}, {}), ComputeChecksum(prefix)) << size;
  }
  std::stop_source stop;
  stop.request_stop();
  EXPECT_TRUE(
      HasError(ComputeMappingChecksum(bytes, {}, stop.get_token()), ErrorCode::kUnavailable));
}

TEST(PayloadTest, AnotherThreadReleasesALargeMapping) {
  for (const uint64_t size : {uint64_t{1} << 20, uint64_t{1} << 30}) {
    const auto releaser = std::make_shared<std::promise<std::thread::id>>();
    auto releaser_id = releaser->get_future();
    std::shared_ptr<void> owner(nullptr, [releaser](void* /*pointer*/) {
      releaser->set_value(std::this_thread::get_id());
    });
    const Descriptor file(memfd_create("mapped", 0));
    MapFile(file.Get(), size, std::move(owner)).value().reset();
    EXPECT_EQ(releaser_id.get() == std::this_thread::get_id(), size == 1 << 20);
  }
}

TEST_F(IpcTest, EveryMessageEncodesToTheSameBytesAfterDecoding) {
  WriteEveryMessage();
  const auto bytes = TakeWrittenBytes();
  ASSERT_TRUE(IsOk(reader_.Parse(bytes, [&](Frame& frame) {
    if (frame.type == FrameType::kReply) {
      return DecodeReply(frame).map([&](const ReplyMessage& message) {
        WriteReply(writer_, message.request_id, message.reply);
      });
    }
    return DecodeRequest(frame, token_).map([&](const RequestMessage& message) {
      WriteRequest(writer_, message.request_id, message.request.value());
    });
  })));
  EXPECT_EQ(TakeWrittenBytes(), bytes);
  for (size_t read_size = 1; read_size < 100; ++read_size)
    EXPECT_EQ(DecodeAll(bytes, read_size), 24);
}

TEST_F(IpcTest, TruncatedAndExtendedBodiesAreRefused) {
  WriteEveryMessage();
  ASSERT_TRUE(IsOk(reader_.Parse(TakeWrittenBytes(), [&](Frame& frame) -> Result<> {
    for (size_t size = 0; size <= frame.body.size() + 1; ++size) {
      std::vector<std::byte> body(frame.body.begin(), frame.body.end());
      body.resize(size);
      Frame changed{frame.type, body};
      EXPECT_EQ(DecodeRequest(changed, token_) || DecodeReply(changed), size == frame.body.size());
    }
    return {};
  })));
}

TEST_F(IpcTest, MutatedStreamsDecodeAlikeAtEveryReadSize) {
  WriteEveryMessage();
  FlowStreamWriter(1, {{}, {{1, 2, MemoryPayload::Copy(MakeBytes(30, 1))}}}).WriteNext(writer_);
  const auto original = TakeWrittenBytes();
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    auto bytes = original;
    for (uint64_t count = 1 + random() % 4; count > 0; --count) {
      bytes[random() % bytes.size()] = static_cast<std::byte>(random());
    }
    ASSERT_EQ(DecodeAll(bytes, 1 + random() % 50), DecodeAll(bytes, bytes.size())) << iteration;
  }
}

TEST_F(IpcTest, RefusesAnOversizedFrameAndAnotherVersion) {
  const std::vector<std::byte> header(kFrameHeaderBytes, std::byte{0x7F});
  EXPECT_TRUE(HasError(reader_.Parse(header, [](Frame&) { return Result<>(); }),
                       ErrorCode::kInvalidArgument, "frame size"));
  const auto body = Encode(kProtocolVersion + 1);
  EXPECT_TRUE(HasError(DecodeDaemonHello({FrameType::kHello, body}), ErrorCode::kInvalidArgument,
                       "version"));
}

// K1774.
TEST_F(IpcTest, ANestedGatherByHostAsksForItsVersionsUnlessItsLibraryIsOld) {
  for (const bool is_current : {true, false}) {
    GatherRequest request{.service = "search",
                          .timeout = 1s,
                          .shards = {{1}},
                          .requests = {MemoryPayload::Copy(MakeBytes(20, 1))},
                          .reports_versions = is_current,
                          .reports_timings = is_current};
    InheritPriority({.call_id = 7}, request);
    WriteRequest(writer_, 1, request);
    std::optional<bool> reports_versions;
    Transfer([&](Frame& frame) {
      return DecodeRequest(frame, token_).map([&](const RequestMessage& message) {
        reports_versions = std::get<GatherRequest>(message.request.value()).reports_versions;
      });
    });
    EXPECT_EQ(reports_versions, is_current);
  }
}

TEST_F(IpcTest, InlineBytesAndDescriptorsStayWithTheirFrames) {
  std::mt19937_64 random(2);
  std::vector<std::vector<std::byte>> contents;
  for (uint64_t index = 0; index < 600; ++index) {
    const auto& bytes = contents.emplace_back(MakeBytes(random() % (1 << random() % 17), index));
    const PayloadRef payload =
        random() % 3 == 0 ? MakeFilePayload(bytes, bytes.size()) : MemoryPayload::Copy(bytes);
    WriteRequest(writer_, index, SendRequest{kSpec, index, 0, 0, payload});
  }
  uint64_t frame_count = 0;
  Transfer([&](Frame& frame) {
    return DecodeRequest(frame, token_).map([&](const RequestMessage& message) {
      EXPECT_EQ(message.request_id, frame_count);
      EXPECT_TRUE(ReadAll(*std::get<SendRequest>(message.request.value()).payload) ==
                  contents[frame_count++]);
    });
  });
  EXPECT_EQ(frame_count, contents.size());
  EXPECT_EQ(token_.use_count(), 1);
}

TEST_F(IpcTest, AShrinkingSourceIsAnErrorWithBothLengths) {
  Descriptor file(memfd_create("unsealed", 0));
  ASSERT_EQ(write(file.Get(), MakeBytes(10'000, 1).data(), 10'000), 10'000);
  const auto payload = AdoptDescriptor(Descriptor(dup(file.Get())), 0, 10'000, 0, token_);
  ASSERT_TRUE(IsOk(payload));
  EXPECT_FALSE((*payload)->IsOnDisk());
  ASSERT_EQ(ftruncate(file.Get(), 10), 0);
  std::vector<std::byte> bytes(100);
  constexpr std::string_view kExpected = "expected 10000 bytes, found 10";
  EXPECT_TRUE(HasError((*payload)->Read(5000, bytes), ErrorCode::kDataLoss, kExpected));
  EXPECT_TRUE(HasError(AdoptDescriptor(std::move(file), 0, 10'000, 0, token_), ErrorCode::kDataLoss,
                       kExpected));
}

TEST_F(IpcTest, SealedMemoryIsMappedAndCannotShrink) {
  const auto bytes = MakeBytes(10'000, 1);
  const auto memory = CreateSharedMemory(bytes.size(), [&](int file) {
    EXPECT_EQ(write(file, bytes.data(), bytes.size()), std::ssize(bytes));
    return Result<>();
  });
  const int file = memory.value()->GetFileRegion().value_or(FileRegion{}).descriptor;
  const auto payload = AdoptDescriptor(Descriptor(dup(file)), 0, bytes.size(), 0, token_);
  EXPECT_NE(ftruncate(file, 0), 0);
  EXPECT_TRUE(std::ranges::equal(payload.value()->GetResidentBytes(), bytes));
}

TEST_F(IpcTest, OnlyReadableRegularFilesAreAdopted) {
  const auto path = directory_.GetPath() / "file";
  for (const int descriptor :
       {dup(input_.Get()), open(directory_.GetPath().c_str(), O_RDONLY),
        open(path.c_str(), O_WRONLY | O_CREAT, 0600), open(path.c_str(), O_PATH)}) {
    EXPECT_TRUE(HasError(AdoptDescriptor(Descriptor(descriptor), 0, 0, 0, token_),
                         ErrorCode::kInvalidArgument));
  }
}

TEST_F(IpcTest, StreamsFlowsOfEveryKindAndPassesOnlyUnsharedFiles) {
  const auto large = MakeBytes(2 * kMaxInlineBytes + 5, 1);
  const Bytes prefix = Bytes(large).first(large.size() - 1);
  std::vector<PayloadRef> payloads{
      MemoryPayload::Copy({}), MemoryPayload::Copy(large), MakeFilePayload(large, large.size()),
      MakeFilePayload(large, prefix.size()), MakeFilePayload(large, 10)};
  for (int index = 0; index < 3000; ++index)
    payloads.push_back(MemoryPayload::Copy(MakeBytes(index, 2)));
  std::vector<StoredFlow> flows;
  for (FlowId id = payloads.size(); id-- > 0;) {
    flows.push_back({id, ComputeChecksum(ReadAll(*payloads[id])), payloads[id]});
  }
  const auto received = StreamFlows(flows);
  ASSERT_TRUE(IsOk(received));
  ASSERT_EQ(received->size(), payloads.size());
  for (FlowId id = 0; id < payloads.size(); ++id) {
    EXPECT_TRUE(
        std::ranges::equal((*received)[id].payload->GetResidentBytes(), ReadAll(*payloads[id])));
  }
  EXPECT_EQ(descriptor_count_, 1);
}

TEST_F(IpcTest, AWrongChecksumOrAnUnreadablePayloadNamesTheFlow) {
  const auto large = MakeBytes(2 * kMaxInlineBytes, 1);
  for (const PayloadRef& payload :
       {PayloadRef(MemoryPayload::Copy(MakeBytes(10, 1))), MakeFilePayload(large, large.size()),
        MakeFilePayload(large, large.size() + 1)}) {
    EXPECT_TRUE(HasError(StreamFlows({{42, 1, payload}}), ErrorCode::kDataLoss, "flow 42"));
  }
}

}  // namespace
}  // namespace coflow::ipc

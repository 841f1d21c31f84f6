#include <deque>

#include "core/timer.h"
#include "core/transcript.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// The node's witnesses are hosts 1 to 3. The fixture answers their handshakes and sessions, and
// each test decides when they acknowledge a write.
class StoredTranscriptTest : public testing::Test {
 protected:
  static constexpr HostId kHostCount = 7;
  static constexpr HostId kLead = 4;
  static constexpr HostId kSender = 5;
  static constexpr HostId kOtherSender = 6;
  static constexpr uint64_t kSession = 77;

  template <typename Message>
  void Feed(HostId peer, const Message& frame) {
    node_.Feed(peer, frame);
    CollectOutput();
    RunFor(10ms);
  }
  void RunFor(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      node_.RunFor(1ms);
      for (CollectOutput(); !responses_.empty(); responses_.pop_front(), CollectOutput()) {
        const auto& response = responses_.front();
        std::visit([&](const auto& frame) { node_.Feed(response.first, frame); }, response.second);
      }
    }
  }
  void CollectOutput() {
    for (HostId peer = 1; peer < kHostCount; ++peer) {
      for (const auto& ping : node_.ListFrames<PingFrame>(peer)) {
        responses_.emplace_back(peer, PongFrame{.nonce = ping.nonce});
      }
      for (const auto& open : node_.ListFrames<WitnessOpenFrame>(peer)) {
        if (open.ballot.epoch != 0) witnesses_ = open.witnesses.current.witnesses;
        responses_.emplace_back(peer,
                                WitnessStateFrame{.owner = 0,
                                                  .request_id = open.request_id,
                                                  .has_store = peer != storeless_peer_,
                                                  .ballot = open.ballot,
                                                  .witnesses = open.witnesses,
                                                  .session = open.needs_session ? kSession : 0});
      }
      for (const auto& scan : node_.ListFrames<WitnessScanFrame>(peer)) {
        responses_.emplace_back(peer, WitnessPageFrame{0, kSession, scan.begin, scan.end});
      }
      for (const auto& write : node_.ListFrames<WitnessWriteFrame>(peer)) {
        written_counts_[peer] = write.first_index + write.changes.size();
      }
      for (const auto& report : node_.ListFrames<ReportFrame>(peer)) {
        reported_flow_count_ = report.state.synced_flow_count;
      }
      for (const auto& receipt : node_.ListFrames<ReceiptFrame>(peer))
        results_[peer] = receipt.result;
      for (const auto& ack : node_.ListFrames<StatusAckFrame>(peer)) status_acks_.push_back(ack);
      for (const auto& ack : node_.ListFrames<WitnessAckFrame>(peer)) witness_ack_ = ack;
      for (const auto& state : node_.ListFrames<WitnessStateFrame>(peer)) witness_state_ = state;
    }
  }
  void AcknowledgeWrites(HostId witness) {
    Feed(witness, WitnessAckFrame{0, kSession, WriteResult::kDurable, written_counts_[witness]});
  }
  // Makes the node the receiver of flow 0 of a new coflow.
  void ListFlow() {
    RunFor(50ms);
    spec_ = *node_.GetPeer(kLead).CreateSpec({.id = 1, .timeout = 900ms, .flows = {{0, 0}}});
    Feed(kLead, FlowListFrame{.spec = spec_,
                              .incarnation = static_cast<uint32_t>(node_.GetHost().GetBootId()),
                              .time_left = 900ms,
                              .flow_count = 1,
                              .flows = {{0}}});
  }
  void OfferAttempt(HostId sender, std::byte value) {
    const std::vector<std::byte> bytes(100, value);
    Feed(sender, OfferFrame{ComputeKey(spec_),
                            {0, bytes.size(), ComputeChecksum(bytes)},
                            bytes.size(),
                            spec_,
                            /*is_copied=*/true,
                            bytes});
  }
  // Makes the node a witness of kLead, and returns the session.
  uint64_t OpenSession(uint64_t epoch) {
    Feed(kLead, WitnessOpenFrame{kLead, epoch, Ballot{epoch}, WitnessSet{{epoch, 0}, {{0}}}, true});
    return witness_state_.session;
  }
  size_t CountWitnessedFacts() { return node_.GetHost().GetMetrics().witness_facts; }

  Transcript node_{{.host_count = kHostCount}};
  std::deque<std::pair<HostId, Frame>> responses_;
  HostId storeless_peer_ = kUnknownHost;
  CoflowSpec spec_;
  // What the node has sent.
  std::vector<HostId> witnesses_;
  std::map<HostId, uint64_t> written_counts_;
  std::map<HostId, AttemptResult> results_;
  uint32_t reported_flow_count_ = 0;
  std::vector<StatusAckFrame> status_acks_;
  WitnessAckFrame witness_ack_;
  WitnessStateFrame witness_state_;
};

TEST_F(StoredTranscriptTest, ReceiverReportsOnlyAfterTwoWitnessesHaveTheManifest) {
  ListFlow();
  OfferAttempt(kSender, std::byte{1});
  EXPECT_EQ(results_[kSender], AttemptResult::kStored);
  AcknowledgeWrites(1);
  AcknowledgeWrites(1);
  RunFor(100ms);
  EXPECT_EQ(reported_flow_count_, 0);
  AcknowledgeWrites(3);
  EXPECT_EQ(reported_flow_count_, 1);
}

TEST_F(StoredTranscriptTest, SuccessAcceptsTheFirstAttemptAndIsAcknowledgedOnceCommitted) {
  ListFlow();
  OfferAttempt(kSender, std::byte{1});
  OfferAttempt(kOtherSender, std::byte{2});
  EXPECT_NE(results_[kOtherSender], AttemptResult::kConflict);
  for (const HostId witness : {1, 2}) AcknowledgeWrites(witness);
  Feed(kLead, StatusFrame{ComputeKey(spec_), {Status::kAdmitted, Status::kComplete}, true});
  RunFor(3s);
  OfferAttempt(kOtherSender, std::byte{2});
  EXPECT_EQ(results_[kSender], AttemptResult::kAccepted);
  EXPECT_EQ(results_[kOtherSender], AttemptResult::kConflict);
  EXPECT_THAT(status_acks_, IsEmpty());
  for (const HostId witness : {1, 2}) AcknowledgeWrites(witness);
  RunFor(100ms);
  EXPECT_THAT(status_acks_, ElementsAre(Field(&StatusAckFrame::key, ComputeKey(spec_))));
}

TEST_F(StoredTranscriptTest, UnansweredSenderHonorsAGrantUntilTheDeadlineAndNoLonger) {
  RunFor(50ms);
  SimulatedHost& lead = node_.GetPeer(kLead);
  const Time deadline = lead.GetLocalTime() + 300ms;
  spec_ = *lead.CreateSpec({.id = 1, .timeout = 300ms, .flows = {{0}}});
  RunFor(200ms);
  node_.Feed(kLead, PingFrame{.sent_time = lead.GetLocalTime()});
  node_.GetHost().Submit(MakeSendRequest(spec_, 0, {.size = 500'000}, kLead));
  uint64_t offset = 0;
  for (const Duration time_left : {Duration(200us), Duration(-2 * kLazyTimerSlack)}) {
    node_.RunFor(deadline - time_left - lead.GetLocalTime());
    node_.Feed(kLead, GrantFrame{.key = ComputeKey(spec_),
                                 .range = {offset, offset + 500},
                                 .time_left = time_left});
    offset += 500;
    EXPECT_EQ(node_.ListFrames<DataFrame>(kLead).size(), time_left > 0s ? 1 : 0);
  }
}

TEST_F(StoredTranscriptTest, HostWithoutAStoreIsNotAWitness) {
  storeless_peer_ = 2;
  RunFor(50ms);
  EXPECT_THAT(witnesses_, ElementsAre(1, 3, 4));
}

TEST_F(StoredTranscriptTest, WitnessAppliesEachChangeOnceAndInOrder) {
  RunFor(50ms);
  const uint64_t session = OpenSession(1);
  const std::vector<std::byte> value(5);
  const WitnessWriteFrame write{kLead, session, 0, {{{9}, {1, 1}, value}}, {}, 0s};
  const WitnessWriteFrame erasure{kLead, session, 1, {{{9}, {1, 2}, {}}}, {}, 0s};
  Feed(kLead, erasure);
  EXPECT_EQ(witness_ack_.result, WriteResult::kGap);
  Feed(kLead, write);
  EXPECT_EQ(CountWitnessedFacts(), 1);
  Feed(kLead, erasure);
  Feed(kLead, write);
  EXPECT_EQ(witness_ack_.index, 2);
  EXPECT_EQ(CountWitnessedFacts(), 0);
}

// K2012. The first frame is that of release 0.7.0, and the last one is delayed.
TEST_F(StoredTranscriptTest, OwnersSyncedVersionReplacesTheWatermarkOfAnEarlierSession) {
  RunFor(50ms);
  Feed(kLead, WitnessWriteFrame{kLead, OpenSession(1), 0, {}, {1, 9}, 0s});
  const uint64_t session = OpenSession(2);
  EXPECT_EQ(witness_state_.GetSyncedVersion(), (FactVersion{1, 9}));
  for (const uint64_t sequence : {5, 4})
    Feed(kLead, WitnessWriteFrame{kLead, session, 0, {}, {1, 9}, 0s, FactVersion{1, sequence}});
  OpenSession(3);
  EXPECT_EQ(witness_state_.GetSyncedVersion(), (FactVersion{1, 5}));
}

TEST_F(StoredTranscriptTest, WitnessIgnoresAnEarlierEpoch) {
  RunFor(50ms);
  const uint64_t session = OpenSession(1);
  EXPECT_NE(OpenSession(2), 0);
  EXPECT_EQ(OpenSession(1), 0);
  const std::vector<std::byte> value(5);
  Feed(kLead, WitnessWriteFrame{kLead, session, 0, {{{9}, {1, 1}, value}}, {}, 0s});
  EXPECT_EQ(witness_ack_.result, WriteResult::kNoSession);
  EXPECT_EQ(CountWitnessedFacts(), 0);
}

}  // namespace
}  // namespace coflow

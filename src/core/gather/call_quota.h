// Decides whether a call or a reply fits this host's limits and its user's share of them, and
// evicts finished calls to make room.
#pragma once

#include "core/gather/call_responder.h"
#include "core/gather/request_router.h"

namespace coflow {

class CallQuota {
 public:
  CallQuota(NodeServices& services, CallTable& calls, CallResponder& responder,
            RequestRouter& router)
      : services_(services), calls_(calls), responder_(responder), router_(router) {}

  // Fails if `uid` has its share of the unanswered calls.
  [[nodiscard]] Result<> CheckUnansweredShare(uint32_t uid) const;
  Result<> MakeRoomForCall(uint32_t uid, uint64_t request_size);
  Result<> MakeRoomForReply(uint32_t uid, uint64_t reply_size);
  // Gives the memory of sent replies to reassembly, as that grows.
  void Poll();

 private:
  // True if `call_count` more calls and `new_bytes` are far from every limit, whoever takes them.
  [[nodiscard]] bool IsUncontended(size_t call_count, uint64_t new_bytes) const;
  // Frees calls whose replies have been sent, until the table has room for `call_count` more calls
  // and `size` more bytes. Returns false if it cannot, or if the rest is for other users than
  // `uid`.
  bool MakeRoom(uint32_t uid, size_t call_count, uint64_t size);
  bool EvictFinishedCalls(uint32_t uid, size_t call_count, uint64_t size, uint64_t new_bytes);
  // Frees replies, sent or not, of the users above their share, until `call_count` more calls and
  // `size` more bytes fit.
  void EvictExcessReplies(size_t call_count, uint64_t size);
  void EvictCall(Call& call);
  // The memory of the calls and the arriving requests of `uid`.
  [[nodiscard]] uint64_t GetUserBytes(uint32_t uid) const {
    return calls_.GetUsage(uid).memory_bytes + router_.GetDownloadBytes(uid);
  }

  NodeServices& services_;
  CallTable& calls_;
  CallResponder& responder_;
  RequestRouter& router_;
};

}  // namespace coflow

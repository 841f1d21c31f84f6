#ifdef __x86_64__

// The header aligns gcm_key_data only if this is defined.
#define LINUX
#include <intel-ipsec-mb.h>
#include <sodium.h>

#include "base/error.h"
#include "net/gcm.h"

namespace coflow {
namespace {

struct Routines {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

// The direct GCM routines do not use the manager; it only selects them for this processor.
Routines SelectRoutines() {
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) return {};
  init_mb_mgr_auto(manager.get(), nullptr);
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const Routines& GetRoutines() {
  static const Routines routines = SelectRoutines();
  return routines;
}

void Transform(aes_gcm_enc_dec_t routine, const gcm_key_data& key, const GcmNonce& nonce,
               Bytes data, std::byte* output, GcmTag tag) {
  gcm_context_data context;
  routine(&key, &context, reinterpret_cast<uint8_t*>(output),
          reinterpret_cast<const uint8_t*>(data.data()), data.size(), nonce.data(), nullptr, 0,
          reinterpret_cast<uint8_t*>(tag.data()), tag.size());
}

}  // namespace

Result<> CheckGcmSupport() {
  if (GetRoutines().encrypt != nullptr) return {};
  return MakeError(ErrorCode::kUnavailable, "AES-GCM needs a processor with AES-NI and PCLMULQDQ");
}

struct GcmKey::State {
  gcm_key_data key;
};

GcmKey::GcmKey() : state_(std::make_unique<State>()) {}
GcmKey::GcmKey(GcmKey&& other) noexcept = default;
GcmKey& GcmKey::operator=(GcmKey&& other) noexcept = default;
GcmKey::~GcmKey() = default;

void GcmKey::SetSecret(const GcmSecret& secret) {
  GetRoutines().expand_key(secret.data(), &state_->key);
}

void GcmKey::ListHotState(CacheLineList& list) const {
  list.AddObjects(*state_);
  list.AddObjects(GetRoutines());
}

void GcmKey::Prefetch() const { PrefetchObject(*state_); }

void GcmKey::Encrypt(const GcmNonce& nonce, MutableBytes data, GcmTag tag) {
  Transform(GetRoutines().encrypt, state_->key, nonce, data, data.data(), tag);
}

bool GcmKey::Decrypt(const GcmNonce& nonce, Bytes data, std::byte* output, GcmTag tag) {
  // The routine writes no tag if it refuses its arguments; the initial value then cannot match.
  std::array<std::byte, kGcmTagBytes> expected{~tag[0]};
  Transform(GetRoutines().decrypt, state_->key, nonce, data, output, expected);
  return crypto_verify_16(reinterpret_cast<const uint8_t*>(expected.data()),
                          reinterpret_cast<const uint8_t*>(tag.data())) == 0;
}

}  // namespace coflow

#endif  // __x86_64__

#ifndef __x86_64__

#include <openssl/evp.h>

#include <cstdlib>

#include "base/error.h"
#include "net/gcm.h"

namespace coflow {
namespace {

const EVP_CIPHER* GetCipher() {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  return cipher;
}

bool Transform(EVP_CIPHER_CTX* context, bool is_encrypting, const GcmNonce& nonce, Bytes data,
               std::byte* output, GcmTag tag) {
  auto* bytes = reinterpret_cast<uint8_t*>(output);
  int size = static_cast<int>(data.size());
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) == 1 &&
         EVP_CipherUpdate(context, bytes, &size, reinterpret_cast<const uint8_t*>(data.data()),
                          size) == 1 &&
         (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kGcmTagBytes, tag.data()) == 1) &&
         EVP_CipherFinal_ex(context, bytes, &size) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kGcmTagBytes, tag.data()) == 1);
}

}  // namespace

Result<> CheckGcmSupport() {
  if (GetCipher() != nullptr) return {};
  return MakeError(ErrorCode::kUnavailable, "no OpenSSL provider implements AES-128-GCM");
}

struct GcmKey::State {
  State() = default;
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { EVP_CIPHER_CTX_free(context); }

  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
};

GcmKey::GcmKey() : state_(std::make_unique<State>()) {}
GcmKey::GcmKey(GcmKey&& other) noexcept = default;
GcmKey& GcmKey::operator=(GcmKey&& other) noexcept = default;
GcmKey::~GcmKey() = default;

// Key setup and encryption fail only without memory. Continuing would send plaintext.
void GcmKey::SetSecret(const GcmSecret& secret) {
  if (EVP_EncryptInit_ex(state_->context, GetCipher(), nullptr, secret.data(), nullptr) != 1) {
    std::abort();
  }
}

void GcmKey::ListHotState(CacheLineList& list) const { list.AddHandles(state_->context); }

void GcmKey::Prefetch() const { PrefetchObject(*state_); }

void GcmKey::Encrypt(const GcmNonce& nonce, MutableBytes data, GcmTag tag) {
  if (!Transform(state_->context, /*is_encrypting=*/true, nonce, data, data.data(), tag))
    std::abort();
}

bool GcmKey::Decrypt(const GcmNonce& nonce, Bytes data, std::byte* output, GcmTag tag) {
  return Transform(state_->context, /*is_encrypting=*/false, nonce, data, output, tag);
}

}  // namespace coflow

#endif  // __x86_64__

#include "net/keyring.h"

#include <sodium.h>

namespace coflow {

uint64_t ComputeKeyFingerprint(const ClusterKey& key) {
  std::array<uint64_t, crypto_kdf_BYTES_MIN / sizeof(uint64_t)> words{};
  crypto_kdf_derive_from_key(reinterpret_cast<unsigned char*>(words.data()), sizeof words, 0,
                             "cfkeyfpr", key.secret.data());
  return words[0];
}

}  // namespace coflow

#include "wire/key.h"

#include <sodium.h>

namespace coflow {

uint64_t HashFields(std::span<const uint64_t> fields) {
  std::array<uint64_t, 2> digest{};
  crypto_generichash_blake2b(reinterpret_cast<uint8_t*>(digest.data()), sizeof digest,
                             reinterpret_cast<const uint8_t*>(fields.data()), fields.size_bytes(),
                             nullptr, 0);
  return digest[0];
}

}  // namespace coflow

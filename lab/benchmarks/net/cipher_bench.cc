// Compares AES-GCM libraries on datagram-sized messages; see journal/cipher.md.
// Usage: cipher_bench evp|gcm128|sodium|ipsec-mb
#include <fmt/format.h>
#include <intel-ipsec-mb.h>
#include <openssl/evp.h>
#include <openssl/modes.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr int kPeerCount = 2000;
constexpr int kMessageCount = 200'000;
uint8_t key[32] = {1};
uint8_t nonce[16] = {2};
uint8_t tag[16];

struct EvpCipher {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EvpCipher() { EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, key, nullptr); }
  void Seal(uint8_t* data, int size) const {
    EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, nonce);
    EVP_EncryptUpdate(context, data, &size, data, size);
    EVP_EncryptFinal_ex(context, data, &size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, sizeof tag, tag);
  }
};

// OpenSSL exports its GHASH but not its AES-NI routines, so the block cipher goes through EVP.
struct Gcm128Cipher {
  EVP_CIPHER_CTX* block_context = EVP_CIPHER_CTX_new();
  EVP_CIPHER_CTX* counter_context = EVP_CIPHER_CTX_new();
  GCM128_CONTEXT* context;
  Gcm128Cipher() {
    EVP_EncryptInit_ex(block_context, EVP_aes_128_ecb(), nullptr, key, nullptr);
    EVP_EncryptInit_ex(counter_context, EVP_aes_128_ctr(), nullptr, key, nullptr);
    context = CRYPTO_gcm128_new(this, [](const uint8_t* in, uint8_t* out, const void* self) {
      EVP_Cipher(static_cast<const Gcm128Cipher*>(self)->block_context, out, in, 16);
    });
  }
  void Seal(uint8_t* data, int size) const {
    CRYPTO_gcm128_setiv(context, nonce, 12);
    CRYPTO_gcm128_encrypt_ctr32(
        context, data, data, size,
        [](const uint8_t* in, uint8_t* out, size_t blocks, const void* self, const uint8_t* iv) {
          EVP_CIPHER_CTX* counter = static_cast<const Gcm128Cipher*>(self)->counter_context;
          EVP_EncryptInit_ex(counter, nullptr, nullptr, nullptr, iv);
          EVP_Cipher(counter, out, in, blocks * 16);
        });
    CRYPTO_gcm128_tag(context, tag, sizeof tag);
  }
};

// libsodium has only AES-256.
struct SodiumCipher {
  crypto_aead_aes256gcm_state state{};
  SodiumCipher() { crypto_aead_aes256gcm_beforenm(&state, key); }
  void Seal(uint8_t* data, int size) const {
    crypto_aead_aes256gcm_encrypt_detached_afternm(data, tag, nullptr, data, size, nullptr, 0,
                                                   nullptr, nonce, &state);
  }
};

IMB_MGR* GetManager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    return created;
  }();
  return manager;
}

struct IpsecMbCipher {
  alignas(64) gcm_key_data state{};
  IpsecMbCipher() { IMB_AES128_GCM_PRE(GetManager(), key, &state); }
  void Seal(uint8_t* data, int size) const {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(GetManager(), &state, &context, data, data, size, nonce, nullptr, 0, tag,
                       sizeof tag);
  }
};

long ReadStatusKib(const std::string& field) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != field) continue;
  long value = 0;
  status >> value;
  return value;
}

template <typename Cipher>
void MeasureCipher() {
  const long anonymous_kib = ReadStatusKib("RssAnon:");
  const long file_kib = ReadStatusKib("RssFile:");
  std::vector<Cipher> ciphers(kPeerCount);
  std::vector<uint8_t> data(1500);
  for (const int size : {60, 300, 1439}) {
    for (const int peer_count : {1, kPeerCount}) {
      std::vector<double> samples;
      std::minstd_rand random(1);
      for (int run = 0; run < 3; ++run) {
        const auto start = std::chrono::steady_clock::now();
        for (int index = 0; index < kMessageCount; ++index) {
          ciphers[random() % peer_count].Seal(data.data(), size);
        }
        const std::chrono::duration<double, std::nano> elapsed =
            std::chrono::steady_clock::now() - start;
        samples.push_back(elapsed.count() / kMessageCount);
      }
      std::ranges::sort(samples);
      fmt::print("{:5} B, {:4} keys: {:.0f} ns\n", size, peer_count, fmt::join(samples, " "));
    }
  }
  fmt::print("RSS: +{} KiB anonymous, +{} KiB file\n", ReadStatusKib("RssAnon:") - anonymous_kib,
             ReadStatusKib("RssFile:") - file_kib);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string library = argc == 2 && sodium_init() >= 0 ? argv[1] : "";
  if (library == "evp") {
    MeasureCipher<EvpCipher>();
  } else if (library == "gcm128") {
    MeasureCipher<Gcm128Cipher>();
  } else if (library == "sodium") {
    MeasureCipher<SodiumCipher>();
  } else if (library == "ipsec-mb") {
    MeasureCipher<IpsecMbCipher>();
  } else {
    fmt::print(stderr, "usage: cipher_bench evp|gcm128|sodium|ipsec-mb\n");
    return 2;
  }
}

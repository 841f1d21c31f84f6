#include "net/envelope.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <set>

namespace coflow {
namespace {

using Datagram = std::vector<std::byte>;

constexpr HostId kSource = 1;
constexpr HostId kDestination = 2;
constexpr BootId kBootId = 0x0807060504030201;
constexpr ClusterKey kKey{.id = 3, .secret = {1, 2, 3}};
constexpr ClusterKey kNextKey{.id = 4, .secret = {4, 5, 6}};

Datagram MakePlaintext(size_t size) {
  Datagram plaintext(size);
  for (size_t index = 0; index < size; ++index) plaintext[index] = static_cast<std::byte>(index);
  return plaintext;
}

Datagram SealDatagram(EnvelopeSealer& sealer, size_t size = 40, HostId destination = kDestination) {
  Datagram datagram(size + kEnvelopeBytes);
  std::ranges::copy(MakePlaintext(size), datagram.begin() + kEnvelopeHeaderBytes);
  EXPECT_TRUE(sealer.Seal(destination, datagram));
  return datagram;
}

class EnvelopeTest : public ::testing::Test {
 protected:
  EnvelopeTest() { SetKeys({kKey}); }

  void SetKeys(std::vector<ClusterKey> keys) {
    opener.Configure({std::move(keys)}, {true, true, true, false});
  }
  bool IsAccepted(Datagram datagram) { return opener.Open(datagram).has_value(); }

  EnvelopeSealer sealer{kSource, kBootId, kKey};
  EnvelopeOpener opener{kDestination};
};

TEST_F(EnvelopeTest, AcceptsJoinersAndFreesTheirIdleKeys) {
  EnvelopeSealer first(100, kBootId, kKey);
  EnvelopeSealer second(101, kBootId, kKey);
  EnvelopeSealer unlisted(99, kBootId, kKey);
  opener.Configure({{kKey}}, {true}, /*first_joiner_id=*/100);
  EXPECT_FALSE(IsAccepted(SealDatagram(unlisted)));
  EXPECT_TRUE(IsAccepted(SealDatagram(second)));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(IsAccepted(SealDatagram(first)));
    opener.EvictIdleKeys();
  }
  EXPECT_TRUE(IsAccepted(SealDatagram(first)));
  EXPECT_EQ(opener.GetDerivationCount(), 2);
  EXPECT_TRUE(IsAccepted(SealDatagram(second)));
  EXPECT_EQ(opener.GetDerivationCount(), 3);
}

TEST_F(EnvelopeTest, CountersContinueWhenAJoinerReturnsToAnIdentity) {
  std::set<Datagram> headers;
  for (const HostId host : {40'000, 40'001, 40'000}) {
    sealer.SetIdentity(host, kBootId);
    Datagram datagram = SealDatagram(sealer);
    datagram.resize(kEnvelopeHeaderBytes);
    EXPECT_TRUE(headers.insert(datagram).second);
  }
}

TEST_F(EnvelopeTest, RoundTripsEverySize) {
  for (size_t size = 0; size <= 1500; ++size) {
    Datagram datagram = SealDatagram(sealer, size);
    const OpenedEnvelope opened = opener.Open(datagram).value_or(OpenedEnvelope{});
    ASSERT_EQ(opened.peer, kSource);
    ASSERT_EQ(opened.boot_id, kBootId);
    ASSERT_TRUE(std::ranges::equal(opened.plaintext, MakePlaintext(size)));
  }
  EXPECT_EQ(opener.GetDerivationCount(), 1);
}

TEST_F(EnvelopeTest, EachDestinationSeesConsecutiveCounters) {
  for (uint64_t expected = 0; expected < 3; ++expected) {
    SealDatagram(sealer, 40, /*destination=*/0);
    Datagram datagram = SealDatagram(sealer);
    EXPECT_EQ(opener.Open(datagram).value().counter, expected);
  }
}

TEST_F(EnvelopeTest, CorruptedVersionOfAKnownIncarnationIsNotAnotherVersion) {
  const EnvelopeClaim claim{kWireVersion + 1, kSource, kBootId};
  EXPECT_TRUE(opener.IsFromOtherVersion(claim));
  ASSERT_TRUE(IsAccepted(SealDatagram(sealer)));
  EXPECT_FALSE(opener.IsFromOtherVersion(claim));
}

TEST_F(EnvelopeTest, KeyChangesAtItsUsageLimit) {
  EnvelopeSealer limited_sealer(kSource, kBootId, kKey, 0, /*max_epoch_bytes=*/2500);
  const Datagram first = SealDatagram(limited_sealer, 1000);
  SealDatagram(limited_sealer, 1000, /*destination=*/0);
  Datagram third = SealDatagram(limited_sealer, 1000);
  EXPECT_EQ(opener.Open(third).value().counter, uint64_t{1} << kEpochShift);
  EXPECT_TRUE(IsAccepted(first));
  EXPECT_EQ(opener.GetDerivationCount(), 2);
}

// Builds the datagram from docs/envelope.md, with OpenSSL as the cipher.
TEST_F(EnvelopeTest, MatchesTheDocumentedFormat) {
  constexpr int kSize = 1000;
  std::vector<uint8_t> expected = {0x33, 1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0x34, 0x12, 0, 0x50, 0, 0};
  const std::array<uint8_t, 12> nonce = {0x34, 0x12, 0, 0x50, 0, 0, 2, 0};
  const std::array<uint8_t, 16> salt = {5};
  std::array<uint8_t, 16> key{};
  crypto_generichash_blake2b_salt_personal(key.data(), key.size(), expected.data(), 11,
                                           kKey.secret.data(), kKey.secret.size(), salt.data(),
                                           reinterpret_cast<const uint8_t*>("coflow-envelope2"));
  expected.resize(kSize + kEnvelopeBytes);
  const Datagram plaintext = MakePlaintext(kSize);
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int size = 0;
  EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
  EVP_EncryptUpdate(context, &expected[17], &size,
                    reinterpret_cast<const uint8_t*>(plaintext.data()), kSize);
  EVP_EncryptFinal_ex(context, nullptr, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, 16, &expected[17 + kSize]);
  EVP_CIPHER_CTX_free(context);

  EnvelopeSealer counted_sealer(kSource, kBootId, kKey, 0x50001234);
  EXPECT_TRUE(
      std::ranges::equal(SealDatagram(counted_sealer, kSize), std::as_bytes(std::span(expected))));
}

TEST_F(EnvelopeTest, RefusesEveryBitFlipAndTruncation) {
  SetKeys({kKey, {.id = 2, .secret = kKey.secret}});
  const Datagram datagram = SealDatagram(sealer);
  ASSERT_TRUE(IsAccepted(datagram));
  for (size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    Datagram corrupted = datagram;
    corrupted[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(IsAccepted(corrupted)) << "bit " << bit;
  }
  for (size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_FALSE(IsAccepted({datagram.begin(), datagram.begin() + size})) << "size " << size;
  }
}

TEST_F(EnvelopeTest, RefusesOtherDestinationsKeysAndHosts) {
  EXPECT_FALSE(IsAccepted(SealDatagram(sealer, 40, /*destination=*/0)));
  EnvelopeSealer other_secret(kSource, kBootId, {.id = kKey.id, .secret = {9}});
  EXPECT_FALSE(IsAccepted(SealDatagram(other_secret)));
  for (const HostId host : {3, 4, 0xFFFF}) {
    EnvelopeSealer nonmember(host, kBootId, kKey);
    EXPECT_FALSE(IsAccepted(SealDatagram(nonmember)));
  }
}

TEST_F(EnvelopeTest, UnauthenticatedDatagramDoesNotEvictTheCachedKey) {
  ASSERT_TRUE(IsAccepted(SealDatagram(sealer)));
  EnvelopeSealer other_secret(kSource, kBootId + 1, {.id = kKey.id, .secret = {9}});
  EXPECT_FALSE(IsAccepted(SealDatagram(other_secret)));
  const uint64_t derivation_count = opener.GetDerivationCount();
  EXPECT_TRUE(IsAccepted(SealDatagram(sealer)));
  EXPECT_EQ(opener.GetDerivationCount(), derivation_count);
}

TEST_F(EnvelopeTest, KeystreamDiffersAcrossRestartsHostsAndKeyChanges) {
  std::set<Datagram> ciphertexts;
  const auto is_new = [&](EnvelopeSealer& source) {
    const Datagram datagram = SealDatagram(source);
    return ciphertexts.emplace(datagram.begin() + 17, datagram.begin() + 33).second;
  };
  EnvelopeSealer restarted(kSource, kBootId + 1, kKey);
  EnvelopeSealer other_host(0, kBootId, kKey);
  EXPECT_TRUE(is_new(sealer) && is_new(sealer) && is_new(restarted) && is_new(other_host));
  sealer.SetKey(kNextKey);
  sealer.SetKey(kKey);
  EXPECT_TRUE(is_new(sealer));
}

TEST_F(EnvelopeTest, RotationAcceptsBothKeysUntilOneIsRemoved) {
  const Datagram old_datagram = SealDatagram(sealer);
  sealer.SetKey(kNextKey);
  EXPECT_FALSE(IsAccepted(SealDatagram(sealer)));
  SetKeys({kKey, kNextKey});
  EXPECT_TRUE(IsAccepted(SealDatagram(sealer)));
  EXPECT_TRUE(IsAccepted(old_datagram));
  SetKeys({kNextKey});
  EXPECT_FALSE(IsAccepted(old_datagram));
  EXPECT_TRUE(IsAccepted(SealDatagram(sealer)));
}

TEST_F(EnvelopeTest, CounterNeverWraps) {
  EnvelopeSealer exhausted(kSource, kBootId, kKey, kMaxEnvelopeCounter);
  Datagram datagram = SealDatagram(exhausted);
  EXPECT_TRUE(IsAccepted(datagram));
  EXPECT_FALSE(exhausted.Seal(kDestination, datagram));
}

}  // namespace
}  // namespace coflow

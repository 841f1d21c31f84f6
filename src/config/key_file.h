// The cluster key file. Rotation without downtime takes three steps, each distributed to every host
// and reloaded before the next: AddKey, ActivateKey, RemoveKey.
#pragma once

#include <filesystem>

#include "coflow/types.h"
#include "net/keyring.h"

namespace coflow {

// One random key, active.
Keyring GenerateKeyring();
// Adds a random key that is accepted but not used for sending, and returns its id.
Result<uint8_t> AddKey(Keyring& keyring);
Result<> ActivateKey(Keyring& keyring, int id);
// Refuses the active key.
Result<> RemoveKey(Keyring& keyring, int id);

// One-way hashes of the retired keys and then of the current ones.
std::vector<uint64_t> ListKeyFingerprints(const Keyring& keyring);

// Refuses a file that its group can write, or that other users can read or write.
Result<Keyring> LoadKeyFile(const std::filesystem::path& path);
// Writes a new file with mode 0600. Fails with kConflict if `path` exists.
Result<> CreateKeyFile(const Keyring& keyring, const std::filesystem::path& path);
// Replaces an existing file atomically, keeping its owner and mode.
Result<> ReplaceKeyFile(const Keyring& keyring, const std::filesystem::path& path);

}  // namespace coflow

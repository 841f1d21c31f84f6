#include <fmt/format.h>

#include "cli/command.h"
#include "config/key_file.h"

namespace coflow {
namespace {

// Prints the ids in the file after the change; never a secret.
class KeyCommand : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("FILE", path_, "The key file")->type_name("PATH")->required();
  }

 protected:
  ExitCode PrintKeyring(const Keyring& keyring, const Output& output,
                        std::optional<int> added_id = std::nullopt) const {
    std::vector<int> ids;
    ids.reserve(keyring.keys.size());
    for (const ClusterKey& key : keyring.keys) ids.push_back(key.id);
    nlohmann::json json{{"path", path_}, {"ids", ids}, {"active_id", keyring.active_id}};
    if (added_id) json["added_id"] = *added_id;
    output.PrintResult(json, fmt::format("{}: {}keys {}; active key {}", path_,
                                         added_id ? fmt::format("added key {}; ", *added_id) : "",
                                         fmt::join(ids, ", "), keyring.active_id));
    return ExitCode::kSuccess;
  }

  std::string path_;
};

class GenerateKeyCommand final : public KeyCommand {
  Result<ExitCode> Run(const Output& output) override {
    const Keyring keyring = GenerateKeyring();
    return CreateKeyFile(keyring, path_).map([&] { return PrintKeyring(keyring, output); });
  }
};

class ListCommand final : public KeyCommand {
  Result<ExitCode> Run(const Output& output) override {
    return LoadKeyFile(path_).map(
        [&](const Keyring& keyring) { return PrintKeyring(keyring, output); });
  }
};

class AddCommand final : public KeyCommand {
  Result<ExitCode> Run(const Output& output) override {
    Result<Keyring> keyring = LoadKeyFile(path_);
    if (!keyring) return tl::unexpected(keyring.error());
    const Result<uint8_t> id = AddKey(*keyring);
    if (!id) return tl::unexpected(id.error());
    return ReplaceKeyFile(*keyring, path_).map([&] {
      const ExitCode code = PrintKeyring(*keyring, output, *id);
      output.PrintNotice(fmt::format(
          "Copy the file to every host and run `coflow reload` on each; then activate key {}.",
          *id));
      return code;
    });
  }
};

template <Result<> (*kEdit)(Keyring&, int)>
class EditCommand final : public KeyCommand {
  void AddOptions(CLI::App& app) override {
    KeyCommand::AddOptions(app);
    app.add_option("ID", id_, "The key's id; see `coflow key list`")->required();
  }

  Result<ExitCode> Run(const Output& output) override {
    Result<Keyring> keyring = LoadKeyFile(path_);
    if (!keyring) return tl::unexpected(keyring.error());
    return kEdit(*keyring, id_).and_then([&] { return ReplaceKeyFile(*keyring, path_); }).map([&] {
      const ExitCode code = PrintKeyring(*keyring, output);
      output.PrintNotice("Copy the file to every host and run `coflow reload` on each.");
      return code;
    });
  }

  int id_ = 0;
};

constexpr CommandGroup kGroup = CommandGroup::kAdministration;
const CommandRegistrar<void> kKey("key", kGroup,
                                  "Create the cluster key file, or rotate: add, activate, remove");
const CommandRegistrar<GenerateKeyCommand> kGenerateKey(
    "key generate", kGroup, "Create a key file with mode 0600; never replaces a file");
const CommandRegistrar<ListCommand> kList("key list", kGroup, "Print the ids of the keys");
const CommandRegistrar<AddCommand> kAdd(
    "key add", kGroup, "Rotation, step 1: add a key that hosts accept but do not send with");
const CommandRegistrar<EditCommand<ActivateKey>> kActivate(
    "key activate", kGroup, "Rotation, step 2: send with a key that every host has loaded");
const CommandRegistrar<EditCommand<RemoveKey>> kRemove(
    "key remove", kGroup, "Rotation, step 3: remove a key that no host sends with");

}  // namespace
}  // namespace coflow

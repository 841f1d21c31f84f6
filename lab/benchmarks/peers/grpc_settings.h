// How every gRPC peer is tuned, so that it is as fast as we can make it.
#pragma once

#include <absl/synchronization/mutex.h>
#include <grpcpp/grpcpp.h>

#include <fstream>
#include <sstream>

#include "benchmarks/peers/support.h"

namespace coflow {

// Features that cost CPU and that the peers do not use.
inline constexpr const char* kDisabledGrpcFeatures[] = {
    GRPC_ARG_ENABLE_RETRIES, GRPC_ARG_ENABLE_CHANNELZ, GRPC_ARG_HTTP2_BDP_PROBE,
    GRPC_ARG_ENABLE_HTTP_PROXY, GRPC_ARG_ENABLE_PER_MESSAGE_COMPRESSION};

// Debian's Abseil tracks lock order by default, which a production build does not pay for.
inline void DisableDeadlockDetection() {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

inline std::string ReadPem(const std::filesystem::path& path) {
  std::ostringstream text;
  if (!(text << std::ifstream(path).rdbuf())) {
    ExitWithError(fmt::format("cannot read the PEM file '{}'", path.string()));
  }
  return text.str();
}

// Here and below, an empty `certificate_path` turns TLS off.
inline void ConfigureTunedServer(grpc::ServerBuilder& builder, const std::string& address,
                                 const std::filesystem::path& certificate_path,
                                 const std::filesystem::path& key_path) {
  if (certificate_path.empty()) {
    builder.AddListeningPort(address, grpc::InsecureServerCredentials());
  } else {
    grpc::SslServerCredentialsOptions tls;
    tls.pem_key_cert_pairs.push_back({ReadPem(key_path), ReadPem(certificate_path)});
    builder.AddListeningPort(address, grpc::SslServerCredentials(tls));
  }
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  for (const char* feature : kDisabledGrpcFeatures) builder.AddChannelArgument(feature, 0);
}

inline std::shared_ptr<grpc::ChannelCredentials> LoadChannelCredentials(
    const std::filesystem::path& certificate_path) {
  if (certificate_path.empty()) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({.pem_root_certs = ReadPem(certificate_path)});
}

// The server's certificate must be for "localhost".
inline std::shared_ptr<grpc::Channel> CreateTunedChannel(
    const std::string& target, const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride("localhost");
  // Replaces the BDP probe: no flow waits for a window update.
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20);
  for (const char* feature : kDisabledGrpcFeatures) arguments.SetInt(feature, 0);
  return grpc::CreateCustomChannel(target, credentials, arguments);
}

}  // namespace coflow

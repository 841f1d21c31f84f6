// Moves one file to a synced file, over TLS on loopback TCP or as one flow between two daemons.
// The clock stops when the sender knows that the bytes are durable; they are compared afterwards.
#include <fcntl.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <asio.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "coflow/client.h"
#include "support.h"

namespace coflow {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
constexpr size_t kWritebackBytes = 8 << 20;

struct BulkOptions {
  std::string input, output, certificate, key, sender_socket, receiver_socket;
  std::vector<pid_t> process_ids;
  uint32_t timeout_seconds = 120;
};

// Times the interval from its construction to Stop.
class Meter {
 public:
  explicit Meter(std::vector<pid_t> process_ids)
      : process_ids_(std::move(process_ids)),
        start_cpu_seconds_(GetCpuSeconds(process_ids_)),
        start_(Clock::now()) {}

  [[nodiscard]] nlohmann::json Stop(size_t byte_count) const {
    const double seconds = ToSeconds(Clock::now() - start_);
    const double cpu_seconds = GetCpuSeconds(process_ids_) - start_cpu_seconds_;
    const auto bytes = static_cast<double>(byte_count);
    return {{"bytes", byte_count},
            {"gbit_per_second", bytes * 8e-9 / seconds},
            {"cpu_ns_per_byte", cpu_seconds * 1e9 / bytes}};
  }

 private:
  std::vector<pid_t> process_ids_;
  double start_cpu_seconds_;
  Time start_;
};

// The mapping lasts until the process exits.
std::span<const std::byte> MapFile(const std::string& path) {
  const int file = CheckSyscall(open(path.c_str(), O_RDONLY), fmt::format("open '{}'", path));
  const size_t size = CheckSyscall(lseek(file, 0, SEEK_END), "lseek");
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) ExitWithErrno(fmt::format("mmap {} bytes of '{}'", size, path));
  close(file);
  return {static_cast<const std::byte*>(address), size};
}

void VerifyBytes(std::span<const std::byte> actual, std::span<const std::byte> expected) {
  if (actual.size() != expected.size() ||
      std::memcmp(actual.data(), expected.data(), actual.size()) != 0) {
    ExitWithError(fmt::format("the {} bytes received differ from the {} bytes of --input",
                              actual.size(), expected.size()));
  }
}

int CheckTls(int result, std::string_view operation) {
  if (result <= 0) ExitWithError(fmt::format("{} returned {}", operation, result));
  return result;
}

using TlsSession = std::unique_ptr<SSL, decltype(&SSL_free)>;

TlsSession CreateSession(const BulkOptions& options, int socket) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()),
                                                                  SSL_CTX_free);
  CheckTls(SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256"), "set_ciphersuites");
  CheckTls(SSL_CTX_use_certificate_chain_file(context.get(), options.certificate.c_str()),
           fmt::format("loading --certificate '{}'", options.certificate));
  CheckTls(SSL_CTX_use_PrivateKey_file(context.get(), options.key.c_str(), SSL_FILETYPE_PEM),
           fmt::format("loading --key '{}'", options.key));
  // Both buffers let one system call carry many 16 KB records.
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kChunkBytes / 4);
  BIO* write_buffer = BIO_new(BIO_f_buffer());
  BIO_set_write_buffer_size(write_buffer, kChunkBytes / 4);
  TlsSession session(SSL_new(context.get()), SSL_free);
  SSL_set_bio(session.get(), BIO_new_socket(socket, BIO_NOCLOSE),
              BIO_push(write_buffer, BIO_new_socket(socket, BIO_NOCLOSE)));
  return session;
}

void WriteTls(SSL* session, std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kChunkBytes) {
    const size_t size = std::min(kChunkBytes, bytes.size() - offset);
    CheckTls(SSL_write(session, &bytes[offset], static_cast<int>(size)), "SSL_write");
  }
  CheckTls(BIO_flush(SSL_get_wbio(session)), "BIO_flush");
}

// Starts writeback as the bytes arrive, so that the final sync has little left to do.
void ReceiveFile(SSL* session, int file, size_t byte_count) {
  std::vector<std::byte> chunk(kChunkBytes);
  for (size_t offset = 0; offset < byte_count;) {
    const size_t size = std::min(kChunkBytes, byte_count - offset);
    for (size_t filled = 0; filled < size;) {
      filled +=
          CheckTls(SSL_read(session, &chunk[filled], static_cast<int>(size - filled)), "SSL_read");
    }
    const size_t written = CheckSyscall(write(file, chunk.data(), size), "write --output");
    if (written != size) ExitWithError(fmt::format("write wrote {} of {} bytes", written, size));
    if ((offset += size) % kWritebackBytes == 0) {
      CheckSyscall(
          sync_file_range(file, offset - kWritebackBytes, kWritebackBytes, SYNC_FILE_RANGE_WRITE),
          "sync_file_range");
    }
  }
  CheckSyscall(fdatasync(file), "fdatasync");
  WriteTls(session, std::span(chunk).first(1));
}

nlohmann::json TransferOverTls(const BulkOptions& options) {
  const std::span<const std::byte> input = MapFile(options.input);
  const int file = CheckSyscall(open(options.output.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600),
                                fmt::format("open --output '{}'", options.output));
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  asio::ip::tcp::socket sending_socket(context);
  sending_socket.connect(acceptor.local_endpoint());
  sending_socket.set_option(asio::ip::tcp::no_delay(true));
  asio::ip::tcp::socket receiving_socket = acceptor.accept();
  std::jthread receiver([&] {
    const TlsSession session = CreateSession(options, receiving_socket.native_handle());
    CheckTls(SSL_accept(session.get()), "SSL_accept");
    ReceiveFile(session.get(), file, input.size());
  });
  const TlsSession session = CreateSession(options, sending_socket.native_handle());
  CheckTls(SSL_connect(session.get()), "SSL_connect");

  const Meter meter(options.process_ids);
  WriteTls(session.get(), input);
  char acknowledgement = 0;
  CheckTls(SSL_read(session.get(), &acknowledgement, 1), "SSL_read");
  nlohmann::json result = meter.Stop(input.size());
  VerifyBytes(MapFile(options.output), input);
  return result;
}

nlohmann::json TransferAsCoflow(const BulkOptions& options) {
  const std::span<const std::byte> input = MapFile(options.input);
  const auto sender = CheckResult(Client::Connect(options.sender_socket), "Connect");
  const auto receiver = CheckResult(Client::Connect(options.receiver_socket), "Connect");
  const CoflowOptions coflow{
      .id = 1, .timeout = std::chrono::seconds(options.timeout_seconds), .flows = {{.id = 0}}};

  const Meter meter(options.process_ids);
  const CoflowSpec spec = CheckResult(receiver->CreateSpec(coflow), "CreateSpec");
  CheckResult(receiver->Open(spec, coflow.flows), "Open");
  const FlowSource source = CheckResult(FlowSource::OpenFile(options.input), "OpenFile");
  CheckResult(sender->Send(spec, 0, source).get(), "Send");
  nlohmann::json result = meter.Stop(input.size());
  VerifyBytes(CheckResult(receiver->Read(spec), "Read").flows.at(0).bytes, input);
  CheckResult(receiver->Release(spec), "Release");
  return result;
}

int RunBulk(int argc, char** argv) {
  CLI::App app("Measures the throughput and CPU cost of moving one file to a synced file.");
  BulkOptions options;
  app.require_subcommand(1);
  app.add_option("--input", options.input)->required()->check(CLI::ExistingFile);
  CLI::App* tls = app.add_subcommand("tls", "TLS 1.3 over loopback TCP");
  tls->add_option("--output", options.output, "A new file")->required();
  tls->add_option("--certificate", options.certificate)->required();
  tls->add_option("--key", options.key)->required();
  CLI::App* flow = app.add_subcommand("coflow", "One flow between two running daemons");
  flow->add_option("--sender-socket", options.sender_socket)->required();
  flow->add_option("--receiver-socket", options.receiver_socket)->required();
  flow->add_option("--daemon-pids", options.process_ids, "Processes whose CPU time also counts");
  flow->add_option("--timeout-s", options.timeout_seconds)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  options.process_ids.push_back(getpid());
  fmt::print("{}\n", (*tls ? TransferOverTls(options) : TransferAsCoflow(options)).dump());
  return 0;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  try {
    return coflow::RunBulk(argc, argv);
  } catch (const std::exception& error) {
    coflow::ExitWithError(error.what());
  }
}

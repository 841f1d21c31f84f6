// The C++ side of run.py. Sends one file's bytes as a one-flow coflow, COUNT times, and prints the
// seconds that each step of each coflow took, as one line.
//
// Usage: interface_bench LEAD_SOCKET SENDER_SOCKET PAYLOAD_FILE COUNT
#include <coflow/client.h>

#include <cstring>
#include <fstream>
#include <iostream>
#include <utility>

namespace {

template <typename T>
T Unwrap(coflow::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class StepTimer {
 public:
  void FinishStep() {
    const coflow::Time now = coflow::Clock::now();
    durations_.emplace_back(now - std::exchange(start_, now));
  }
  void PrintSteps() const {
    for (const auto duration : durations_) std::cout << duration.count() << ' ';
    std::cout << '\n';
  }

 private:
  coflow::Time start_ = coflow::Clock::now();
  std::vector<std::chrono::duration<double>> durations_;
};

// Returns the sender's result.
std::future<coflow::Result<>> RunCoflow(coflow::Client& lead, coflow::Client& sender,
                                        coflow::CoflowId id,
                                        const std::shared_ptr<const std::string>& payload) {
  const auto bytes = std::as_bytes(std::span(*payload));
  // A bulk coflow is journaled, so the timeout follows run.py's select_timeout.
  const coflow::CoflowOptions options{
      .id = id,
      .timeout = std::chrono::seconds(bytes.size() > 10'000'000 ? 600 : 1),
      .flows = {{0}}};
  StepTimer timer;
  const coflow::CoflowSpec spec = Unwrap(lead.CreateSpec(options));
  Unwrap(lead.Open(spec, options.flows));
  timer.FinishStep();
  auto sent = sender.Send(spec, 0, coflow::FlowSource::Borrow(bytes, payload));
  timer.FinishStep();
  const coflow::ReadResult result = Unwrap(lead.Read(spec));
  timer.FinishStep();
  Unwrap(lead.Release(spec));
  timer.FinishStep();

  const auto received = result.flows.at(0).bytes;
  if (received.size() != bytes.size() ||
      std::memcmp(received.data(), bytes.data(), bytes.size()) != 0) {
    throw std::runtime_error("the received bytes differ from the payload");
  }
  timer.PrintSteps();
  return sent;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 5) {
    throw std::runtime_error("usage: interface_bench LEAD_SOCKET SENDER_SOCKET PAYLOAD_FILE COUNT");
  }
  const auto lead = Unwrap(coflow::Client::Connect(argv[1]));
  const auto sender = Unwrap(coflow::Client::Connect(argv[2]));
  const auto payload = std::make_shared<std::string>(std::filesystem::file_size(argv[3]), '\0');
  std::ifstream(argv[3], std::ios::binary).read(payload->data(), std::ssize(*payload));
  const uint64_t coflow_count = std::stoull(argv[4]);
  std::vector<std::future<coflow::Result<>>> sends;
  sends.reserve(coflow_count);
  for (coflow::CoflowId id = 0; id < coflow_count; ++id) {
    sends.push_back(RunCoflow(*lead, *sender, id, payload));
  }
  for (auto& send : sends) Unwrap(send.get());
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}

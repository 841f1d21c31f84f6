#include "sim/disk_model.h"

#include <utility>

namespace coflow {

void DiskModel::Submit(IoLane lane, Job job) {
  const auto lane_index = static_cast<size_t>(lane);
  jobs_[lane_index].push_back(std::move(job));
  if (jobs_[lane_index].size() == 1) StartJob(lane_index);
}

void DiskModel::StartJob(size_t lane_index) {
  const Job& job = jobs_[lane_index].front();
  const Duration transfer_time(
      static_cast<int64_t>(static_cast<double>(job.byte_count) * 1e9 / options_.bytes_per_second));
  transfer_end_ = std::max(transfer_end_, queue_.GetTime()) + transfer_time;
  queue_.Schedule(transfer_end_ + job.sync_count * options_.sync_latency, *this,
                  generation_ * kIoLaneCount + lane_index);
}

void DiskModel::HandleEvent(uint64_t argument) {
  if (argument / kIoLaneCount != generation_) return;
  const size_t lane_index = argument % kIoLaneCount;
  Job job = std::move(jobs_[lane_index].front());
  jobs_[lane_index].pop_front();
  if (!jobs_[lane_index].empty()) StartJob(lane_index);
  if (job.work) job.work();
  if (job.completion) completions_.push_back(std::move(job.completion));
  on_completion_();
}

void DiskModel::StartTimer(Duration delay, std::function<void()> callback) {
  queue_.Schedule(queue_.GetTime() + delay,
                  [this, generation = generation_, callback = std::move(callback)] {
                    if (generation != generation_) return;
                    completions_.push_back(callback);
                    on_completion_();
                  });
}

void DiskModel::RunCompletions() {
  if (completions_.empty()) return;
  for (const auto& completion : std::exchange(completions_, {})) completion();
}

void DiskModel::RunCurrentWork() {
  for (std::deque<Job>& jobs : jobs_) {
    if (!jobs.empty() && jobs.front().work) std::exchange(jobs.front().work, nullptr)();
  }
}

void DiskModel::Reset() {
  ++generation_;
  transfer_end_ = {};
  for (std::deque<Job>& jobs : jobs_) jobs.clear();
  completions_.clear();
}

}  // namespace coflow

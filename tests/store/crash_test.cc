// Random operations, faults and crashes, checked against a model.
#include <algorithm>
#include <random>

#include "store/store_fixture.h"

namespace coflow {
namespace {

class CrashTest : public StoreTest, public testing::WithParamInterface<int> {
 protected:
  // An Append of `text`, or a Drop.
  struct Operation {
    LogSequence sequence = 0;
    uint64_t key = 0;
    std::optional<std::string> text;
  };

  uint64_t Draw(uint64_t bound) { return random_() % bound; }

  void RunRandomStep(bool has_faults) {
    const uint64_t choice = Draw(100);
    // Groups with high keys are rarely dropped, which forces relocation.
    const uint64_t key = Draw(10) == 0 ? 6 + Draw(4) : Draw(6);
    if (choice < 35) {
      const std::string record = MakeText(1 + Draw(60), random_());
      const uint64_t size_limit = key >= 6 ? 2000 : Draw(12) == 0 ? 300'000 : 20'000;
      const std::string payload = MakeText(Draw(3) == 0 ? 0 : Draw(size_limit), random_());
      const PayloadRef stored = Append(key, record, payload);
      if (stored && Draw(8) == 0) held_payloads_.emplace_back(stored, payload);
      operations_.push_back({store->GetAppendedSequence(), key, record + payload});
    } else if (choice < 55) {
      if (key >= 6 && Draw(3) != 0) return;
      store->Drop({key});
      operations_.push_back({store->GetAppendedSequence(), key});
    } else if (choice < 68) {
      store->RequestSync();
    } else if (choice < 85) {
      executor.RunJob(IoLane::kLog);
    } else if (choice < 94) {
      executor.RunJob(IoLane::kBlob);
    } else if (choice < 98) {
      executor.FireTimers();
    } else if (has_faults && choice == 98) {
      disk->FailNextSync();
    } else if (has_faults) {
      disk->SetCapacity(Draw(2) == 0 ? MemoryFileSystem::kUnlimited : disk->GetUsedBytes());
    }
  }

  static void Apply(const Operation& operation, Contents& contents) {
    if (operation.text) {
      contents[operation.key].push_back(*operation.text);
    } else {
      contents.erase(operation.key);
    }
  }

  // Without write errors the log holds a prefix of all operations, including every durable one.
  bool IsPrefixState(const Contents& actual, LogSequence durable) {
    Contents expected = model_;
    for (const Operation& operation : operations_) {
      if (operation.sequence > durable && expected == actual) return true;
      Apply(operation, expected);
    }
    return expected == actual;
  }

  // With write errors that holds for each group, except that dropped appends may be discarded.
  bool IsGroupPrefixState(Contents actual, LogSequence durable, uint64_t key) {
    Contents expected = model_;
    const auto has_later_drop = [&](LogSequence sequence) {
      return std::ranges::any_of(operations_, [&](const Operation& other) {
        return other.key == key && !other.text && other.sequence > std::max(sequence, durable);
      });
    };
    for (const Operation& operation : operations_) {
      if (operation.key != key) continue;
      const bool is_optional = operation.sequence > durable ||
                               (has_later_drop(operation.sequence) &&
                                std::ranges::none_of(operations_, [&](const Operation& other) {
                                  return other.key == key && !other.text &&
                                         other.sequence >= operation.sequence &&
                                         other.sequence <= durable;
                                }));
      if (is_optional && expected[key] == actual[key]) return true;
      Apply(operation, expected);
    }
    return expected[key] == actual[key];
  }

  void RunCrashCycles(bool has_faults) {
    for (int cycle = 0; cycle < 8; ++cycle) {
      SCOPED_TRACE(cycle);
      for (uint64_t step = Draw(500); step > 0; --step) RunRandomStep(has_faults);
      for (const auto& [payload, text] : std::exchange(held_payloads_, {})) {
        ASSERT_TRUE(ReadText(*payload) == text);
      }
      // The crash happens inside a job; the failure that models it ends the cycle.
      const uint64_t error_count = store->GetMetrics().write_error_count;
      disk->FailAfterOperations(Draw(12));
      for (int step = 0; step < 60 && store->GetMetrics().write_error_count == error_count;
           ++step) {
        RunRandomStep(has_faults);
      }
      const LogSequence durable = store->GetDurableSequence();
      held_payloads_.clear();
      if (Draw(4) != 0) disk->LosePower(random_());
      if (Draw(3) == 0) {  // Recovery crashes too.
        disk->FailAfterOperations(Draw(8));
        Restart();
        disk->LosePower(random_());
      }
      disk->FailAfterOperations(MemoryFileSystem::kUnlimited);
      std::string error = Restart();
      if (has_faults && error.starts_with("cannot sync")) error = Restart();
      ASSERT_EQ(error, "");

      const Contents actual = ReplayContents(*store);
      if (has_faults) {
        for (uint64_t key = 0; key < 10; ++key) {
          ASSERT_TRUE(IsGroupPrefixState(actual, durable, key)) << "group " << key;
        }
      } else {
        ASSERT_TRUE(IsPrefixState(actual, durable));
      }
      model_ = actual;
      operations_.clear();
    }
    disk->SetCapacity(MemoryFileSystem::kUnlimited);
    ASSERT_TRUE(executor.RunUntilIdle());
    EXPECT_TRUE(ReplayContents(*store) == model_);
  }

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Contents model_;
  std::vector<Operation> operations_;
  std::vector<std::pair<PayloadRef, std::string>> held_payloads_;
};

TEST_P(CrashTest, RecoversAPrefixWithEveryDurableOperation) { RunCrashCycles(false); }

TEST_P(CrashTest, SurvivesFailedSyncsAndAFullDisk) { RunCrashCycles(true); }

TEST_P(CrashTest, RecoversAPrefixOfDirectWrites) {
  options.min_direct_segment_bytes = 0;
  ASSERT_EQ(Restart(), "");
  RunCrashCycles(false);
}

TEST_P(CrashTest, DirectWritesSurviveFailedSyncsAndAFullDisk) {
  options.min_direct_segment_bytes = 0;
  ASSERT_EQ(Restart(), "");
  RunCrashCycles(true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, testing::Range(0, 40));

}  // namespace
}  // namespace coflow

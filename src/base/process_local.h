#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>

namespace coflow {

// Returns this process's instance of T, which is created at the first call and never destroyed, so
// that detached threads can use it during exit. A forked child gets a new instance: the parent's
// may refer to threads that do not exist in the child, or hold a mutex that one of them locked.
template <typename T>
T& GetProcessLocal() {
  static std::atomic<T*> instance = nullptr;
  T* current = instance.load();
  if (current != nullptr) return *current;
  pthread_atfork(nullptr, nullptr, [] { instance = nullptr; });
  auto created = std::make_unique<T>();
  return instance.compare_exchange_strong(current, created.get()) ? *created.release() : *current;
}

}  // namespace coflow

package coflow;

import java.lang.ref.Cleaner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Owns a coflow_request until its answer. The monitor guards every field, and no native call that
 * holds it runs a callback or waits for one.
 */
final class RequestHandle {
  private static final byte[] DROPPED_MESSAGE =
      "the handler dropped the request without an answer".getBytes(StandardCharsets.UTF_8);
  // By the address of each unanswered request that has a cancel callback.
  private static final Map<Long, CompletableFuture<Void>> CANCELLATIONS = new ConcurrentHashMap<>();
  private static volatile Thread cancellationThread;
  // An answer waits for a native cancel callback. If that ran the application's code, a lock that
  // both need would deadlock them.
  private static final Executor CANCELLATION_EXECUTOR = Executors.newSingleThreadExecutor(task -> {
    Thread thread = new Thread(task, "coflow-cancellation");
    thread.setDaemon(true);
    cancellationThread = thread;
    return thread;
  });

  private long address;
  // A cancel callback runs with the monitor of this future.
  private CompletableFuture<Void> cancellation;
  private List<Runnable> cancelCallbacks; // Null until the first one is added.
  private Cleaner.Cleanable cleanable;

  RequestHandle(long address) {
    this.address = address;
  }

  static boolean isInCancelCallback() {
    return Thread.currentThread() == cancellationThread;
  }

  /** Returns the address that the caller must answer, or 0 if the request has its answer. */
  synchronized long take() {
    long taken = address;
    if (taken == 0) {
      return 0;
    }
    if (cancellation != null) {
      CANCELLATIONS.remove(taken);
    }
    address = 0;
    if (cleanable != null) {
      cleanable.clean();
    }
    return taken;
  }

  /** Returns an address for Native.releaseRequest, or 0 if the request has its answer. */
  synchronized long retain() {
    Native.retainRequest(address);
    return address;
  }

  void fail(ErrorCode code, byte[] message) {
    long taken = take();
    if (taken != 0) {
      Native.failRequest(taken, code.toNumber(), message);
    }
  }

  /** Fails the request if {@code owner} is garbage-collected before the answer. */
  synchronized void failWhenUnreachable(Request owner) {
    if (address != 0) {
      cleanable = Native.CLEANER.register(owner, () -> fail(ErrorCode.INTERNAL, DROPPED_MESSAGE));
    }
  }

  synchronized boolean isCancelled() {
    return address == 0 || Native.isRequestCancelled(address);
  }

  void addCancelCallback(Runnable callback) {
    long retained = 0;
    CompletableFuture<Void> future;
    synchronized (this) {
      if (address == 0) {
        return;
      }
      if (cancellation == null) {
        cancellation = new CompletableFuture<>();
        CANCELLATIONS.put(address, cancellation);
        cancelCallbacks = new ArrayList<>();
        retained = retain();
      }
      cancelCallbacks.add(callback);
      future = cancellation;
    }
    if (retained != 0) {
      try {
        Native.watchCancellation(retained);
      } finally {
        Native.releaseRequest(retained);
      }
    }
    future.thenRunAsync(() -> runCancelCallbacks(future), CANCELLATION_EXECUTOR);
  }

  private void runCancelCallbacks(CompletableFuture<Void> future) {
    synchronized (future) {
      takeCancelCallbacks().forEach(Runnable::run);
    }
  }

  /** Waits for a running cancel callback, and then clears the current thread's interrupt. */
  void clearInterrupt() {
    CompletableFuture<Void> future;
    synchronized (this) {
      future = cancellation;
    }
    if (future == null) {
      Thread.interrupted();
      return;
    }
    synchronized (future) {
      Thread.interrupted();
    }
  }

  /** Returns the callbacks that have not started, in their order, or none after the answer. */
  private synchronized List<Runnable> takeCancelCallbacks() {
    List<Runnable> callbacks = address == 0 ? List.of() : List.copyOf(cancelCallbacks);
    cancelCallbacks.clear();
    return callbacks;
  }

  /** The native library calls this method. */
  private static void handleCancellation(long address) {
    CompletableFuture<Void> future = CANCELLATIONS.remove(address);
    if (future != null) {
      future.complete(null);
    }
  }
}

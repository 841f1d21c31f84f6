package coflow;

import static coflow.Conversions.requireNonNull;

import java.lang.ref.Cleaner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Owns a coflow_request until its answer. The monitor guards every field, and no native call that
 * holds it runs a callback or waits for one.
 */
final class RequestHandle implements Watchdog.Entry {
  // A handler that has not answered this long after the deadline has probably dropped the request.
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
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
  private Long cancellationKey; // Boxed, because an answer must work with a full heap.
  private List<Runnable> cancelCallbacks; // Null until the first one is added.
  private Cleaner.Cleanable cleanable;
  private volatile long deadlineNanos;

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
      CANCELLATIONS.remove(cancellationKey);
    }
    address = 0;
    if (cleanable != null) {
      cleanable.clean();
      Watchdog.remove(this);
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

  void fail(ErrorCode code, String message) {
    String text = requireNonNull("message", message).replace('\0', '\uFFFD');
    fail(requireNonNull("code", code), text.getBytes(StandardCharsets.UTF_8));
  }

  void fail(Throwable error) {
    boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
    Throwable cause = isWrapper ? Objects.requireNonNullElse(error.getCause(), error) : error;
    if (requireNonNull("error", cause) instanceof CoflowException exception) {
      fail(exception.getCode(), Objects.toString(exception.getMessage(), ""));
    } else {
      fail(ErrorCode.INTERNAL, "the handler threw " + cause);
    }
  }

  /**
   * Fails the request if {@code owner} is garbage-collected before the answer. A service whose
   * workers are all held allocates nothing, so the worker must not wait for that collection.
   */
  synchronized void watchUntilAnswered(Request owner) {
    if (address != 0) {
      cleanable = Native.CLEANER.register(owner, () -> fail(ErrorCode.INTERNAL, DROPPED_MESSAGE));
      deadlineNanos = owner.getDeadlineNanos();
      Watchdog.add(this);
    }
  }

  @Override
  public void check(long nowNanos) {
    if (nowNanos - deadlineNanos >= ANSWER_TIMEOUT_NANOS) {
      freeWorkerIfCancelled();
      if (!repeatCancellation()) {
        Watchdog.remove(this);
      }
    }
  }

  /** Returns whether a cancel callback has yet to run. A full heap may have prevented its start. */
  private synchronized boolean repeatCancellation() {
    if (address == 0 || cancellation == null) {
      return false;
    }
    handleCancellation(address);
    if (cancelCallbacks.isEmpty()) {
      return false;
    }
    CompletableFuture<Void> future = cancellation;
    CANCELLATION_EXECUTOR.execute(() -> runCancelCallbacks(future));
    return true;
  }

  boolean isCancelled() {
    synchronized (this) {
      if (address == 0) {
        return true;
      }
      if (!Native.isRequestCancelled(address)) {
        return false;
      }
    }
    freeWorkerIfCancelled(); // The handler may now return without an answer.
    return true;
  }

  private void freeWorkerIfCancelled() {
    long retained = retain();
    if (retained != 0) {
      try {
        Native.freeWorkerIfCancelled(retained);
      } finally {
        Native.releaseRequest(retained);
      }
    }
  }

  /** The handle must not refer to its Request, because CANCELLATIONS keeps the handle reachable. */
  void addCancelCallback(Runnable callback) {
    long retained = 0;
    CompletableFuture<Void> future;
    synchronized (this) {
      if (address == 0) {
        return;
      }
      if (cancellation == null) {
        cancellationKey = address;
        cancelCallbacks = new ArrayList<>();
        cancellation = new CompletableFuture<>();
        CANCELLATIONS.put(cancellationKey, cancellation);
        cancelCallbacks.add(callback);
        retained = retain();
      } else {
        cancelCallbacks.add(callback);
      }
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
      for (Runnable callback : takeCancelCallbacks()) {
        try {
          callback.run();
        } catch (Throwable error) {
          fail(error);
        }
      }
    }
    freeWorkerIfCancelled();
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

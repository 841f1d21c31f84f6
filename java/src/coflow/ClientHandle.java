package coflow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** Owns a coflow_client, and frees it only when no native call uses it. */
final class ClientHandle {
  private static final int EXIT_TIMEOUT_SECONDS = 11; // Just beyond the timeout of a drain.

  private final long address;
  // Each call holds the read lock. The write lock is taken once, and never released.
  private final StampedLock lock = new StampedLock();
  private final AtomicBoolean isCloseRequested = new AtomicBoolean();
  private final CompletableFuture<Void> freed = new CompletableFuture<>();
  private volatile boolean isShutDown;
  // The last check of the Watchdog at which one of the client's callbacks was stalled.
  long lastStallNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  ClientHandle(long address) {
    this.address = address;
  }

  /** Passes the client's address to {@code function}, or throws if the client is closed. */
  long call(LongUnaryOperator function) {
    long stamp = isShutDown ? 0 : lock.tryReadLock();
    if (stamp == 0) {
      throw new CoflowException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
    try {
      return function.applyAsLong(address);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  void run(LongConsumer function) {
    call(client -> {
      function.accept(client);
      return 0;
    });
  }

  void close() {
    if (!isCloseRequested.getAndSet(true)) {
      Thread thread = new Thread(this::free, "coflow-close");
      thread.setDaemon(false);
      thread.start();
    }
    if (Native.isInCallback() || Native.isInHandler() || RequestHandle.isInCancelCallback()) {
      return; // It would wait for itself.
    }
    // A handler or a callback that has called System.exit never returns.
    (isJvmExiting() ? freed.copy().completeOnTimeout(null, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    : freed)
        .join();
  }

  private static boolean isJvmExiting() {
    try {
      Runtime.getRuntime().removeShutdownHook(new Thread());
      return false;
    } catch (IllegalStateException error) {
      return true;
    }
  }

  private void free() {
    // Handlers may start nested gathers until the services have drained.
    Native.shutDownClient(address);
    isShutDown = true;
    lock.writeLock();
    Native.closeClient(address);
    freed.complete(null);
  }
}

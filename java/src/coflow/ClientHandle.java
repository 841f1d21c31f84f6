package coflow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** Owns a coflow_client, and frees it only when no native call uses it. */
final class ClientHandle {
  private final long address;
  // Each call holds the read lock. The write lock is taken once, and never released.
  private final StampedLock lock = new StampedLock();
  private final AtomicBoolean isCloseRequested = new AtomicBoolean();
  private final CompletableFuture<Void> freed = new CompletableFuture<>();
  private volatile boolean isShutDown;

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
    // A callback or a handler would wait for itself.
    boolean canWait = !Native.isInCallback() && !Native.isInHandler();
    if (!isCloseRequested.getAndSet(true)) {
      if (canWait) {
        free();
      } else {
        Thread thread = new Thread(this::free, "coflow-close");
        thread.setDaemon(false);
        thread.start();
      }
    }
    if (canWait) {
      freed.join();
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

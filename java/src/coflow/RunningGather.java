package coflow;

import static coflow.Conversions.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Connects the callbacks of one gather to its future, and owns its coflow_gather_handle. */
final class RunningGather<T> implements Watchdog.Entry {
  // A callback that waits at this many consecutive checks is stalled.
  private static final int STALL_CHECK_COUNT = 4;

  private final GatherFuture<T> outcome = new GatherFuture<>();
  private final CompletableFuture<T> future = outcome.get();
  private final List<Reply> replies; // Null if the gather streams them.
  private final Consumer<Reply> onReply;
  private final Consumer<GatherUpdate> onUpdate;
  private final Function<GatherUpdate, T> createResult;
  // The monitor guards both. No native call that holds it runs a callback or waits for one.
  private long handle;
  private boolean hasEnded;
  // For the Watchdog. A concurrent notice can overlap a reply, so each has its own thread.
  private ClientHandle client;
  private long deadlineNanos;
  private volatile Thread replyThread;
  private volatile Thread updateThread;
  private int waitingCheckCount;

  private RunningGather(List<Reply> replies, Consumer<Reply> onReply,
      Consumer<GatherUpdate> onUpdate, Function<GatherUpdate, T> createResult) {
    this.replies = replies;
    this.onReply = onReply;
    this.onUpdate = onUpdate;
    this.createResult = createResult;
  }

  static RunningGather<GatherResult> createCollecting() {
    List<Reply> replies = new ArrayList<>();
    return new RunningGather<>(
        replies, replies::add, null, last -> new GatherResult(last, replies));
  }

  /** {@code onUpdate} may be null. */
  static RunningGather<GatherUpdate> createStreaming(
      Consumer<Reply> onReply, Consumer<GatherUpdate> onUpdate) {
    return new RunningGather<>(null, requireNonNull("onReply", onReply), onUpdate, last -> last);
  }

  CompletableFuture<T> start(ClientHandle owner, GatherOptions options) {
    Request parent = requireNonNull("options", options).getParent();
    client = owner;
    deadlineNanos = options.computeDeadlineNanos(System.nanoTime());
    // Whatever completes the future early, such as cancel or orTimeout, ends the gather.
    future.whenComplete((result, error) -> cancel());
    boolean hasStarted = false;
    try {
      Watchdog.add(this);
      byte[] encoded = options.encode();
      LongUnaryOperator startWithParent = parentAddress -> startNative(encoded, parentAddress);
      setHandle(
          parent == null ? startWithParent.applyAsLong(0) : parent.callAsParent(startWithParent));
      hasStarted = true;
    } catch (CoflowException error) {
      future.completeExceptionally(error);
    } finally {
      if (!hasStarted) {
        Watchdog.remove(this);
      }
    }
    return future;
  }

  private long startNative(byte[] options, long parent) {
    return client.call(address
        -> Native.startGather(address, options, parent, this, replies == null, onUpdate != null));
  }

  /**
   * A stalled callback may be waiting for this gather in a way that CallbackSafeFuture cannot see,
   * as with allOf. The gather fails only after its deadline, when it can no longer be complete.
   */
  @Override
  public void check(long nowNanos) {
    waitingCheckCount =
        isWaiting(replyThread) || isWaiting(updateThread) ? waitingCheckCount + 1 : 0;
    if (waitingCheckCount >= STALL_CHECK_COUNT) {
      client.lastStallNanos = nowNanos;
    }
    boolean isClientStalled = nowNanos - client.lastStallNanos < 2 * Watchdog.INTERVAL_NANOS;
    if (isClientStalled && nowNanos - deadlineNanos >= 0 && !future.isDone()) {
      // The future's own stages may wait too, which the common pool tolerates.
      ForkJoinPool.commonPool().execute(
          ()
              -> outcome.fail(new IllegalStateException(
                  "a callback has blocked the client beyond this gather's deadline; "
                  + "wait on another thread, as with thenApplyAsync")));
    }
  }

  private static boolean isWaiting(Thread thread) {
    Thread.State state = thread == null ? null : thread.getState();
    return state == Thread.State.WAITING || state == Thread.State.BLOCKED;
  }

  /** The gather can end before the call that starts it has returned. */
  private synchronized void setHandle(long newHandle) {
    handle = newHandle;
    if (hasEnded) {
      freeHandle();
    } else if (future.isDone()) {
      cancel();
    }
  }

  private synchronized void freeHandle() {
    hasEnded = true;
    Native.freeGather(handle);
    handle = 0;
  }

  private synchronized void cancel() {
    if (handle != 0) {
      Native.cancelGather(handle);
    }
  }

  private <V> void runCallback(Consumer<V> callback, V value) {
    if (callback == null || future.isDone()) {
      return;
    }
    try {
      callback.accept(value);
    } catch (Throwable error) {
      fail(error);
    }
  }

  private void fail(Throwable error) {
    if (replies != null && !future.isDone()) {
      replies.clear(); // They may fill the heap.
    }
    outcome.fail(error);
  }

  // The native library calls the remaining methods.

  private void handleReplies(int replyCount, ByteBuffer buffer, byte[] separatePayload) {
    replyThread = Thread.currentThread();
    try {
      RecordReader record = new RecordReader(buffer, separatePayload);
      for (int index = 0; index < replyCount; index++) {
        runCallback(onReply, new Reply(record));
      }
    } finally {
      replyThread = null;
    }
  }

  private void handleUpdate(GatherUpdate update, boolean isFinal) {
    updateThread = Thread.currentThread();
    try {
      if (isFinal) {
        freeHandle();
      }
      runCallback(onUpdate, update);
      if (isFinal) {
        future.complete(createResult.apply(update));
        Watchdog.remove(this);
      }
    } finally {
      updateThread = null;
    }
  }

  private void handleError(Throwable error, boolean isFinal) {
    updateThread = Thread.currentThread();
    try {
      if (isFinal) {
        freeHandle();
      }
      fail(error);
    } finally {
      updateThread = null;
      if (isFinal) {
        Watchdog.remove(this);
      }
    }
  }
}

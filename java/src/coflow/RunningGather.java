package coflow;

import static coflow.Conversions.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Connects the callbacks of one gather to its future, and owns its coflow_gather_handle. */
final class RunningGather<T> {
  private final CompletableFuture<T> future = new CallbackSafeFuture<>();
  private final boolean isStreaming;
  private final Consumer<Reply> onReply;
  private final Consumer<GatherUpdate> onUpdate;
  private final Function<GatherUpdate, T> createResult;
  // The monitor guards both. No native call that holds it runs a callback or waits for one.
  private long handle;
  private boolean hasEnded;

  private RunningGather(boolean isStreaming, Consumer<Reply> onReply,
      Consumer<GatherUpdate> onUpdate, Function<GatherUpdate, T> createResult) {
    this.isStreaming = isStreaming;
    this.onReply = onReply;
    this.onUpdate = onUpdate;
    this.createResult = createResult;
  }

  static RunningGather<GatherResult> createCollecting() {
    List<Reply> replies = new ArrayList<>();
    return new RunningGather<>(false, replies::add, null, last -> new GatherResult(last, replies));
  }

  /** {@code onUpdate} may be null. */
  static RunningGather<GatherUpdate> createStreaming(
      Consumer<Reply> onReply, Consumer<GatherUpdate> onUpdate) {
    return new RunningGather<>(true, requireNonNull("onReply", onReply), onUpdate, last -> last);
  }

  CompletableFuture<T> start(ClientHandle client, GatherOptions options) {
    Request parent = requireNonNull("options", options).getParent();
    try {
      byte[] encoded = options.encode();
      LongUnaryOperator startWithParent =
          parentAddress -> startNative(client, encoded, parentAddress);
      setHandle(
          parent == null ? startWithParent.applyAsLong(0) : parent.callAsParent(startWithParent));
      // Whatever completes the future early, such as cancel or orTimeout, ends the gather.
      future.whenComplete((result, error) -> cancel());
    } catch (CoflowException error) {
      future.completeExceptionally(error);
    }
    return future;
  }

  private long startNative(ClientHandle client, byte[] options, long parent) {
    return client.call(address
        -> Native.startGather(address, options, parent, this, isStreaming, onUpdate != null));
  }

  /** The gather can end before the call that starts it has returned. */
  private synchronized void setHandle(long newHandle) {
    handle = newHandle;
    if (hasEnded) {
      freeHandle();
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
      future.completeExceptionally(error);
    }
  }

  // The native library calls the remaining methods.

  private void handleReplies(int replyCount, ByteBuffer buffer, byte[] separatePayload) {
    RecordReader record = new RecordReader(buffer, separatePayload);
    for (int index = 0; index < replyCount; index++) {
      runCallback(onReply, new Reply(record));
    }
  }

  private void handleUpdate(GatherUpdate update, boolean isFinal) {
    if (isFinal) {
      freeHandle();
    }
    runCallback(onUpdate, update);
    if (isFinal) {
      future.complete(createResult.apply(update));
    }
  }

  private void handleError(Throwable error, boolean isFinal) {
    if (isFinal) {
      freeHandle();
    }
    future.completeExceptionally(error);
  }
}

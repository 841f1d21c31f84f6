package coflow;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Connects the callbacks of one gather to its future, and owns its coflow_gather_handle. */
final class RunningGather<T> {
  private final CompletableFuture<T> future = new CallbackSafeFuture<>();
  private final Consumer<Reply> onReply;
  private final Consumer<GatherUpdate> onUpdate;
  private final Function<GatherUpdate, T> createResult;
  // The monitor guards both. No native call that holds it runs a callback or waits for one.
  private long handle;
  private boolean hasEnded;

  /** {@code onUpdate} may be null. */
  RunningGather(Consumer<Reply> onReply, Consumer<GatherUpdate> onUpdate,
      Function<GatherUpdate, T> createResult) {
    this.onReply = onReply;
    this.onUpdate = onUpdate;
    this.createResult = createResult;
  }

  CompletableFuture<T> start(ClientHandle client, GatherOptions options) {
    Request parent = options.getParent();
    try {
      setHandle(client.call(address
          -> parent == null
              ? Native.startGather(address, options, 0, this, onUpdate != null)
              : parent.callAsParent(parentAddress
                  -> Native.startGather(address, options, parentAddress, this, onUpdate != null))));
      // Whatever completes the future early, such as cancel or orTimeout, ends the gather.
      future.whenComplete((result, error) -> cancel());
    } catch (CoflowException error) {
      future.completeExceptionally(error);
    }
    return future;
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

  private void handleReply(int shardIndex, int host, int errorCode, byte[] bytes) {
    runCallback(onReply, new Reply(shardIndex, host, errorCode, bytes));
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

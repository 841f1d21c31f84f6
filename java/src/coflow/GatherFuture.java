package coflow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The future of a gather, with a way to fail it that allocates nothing. */
final class GatherFuture<T> {
  private static final CompletableFuture<?> OUT_OF_MEMORY = CompletableFuture.failedFuture(
      new CompletionException(new OutOfMemoryError("the Java heap has no room for the gather")));

  static {
    // The first run of this code allocates, while the JVM links it.
    GatherFuture<Void> sample = new GatherFuture<>();
    sample.get().whenComplete((result, error) -> {});
    sample.trigger.complete(null);
    sample.fail(new OutOfMemoryError());
  }

  private final CompletableFuture<Void> trigger = new CallbackSafeFuture<>();
  // A composed stage reuses the failure of another, whereas completeExceptionally allocates one.
  @SuppressWarnings("unchecked")
  private final CompletableFuture<T> future =
      trigger.thenCompose(ignored -> (CompletableFuture<T>) OUT_OF_MEMORY);

  CompletableFuture<T> get() {
    return future;
  }

  /** With a full heap, the future fails with an OutOfMemoryError in place of {@code error}. */
  void fail(Throwable error) {
    try {
      future.completeExceptionally(error);
    } finally {
      trigger.complete(null);
    }
  }
}

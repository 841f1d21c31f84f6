package coflow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that refuses to block a callback, whose thread would have to complete it. */
class CallbackSafeFuture<T> extends CompletableFuture<T> {
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new CallbackSafeFuture<>();
  }

  @Override
  public T join() {
    checkWaitIsAllowed();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkWaitIsAllowed();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitIsAllowed();
    return super.get(timeout, unit);
  }

  private void checkWaitIsAllowed() {
    if (!isDone()) {
      Native.checkWaitIsAllowed("a wait for a gather");
    }
  }
}

package coflow;

import static coflow.Conversions.convertDuration;
import static coflow.Conversions.encodePath;
import static coflow.Conversions.encodeText;
import static coflow.Conversions.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Calls and serves gathers, through the host's daemon or through a node inside this process.
 *
 * <p>Every method is thread-safe, and reports an error as a {@link CoflowException}. A
 * <em>callback</em> is a consumer of {@link #streamGather}, or a stage without an executor that
 * depends on a gather's future. Callbacks run on a thread of the library, and must not block.
 */
public final class Client implements AutoCloseable {
  private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private final ClientHandle handle;

  private Client(long address) {
    handle = new ClientHandle(address);
  }

  /** Connects to the daemon at $COFLOW_SOCKET, or else at /run/coflow/coflowd.sock. */
  public static Client connect() {
    return new Client(Native.connect(null));
  }

  public static Client connect(Path socketPath) {
    return new Client(Native.connect(encodePath("socketPath", socketPath)));
  }

  /** Runs the host's node in this process, in place of coflowd, until the client is closed. */
  public static Client startEmbedded(EmbeddedOptions options) {
    return new Client(Native.startEmbedded(requireNonNull("options", options).encode()));
  }

  /** The same for a node that joins a cluster without a cluster file. */
  public static Client joinCluster(JoinOptions options) {
    return new Client(Native.joinCluster(requireNonNull("options", options).encode()));
  }

  public int getHostId() {
    return (int) handle.call(Native::getHostId);
  }

  /** Returns the id of the host that has {@code name}. It waits for the daemon. */
  public int findHost(String name) {
    Native.checkWaitIsAllowed("findHost");
    return (int) handle.call(client -> Native.findHost(client, encodeText("name", name)));
  }

  /**
   * Sends a request to each shard, and collects the replies.
   *
   * <p>The future completes normally whether the gather is complete or missed. It fails if the
   * gather is refused or the client is closed. Cancelling the future, or completing it in any other
   * way, cancels the gather.
   */
  public CompletableFuture<GatherResult> gather(GatherOptions options) {
    return RunningGather.createCollecting().start(handle, options);
  }

  /**
   * As {@link #gather}, but passes each shard's result to {@code onReply} when it arrives. If that
   * throws, the gather is cancelled and the future fails with the exception.
   */
  public CompletableFuture<GatherUpdate> streamGather(
      GatherOptions options, Consumer<Reply> onReply) {
    return RunningGather.createStreaming(onReply, null).start(handle, options);
  }

  /** Also passes each change of the status to {@code onUpdate}, including a notice of risk. */
  public CompletableFuture<GatherUpdate> streamGather(
      GatherOptions options, Consumer<Reply> onReply, Consumer<GatherUpdate> onUpdate) {
    requireNonNull("onUpdate", onUpdate);
    return RunningGather.createStreaming(onReply, onUpdate).start(handle, options);
  }

  /**
   * Declares that the {@code onUpdate} consumers of later gathers are thread-safe. An update that
   * is at risk may then overlap other callbacks instead of waiting for them.
   */
  public void allowConcurrentNotices() {
    handle.run(Native::allowConcurrentNotices);
  }

  /** Registers {@code handler} for the calls by host to {@code service}. */
  public void serve(String service, Handler handler) {
    serve(service, new ServeOptions(), handler);
  }

  /**
   * Registers {@code handler} until {@link #stopServing} or {@link #close}, also across restarts of
   * the daemon. It returns once other hosts can find the shards, and the handler can run before
   * that. The library's threads are daemon threads, so they do not keep the JVM alive.
   */
  public void serve(String service, ServeOptions options, Handler handler) {
    byte[] name = encodeText("service", service);
    byte[] encoded = requireNonNull("options", options).encode();
    requireNonNull("handler", handler);
    Native.checkWaitIsAllowed("serve");
    handle.run(client -> Native.serve(client, name, encoded, handler));
  }

  /**
   * Changes a registration that has shard ids or a version. It returns once other hosts know the
   * change, and the requests for the shards or the version that it removes are answered, or 10 s
   * have passed.
   */
  public void updateService(String service, ServiceUpdate update) {
    byte[] name = encodeText("service", service);
    byte[] encoded = requireNonNull("update", update).encode();
    Native.checkWaitIsAllowed("updateService");
    handle.run(client -> Native.updateService(client, name, encoded));
  }

  /** Stops {@code service} with a timeout of 10 s. */
  public void stopServing(String service) {
    stopServing(service, DEFAULT_DRAIN_TIMEOUT);
  }

  /**
   * Sends new requests to other replicas, and cancels those that are unanswered after {@code
   * timeout}. It waits for the handlers, unless it is called from a handler or a callback.
   */
  public void stopServing(String service, Duration timeout) {
    stopRegistrations(service, null, timeout);
  }

  /** The same for only the registrations that have {@code version}. */
  public void stopServingVersion(String service, String version, Duration timeout) {
    stopRegistrations(service, encodeText("version", version), timeout);
  }

  /**
   * Stops every service as {@link #stopServing} does, and then fails the unfinished gathers with
   * {@link ErrorCode#UNAVAILABLE}. Each call waits for that work, except in a handler or a
   * callback. While the JVM exits, it waits at most 11 s.
   */
  @Override
  public void close() {
    handle.close();
  }

  private void stopRegistrations(String service, byte[] version, Duration timeout) {
    byte[] name = encodeText("service", service);
    long timeoutNanos = convertDuration("timeout", timeout);
    // A worker waits for a running cancel callback, so that callback must not wait for the workers.
    boolean mayWait = !RequestHandle.isInCancelCallback();
    handle.run(client -> Native.stopServing(client, name, version, timeoutNanos, mayWait));
  }
}

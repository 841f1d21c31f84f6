package coflow;

import static coflow.Conversions.decodeText;
import static coflow.Conversions.requireNonNull;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.LongUnaryOperator;

/**
 * One request, as its handler receives it. Every method is thread-safe. The first answer counts,
 * and later ones do nothing. A request that is garbage-collected without an answer fails.
 */
public final class Request {
  private final RequestHandle handle;
  private final byte[] payload;
  private final long shardId;
  private final int shardIndex;
  private final long deadlineNanos;
  private final long coflowId;
  private final int callerHost;
  private final int callerUid;
  private final byte[] version;
  private final byte[][] metadata; // Keys and values alternate.

  private Request(RecordReader record) {
    handle = new RequestHandle(record.readLong());
    shardId = record.readLong();
    shardIndex = record.readInt();
    deadlineNanos = record.readLong();
    coflowId = record.readLong();
    callerHost = record.readInt();
    callerUid = record.readInt();
    metadata = new byte[2 * record.readInt()][];
    for (int index = 0; index < metadata.length; index++) {
      metadata[index] = record.readBlock();
    }
    version = record.readBlock();
    payload = record.readBlock();
  }

  /** Returns a new view of the request's bytes, which is backed by an array. */
  public ByteBuffer getPayload() {
    return ByteBuffer.wrap(payload);
  }

  /** The id that the caller chose for the shard, or else its index. */
  public long getShardId() {
    return shardId;
  }

  /** The position of the shard in the caller's list. */
  public int getShardIndex() {
    return shardIndex;
  }

  /** The version for which the handler must answer. */
  public String getVersion() {
    return decodeText(version);
  }

  /** This host's estimate of the deadline, on the clock of {@link System#nanoTime}. */
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** The time until the deadline, which is negative after it. */
  public Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - System.nanoTime());
  }

  /** The label that the caller set with {@link GatherOptions#id}. */
  public long getCoflowId() {
    return coflowId;
  }

  public int getCallerHost() {
    return callerHost;
  }

  /** An unsigned number. */
  public int getCallerUid() {
    return callerUid;
  }

  /** The caller's pairs in their order. The keys are decoded as UTF-8. */
  public List<Map.Entry<String, ByteBuffer>> getMetadata() {
    List<Map.Entry<String, ByteBuffer>> pairs = new ArrayList<>();
    for (int index = 0; index < metadata.length; index += 2) {
      pairs.add(Map.entry(decodeText(metadata[index]), ByteBuffer.wrap(metadata[index + 1])));
    }
    return pairs;
  }

  /** The first value of {@code key}, decoded as UTF-8. */
  public Optional<String> findMetadata(String key) {
    return getMetadata()
        .stream()
        .filter(pair -> pair.getKey().equals(key))
        .findFirst()
        .map(pair -> decodeText(pair.getValue().array()));
  }

  /**
   * Whether an answer is useless, because the gather has ended, the client has lost its node, or
   * the request has been answered. Once it has returned true, the request holds no worker.
   */
  public boolean isCancelled() {
    return handle.isCancelled();
  }

  /**
   * Runs {@code callback} once if the request is cancelled before it is answered. The callbacks
   * that a request has by then run in the order of their addition. An answer before the first one
   * starts withdraws them, and the handler's worker takes its next request only after running ones.
   * All such callbacks of the process share one thread, so it must not block. If it throws, the
   * request fails.
   */
  public void addCancelCallback(Runnable callback) {
    handle.addCancelCallback(requireNonNull("callback", callback));
    Reference.reachabilityFence(this);
  }

  /** Answers with a copy of {@code reply}. */
  public void reply(byte[] reply) {
    sendArray(requireNonNull("reply", reply), 0, reply.length);
  }

  /**
   * Answers with a copy of the remaining bytes of {@code reply}, whose position stays unchanged.
   */
  public void reply(ByteBuffer reply) {
    ByteBuffer slice = requireNonNull("reply", reply).slice();
    if (slice.hasArray()) {
      sendArray(slice.array(), slice.arrayOffset(), slice.remaining());
      return;
    }
    long address = takeAddress();
    if (address != 0) {
      Native.replyWithBuffer(address, slice, slice.remaining());
    }
  }

  /** Answers without a copy. */
  public void reply(SharedPayload reply) {
    requireNonNull("reply", reply);
    long address = takeAddress();
    if (address != 0) {
      Native.replyWithSharedPayload(address, reply.getDirectBuffer(), reply.getSize());
    }
  }

  /** Answers with the value of {@code stage} once it completes, or fails with its exception. */
  public void replyWhenComplete(CompletionStage<ByteBuffer> stage) {
    requireNonNull("stage", stage).thenAccept(this::reply).exceptionally(error -> {
      fail(error);
      return null;
    });
  }

  /** Answers with an error, which becomes the shard's result unless another replica replies. */
  public void fail(ErrorCode code, String message) {
    handle.fail(code, message);
    Reference.reachabilityFence(this);
  }

  /** The same with the code of a {@link CoflowException}, or else {@link ErrorCode#INTERNAL}. */
  public void fail(Throwable error) {
    handle.fail(error);
    Reference.reachabilityFence(this);
  }

  /** Passes the request's address to {@code function}, during which any thread may answer it. */
  long callAsParent(LongUnaryOperator function) {
    long address = handle.retain();
    if (address == 0) {
      throw new CoflowException(ErrorCode.INVALID_ARGUMENT, "parent must be unanswered");
    }
    try {
      return function.applyAsLong(address);
    } finally {
      Native.releaseRequest(address);
      Reference.reachabilityFence(this);
    }
  }

  private void sendArray(byte[] array, int offset, int size) {
    long address = takeAddress();
    if (address != 0) {
      Native.replyWithArray(address, array, offset, size);
    }
  }

  private long takeAddress() {
    long address = handle.take();
    Reference.reachabilityFence(this); // The cleaner must not answer first.
    return address;
  }

  private void runHandler(Handler handler) {
    try {
      handler.handle(this);
    } catch (Throwable error) {
      fail(error);
    } finally {
      handle.clearInterrupt(); // An interrupt of this request must not reach the next one.
    }
    handle.watchUntilAnswered(this);
  }

  /**
   * The native library calls this method. It fails the request itself if this throws, so nothing
   * may be thrown once the handler has the request. It does the same if this returns false.
   */
  private static boolean dispatch(Handler handler, ByteBuffer buffer, byte[] separatePayload) {
    Request request = new Request(new RecordReader(buffer, separatePayload));
    try {
      try {
        request.runHandler(handler);
        return true;
      } catch (Throwable error) {
        return request.handle.take() == 0;
      }
    } catch (Throwable ignored) {
      return true; // The JVM cannot even make that call, so the caller's deadline ends the request.
    }
  }
}

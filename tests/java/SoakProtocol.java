import coflow.Client;
import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.Reply;
import coflow.Request;
import coflow.SharedPayload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The soak's requests, each of which selects a behavior of the handler and determines the reply.
 */
record SoakProtocol(Behavior behavior, long seed, int replySize) {
  static final String SERVICE = "soak";
  static final String AGGREGATOR = "soak-aggregator";
  static final long[] SHARD_IDS = {0, 1, 2, 3, 4, 5, 6, 7};
  private static final String THROWN_MESSAGE = "planted exception";
  private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(3, task -> {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    return thread;
  });

  enum Behavior {
    ARRAY,
    DIRECT_BUFFER,
    SHARED_PAYLOAD,
    RACING_ANSWERS,
    THROW,
    DROP,
    AWAIT_CANCELLATION
  }

  static SoakProtocol createRandom(Random random) {
    Behavior[] behaviors = Behavior.values();
    // Most requests have one of the first four behaviors, which reply.
    Behavior behavior = behaviors[random.nextInt(random.nextInt(8) == 0 ? behaviors.length : 4)];
    int maxSize = random.nextInt(300) == 0 ? 2_000_000 : random.nextInt(10) == 0 ? 20_000 : 2000;
    return new SoakProtocol(behavior, random.nextLong(), random.nextInt(maxSize));
  }

  static SoakProtocol decode(Request request) {
    ByteBuffer bytes = request.getPayload();
    return new SoakProtocol(Behavior.values()[bytes.get()],
        Long.parseLong(request.findMetadata("seed").orElseThrow()), bytes.getInt());
  }

  GatherOptions createOptions(String service) {
    return new GatherOptions(service)
        .request(ByteBuffer.allocate(5).put((byte) behavior.ordinal()).putInt(replySize).flip())
        .addMetadata("seed", Long.toString(seed));
  }

  ByteBuffer createReply(long shardId) {
    byte[] bytes = new byte[replySize];
    new SplittableRandom(seed + shardId).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  /** A shard's index is its id. */
  void verify(Reply reply) {
    if (reply.isSuccess() && !reply.getPayload().equals(createReply(reply.getShardIndex()))) {
      throw new AssertionError("wrong bytes in " + reply + " for " + this);
    }
    String message = reply.getError().map(Throwable::getMessage).orElse("");
    if (message.contains("the handler threw") && !message.contains(THROWN_MESSAGE)) {
      throw new AssertionError("unexpected exception in " + reply + " for " + this);
    }
  }

  static void handleRequest(Request request) {
    SoakProtocol protocol = decode(request);
    ByteBuffer reply = protocol.createReply(request.getShardId());
    switch (protocol.behavior()) {
      case ARRAY:
        request.reply(reply);
        Arrays.fill(reply.array(), (byte) 0);
        break;
      case DIRECT_BUFFER:
        request.reply(ByteBuffer.allocateDirect(reply.remaining()).put(reply).flip());
        break;
      case SHARED_PAYLOAD:
        request.reply(SharedPayload.copyOf(reply));
        break;
      case RACING_ANSWERS:
        EXECUTOR.execute(() -> request.reply(reply));
        EXECUTOR.execute(() -> request.addCancelCallback(() -> request.reply(reply)));
        EXECUTOR.execute(() -> request.reply(reply));
        break;
      case THROW:
        throw new IllegalStateException(THROWN_MESSAGE);
      case AWAIT_CANCELLATION:
        request.addCancelCallback(() -> request.fail(ErrorCode.MISSED, "cancelled"));
        break;
      default:
        break;
    }
  }

  /** Passes on the reply of one shard. Another thread may answer while the gather starts. */
  static void aggregate(Client client, Request request) {
    if (decode(request).behavior() == Behavior.RACING_ANSWERS) {
      EXECUTOR.execute(() -> handleRequest(request));
    }
    GatherOptions options = new GatherOptions(SERVICE)
                                .request(request.getPayload())
                                .shardIds(request.getShardId())
                                .parent(request);
    request.replyWhenComplete(client.gather(options).thenApply(result -> {
      if (result.getReplies().isEmpty()) {
        throw new CoflowException(ErrorCode.MISSED, result.toString());
      }
      return result.getReplies().get(0).getPayload();
    }));
  }
}

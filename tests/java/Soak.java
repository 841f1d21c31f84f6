import coflow.Client;
import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.GatherUpdate;
import coflow.Handler;
import coflow.Reply;
import coflow.ServeOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs callers and handlers under daemon restarts, cancellation, garbage collection, and stops and
 * closes from callbacks and handlers. It fails on a hang, a wrong byte or a leak. Usage: Soak
 * SECONDS [SEED]
 *
 * <p>Hosts 0 to 2 have daemons. Host 3 is embedded throughout, and host 4 starts and stops.
 */
public final class Soak {
  private static final int HANG_TIMEOUT_SECONDS = 90;
  private static final int MAX_PERIOD_SECONDS = 60;
  private static final int CALLER_THREAD_COUNT = 4;
  // What the bounded caches of the four long-lived clients can add after the first period. See
  // journal/memory-of-open-clients.md.
  private static final int MAX_OPEN_GROWTH_KIB = 40 << 10;
  private static final int MAX_MAPPING_GROWTH = 250;

  private interface Activity {
    void run(Random random) throws Exception;
  }

  private final TestCluster cluster;
  private final Random random;
  private final List<Client> clients = new ArrayList<>();
  private final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  private volatile boolean isRunning;

  private Soak(TestCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
  }

  public static void main(String[] arguments) throws Exception {
    // The threads of a failed run may be blocked, so the JVM would not exit by itself.
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      error.printStackTrace();
      Runtime.getRuntime().halt(1);
    });
    try (TestCluster cluster = new TestCluster(3, 2)) {
      new Soak(cluster, arguments.length > 1 ? Long.parseLong(arguments[1]) : 1)
          .run(Integer.parseInt(arguments[0]));
    }
  }

  private void run(int seconds) throws Exception {
    clients.addAll(List.of(
        cluster.connect(0), cluster.connect(1), cluster.connect(2), cluster.startEmbedded(3)));
    for (Client client : clients.subList(1, clients.size())) {
      client.serve(SoakProtocol.SERVICE,
          createServeOptions().concurrency(client.getHostId() == 1 ? 64 : 0),
          SoakProtocol::handleRequest);
      client.serve(SoakProtocol.AGGREGATOR, createServeOptions(),
          request -> SoakProtocol.aggregate(client, request));
    }
    int periodCount = Math.max(2, seconds / MAX_PERIOD_SECONDS);
    List<ResourceUsage> usages = new ArrayList<>();
    for (int period = 0; period < periodCount; period++) {
      runPeriod(Duration.ofSeconds(seconds).dividedBy(periodCount));
      verifyRecovery();
      usages.add(ResourceUsage.measure());
      System.out.println(usages.get(period) + " " + counts);
      verifyNoLeakWhileOpen(usages.get(0), usages.get(period));
    }
    clients.forEach(Client::close);
    ResourceUsage last = ResourceUsage.measure();
    System.out.println("After close: " + last);
    verifyNoLeakAfterClose(usages.get(0), last);
    for (String event :
        List.of("complete", "verified", "cancelled", "restarts", "closes", "stops")) {
      verify(counts.containsKey(event), "the run must have an event of the kind " + event);
    }
  }

  private static ServeOptions createServeOptions() {
    return new ServeOptions().shardIds(SoakProtocol.SHARD_IDS).threadCount(2);
  }

  /** The daemons restart on this thread, because they end with the thread that starts them. */
  private void runPeriod(Duration duration) throws Exception {
    List<Activity> activities = new ArrayList<>(Collections.nCopies(CALLER_THREAD_COUNT,
        source -> runGather(clients.get(source.nextInt(clients.size())), source, () -> {})));
    activities.add(source -> runTemporaryClient(source, true));
    activities.add(source -> runTemporaryClient(source, false));
    activities.add(source -> {
      Thread.sleep(source.nextInt(1000));
      System.gc();
    });
    isRunning = true;
    List<Thread> threads = activities.stream().map(this::startThread).toList();
    long endNanos = System.nanoTime() + duration.toNanos();
    do {
      Thread.sleep(random.nextInt(3000));
      int host = random.nextInt(3);
      cluster.stopDaemon(host, random.nextBoolean());
      cluster.startDaemon(host);
      count("restarts");
    } while (System.nanoTime() < endNanos);
    isRunning = false;
    for (Thread thread : threads) {
      thread.join(TimeUnit.SECONDS.toMillis(HANG_TIMEOUT_SECONDS));
      verify(!thread.isAlive(), "a thread hangs at " + Arrays.toString(thread.getStackTrace()));
    }
  }

  private Thread startThread(Activity activity) {
    Random source = new Random(random.nextLong());
    Thread thread = new Thread(() -> {
      try {
        while (isRunning) {
          activity.run(source);
        }
      } catch (Exception error) {
        throw new IllegalStateException(error);
      }
    });
    thread.start();
    return thread;
  }

  /** Calls and serves with a new client, until one of its callbacks or handlers closes it. */
  private void runTemporaryClient(Random source, boolean isEmbedded) throws Exception {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    try (Client client =
             isEmbedded ? cluster.startEmbedded(4) : cluster.connect(source.nextInt(3))) {
      AtomicBoolean isStopped = new AtomicBoolean(true);
      Runnable stopRarely = () -> {
        if (ThreadLocalRandom.current().nextInt(100) == 0) {
          client.close();
          count("closes");
        } else if (ThreadLocalRandom.current().nextInt(100) == 0) {
          stopService(client);
          isStopped.set(true);
        }
      };
      Handler handler = request -> {
        stopRarely.run();
        request.addCancelCallback(stopRarely);
        SoakProtocol.handleRequest(request);
      };
      while (isRunning) {
        if (isStopped.getAndSet(false)) {
          client.serve(SoakProtocol.SERVICE,
              createServeOptions().concurrency(source.nextInt(2) * 8), handler);
        }
        SoakProtocol protocol = SoakProtocol.createRandom(source);
        futures.add(client.gather(createOptions(protocol, source)));
        runGather(client, source, stopRarely);
        client.getHostId();
      }
    } catch (CoflowException error) {
      verify(error.getCode() == ErrorCode.UNAVAILABLE, "unexpected " + error);
    }
    verify(futures.stream().allMatch(CompletableFuture::isDone), "close must end every gather");
  }

  private void stopService(Client client) {
    try {
      client.stopServing(SoakProtocol.SERVICE, Duration.ofMillis(10));
      count("stops");
    } catch (CoflowException error) {
      verify(error.getCode() == ErrorCode.UNAVAILABLE, "unexpected " + error);
    }
  }

  private static GatherOptions createOptions(SoakProtocol protocol, Random source) {
    boolean hasReplies = protocol.behavior().compareTo(SoakProtocol.Behavior.DROP) < 0;
    GatherOptions options =
        protocol
            .createOptions(source.nextInt(4) == 0 ? SoakProtocol.AGGREGATOR : SoakProtocol.SERVICE)
            .shardIds(SoakProtocol.SHARD_IDS)
            .timeout(Duration.ofMillis(1 + source.nextInt(hasReplies ? 500 : 30)));
    if (source.nextInt(4) == 0) {
      options.shards(Collections.nCopies(SoakProtocol.SHARD_IDS.length, new int[] {1, 2, 3})
                         .toArray(int[][] ::new));
    }
    return options;
  }

  private void runGather(Client client, Random source, Runnable onCallback) throws Exception {
    SoakProtocol protocol = SoakProtocol.createRandom(source);
    GatherOptions options = createOptions(protocol, source);
    RuntimeException planted =
        source.nextInt(20) == 0 ? new IllegalStateException("planted") : null;
    List<Reply> streamedReplies = new ArrayList<>();
    CompletableFuture<? extends GatherUpdate> future =
        source.nextBoolean() ? client.gather(options) : client.streamGather(options, reply -> {
          onCallback.run();
          streamedReplies.add(reply);
          if (planted != null) {
            throw planted;
          }
        }, update -> onCallback.run());
    future.thenRun(onCallback);
    if (source.nextInt(10) == 0) {
      TimeUnit.MICROSECONDS.sleep(source.nextInt(2) * 1000);
      future.cancel(false);
    }
    try {
      GatherUpdate last = future.get(HANG_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      verifyReplies(protocol, last,
          last instanceof GatherResult result ? result.getReplies() : streamedReplies);
    } catch (CancellationException error) {
      count("cancelled");
    } catch (ExecutionException error) {
      boolean isUnavailable = error.getCause() instanceof CoflowException cause
          && cause.getCode() == ErrorCode.UNAVAILABLE;
      verify(isUnavailable || error.getCause() == planted, "unexpected " + error);
      count("failed");
    }
  }

  private void verifyReplies(SoakProtocol protocol, GatherUpdate last, List<Reply> replies) {
    replies.forEach(protocol::verify);
    long successCount = replies.stream().filter(Reply::isSuccess).count();
    verify(replies.stream().map(Reply::getShardIndex).distinct().count() == replies.size()
            && successCount == last.getReplyCount()
            && successCount + last.getAbsentShards().length == SoakProtocol.SHARD_IDS.length,
        replies + " disagree with " + last);
    count(last.isComplete() ? "complete" : "missed");
    counts.computeIfAbsent("verified", key -> new LongAdder()).add(successCount);
  }

  /** Once the faults stop, every client must reach the handlers of every host again. */
  private void verifyRecovery() throws Exception {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(HANG_TIMEOUT_SECONDS);
    for (Client client : clients) {
      GatherOptions options = new SoakProtocol(SoakProtocol.Behavior.ARRAY, 0, 10)
                                  .createOptions(SoakProtocol.SERVICE)
                                  .shards(new int[] {1}, new int[] {2}, new int[] {3})
                                  .shardIds(0, 1, 2)
                                  .timeout(Duration.ofSeconds(5));
      while (!client.gather(options)
                  .handle((last, error) -> last != null && last.isComplete())
                  .get()) {
        verify(System.nanoTime() < endNanos, "host " + client.getHostId() + " must recover");
        Thread.sleep(50);
      }
    }
  }

  /** Finds the leaks that close would free. */
  private static void verifyNoLeakWhileOpen(ResourceUsage first, ResourceUsage last) {
    verify(last.nativeHeapKib() < first.nativeHeapKib() + MAX_OPEN_GROWTH_KIB
            && last.mappingCount() < first.mappingCount() + MAX_MAPPING_GROWTH,
        "a leak in open clients from " + first + " to " + last);
  }

  /** The limits leave room for the JVM's own threads, compiled code and caches. */
  private static void verifyNoLeakAfterClose(ResourceUsage first, ResourceUsage last) {
    verify(last.heapKib() < first.heapKib() + (4 << 10)
            && last.nativeHeapKib() < first.nativeHeapKib() + (16 << 10)
            && last.sharedMemoryKib() <= first.sharedMemoryKib()
            && last.globalReferenceCount() <= first.globalReferenceCount()
            && last.threadCount() <= first.threadCount()
            && last.descriptorCount() <= first.descriptorCount(),
        "a leak from " + first + " to " + last);
  }

  private void count(String event) {
    counts.computeIfAbsent(event, key -> new LongAdder()).increment();
  }

  private static void verify(boolean condition, String message) {
    if (!condition) {
      throw new AssertionError(message);
    }
  }
}

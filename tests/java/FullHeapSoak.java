import coflow.Client;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.Reply;
import coflow.ServeOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs callers and handlers while another thread keeps filling the heap. Any call may throw an
 * OutOfMemoryError, but each gather must end, no byte may be wrong, and the clients must work again
 * and leak nothing. Usage, with a small heap: FullHeapSoak SECONDS [SEED]
 */
public final class FullHeapSoak {
  private static final long HANG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int CALLER_THREAD_COUNT = 3;
  // The JVM links code at its first use, which needs memory.
  private static final int WARM_UP_GATHER_COUNT = 300;

  private final List<Client> clients;
  private final AtomicLong verifiedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private volatile boolean isRunning = true;

  private FullHeapSoak(List<Client> clients) {
    this.clients = clients;
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      if (!(error instanceof OutOfMemoryError)) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
      }
    });
    try (TestCluster cluster = new TestCluster(2, 1)) {
      ResourceUsage first = ResourceUsage.measure();
      new FullHeapSoak(List.of(cluster.connect(0), cluster.connect(1), cluster.startEmbedded(2)))
          .run(Integer.parseInt(arguments[0]),
              new Random(arguments.length > 1 ? Long.parseLong(arguments[1]) : 1));
      verifyNoLeak(first);
    }
  }

  /** A leaked gather keeps a global reference, and a leaked request its client's descriptors. */
  private static void verifyNoLeak(ResourceUsage first) throws Exception {
    for (long startNanos = System.nanoTime();;) {
      ResourceUsage last = ResourceUsage.measure();
      if (last.descriptorCount() <= first.descriptorCount()
          && last.globalReferenceCount() <= first.globalReferenceCount()
          && last.heapKib() < first.heapKib() + (2 << 10)) {
        return;
      }
      if (System.nanoTime() - startNanos > HANG_TIMEOUT_NANOS) {
        throw new AssertionError("a leak from " + first + " to " + last);
      }
    }
  }

  private void run(int seconds, Random random) throws Exception {
    for (Client client : clients.subList(1, clients.size())) {
      ServeOptions options = new ServeOptions().shardIds(SoakProtocol.SHARD_IDS).threadCount(2);
      client.serve(
          SoakProtocol.AGGREGATOR, options, request -> SoakProtocol.aggregate(client, request));
      client.serve(SoakProtocol.SERVICE, options.concurrency(8), SoakProtocol::handleRequest);
    }
    for (int count = 0; count < WARM_UP_GATHER_COUNT; count++) {
      runGather(random);
    }
    HeapBallast.free();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < CALLER_THREAD_COUNT; index++) {
      Random source = new Random(random.nextLong());
      threads.add(new Thread(() -> runCaller(source)));
      threads.get(index).start();
    }
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (System.nanoTime() < endNanos || failedCount.get() == 0) {
      HeapBallast.fill();
      LockSupport.parkNanos(random.nextInt(300) * POLL_INTERVAL_NANOS);
      HeapBallast.free();
      LockSupport.parkNanos(random.nextInt(600) * POLL_INTERVAL_NANOS);
    }
    isRunning = false;
    for (Thread thread : threads) {
      thread.join();
    }
    verifyRecovery();
    clients.forEach(Client::close);
    System.out.println(verifiedCount + " verified replies and " + failedCount + " failed gathers");
  }

  private void runCaller(Random random) {
    while (isRunning) {
      try {
        runGather(random);
      } catch (OutOfMemoryError error) {
        failedCount.incrementAndGet();
      }
    }
  }

  private void runGather(Random random) {
    SoakProtocol protocol = SoakProtocol.createRandom(random);
    GatherOptions options =
        protocol
            .createOptions(random.nextInt(4) == 0 ? SoakProtocol.AGGREGATOR : SoakProtocol.SERVICE)
            .shardIds(SoakProtocol.SHARD_IDS)
            .timeout(Duration.ofMillis(1 + random.nextInt(300)));
    Client client = clients.get(random.nextInt(clients.size()));
    List<Reply> replies = new ArrayList<>();
    CompletableFuture<?> future =
        random.nextBoolean() ? client.gather(options) : client.streamGather(options, replies::add);
    if (random.nextInt(10) == 0) {
      future.cancel(false);
    }
    for (long startNanos = System.nanoTime(); !future.isDone();
         LockSupport.parkNanos(POLL_INTERVAL_NANOS)) {
      if (System.nanoTime() - startNanos > HANG_TIMEOUT_NANOS) {
        throw new AssertionError("a gather hangs: " + protocol);
      }
    }
    if (future.isCompletedExceptionally()) {
      failedCount.addAndGet(future.isCancelled() ? 0 : 1);
      return;
    }
    for (Reply reply :
        future.join() instanceof GatherResult result ? result.getReplies() : replies) {
      if (reply.isSuccess()) {
        protocol.verify(reply);
        verifiedCount.incrementAndGet();
      }
    }
  }

  /** Each service must answer again. */
  private void verifyRecovery() throws Exception {
    for (Client client : clients.subList(1, clients.size())) {
      GatherOptions options = new SoakProtocol(SoakProtocol.Behavior.ARRAY, 0, 10)
                                  .createOptions(SoakProtocol.SERVICE)
                                  .shards(new int[] {client.getHostId()})
                                  .shardIds(0)
                                  .timeout(Duration.ofSeconds(5));
      long startNanos = System.nanoTime();
      while (!clients.get(0).gather(options).get().isComplete()) {
        if (System.nanoTime() - startNanos > HANG_TIMEOUT_NANOS) {
          throw new AssertionError("host " + client.getHostId() + " must recover");
        }
        Thread.sleep(50);
      }
    }
  }
}

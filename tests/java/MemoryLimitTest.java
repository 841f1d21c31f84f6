import static org.junit.jupiter.api.Assertions.assertEquals;

import coflow.Client;
import coflow.GatherOptions;
import coflow.Reply;
import coflow.ServeOptions;
import coflow.SharedPayload;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Each test runs {@link Job} in a JVM of its own, which has little memory. */
class MemoryLimitTest extends ClusterFixture {
  private static final int SHARD_COUNT = 4000;
  private static final int REPLY_SIZE = 6000;

  private void runScenario(String option, String scenario) throws Exception {
    SharedPayload reply = SharedPayload.copyOf(ByteBuffer.allocate(REPLY_SIZE));
    server.serve(SERVICE, request -> request.reply(reply));
    server.serve("silent", request -> request.addCancelCallback(() -> request.reply(reply)));

    assertEquals(0, runJvm(option, Job.class, cluster.getSocketPath(0).toString(), scenario));
  }

  @Test
  void smallRepliesThatFillTheHeapFailTheirGather() throws Exception {
    runScenario("-Xmx16m", "collect");
  }

  @Test
  void consumerThatFillsTheHeapFailsItsGather() throws Exception {
    runScenario("-Xmx16m", "stream");
  }

  @Test
  void gatherFailsIfItsThreadCannotAttachToTheJvm() throws Exception {
    runScenario("-Xmx16m", "attach");
  }

  @Test
  void handlerThatFailsWithAFullHeapFreesItsWorker() throws Exception {
    runScenario("-Xmx16m", "serve");
  }

  @Test
  void oneCollectionFreesAnUnreachableSharedPayload() throws Exception {
    runScenario("-XX:MaxDirectMemorySize=16m", "replace");
  }

  /** It exits with 0 if the scenario has the expected result, and the client works afterwards. */
  static final class Job {
    private Job() {}

    public static void main(String[] arguments) throws Exception {
      GatherOptions wideOptions = createOptions().shards(
          Collections.nCopies(SHARD_COUNT, new int[] {1}).toArray(int[][] ::new));
      List<Reply> replies = new ArrayList<>(SHARD_COUNT);
      waitUntilDone(CompletableFuture.completedFuture(null)); // Linking its calls needs memory.
      try (Client client = Client.connect(Path.of(arguments[0]))) {
        switch (arguments[1]) {
          case "collect":
            verifyOutOfMemory(client.gather(wideOptions), replies::clear);
            break;
          case "stream":
            verifyOutOfMemory(client.streamGather(wideOptions, replies::add), replies::clear);
            break;
          case "attach":
            runWithFullHeap(client);
            break;
          case "serve":
            failHandlerWithFullHeap(client);
            break;
          default:
            ByteBuffer bytes = ByteBuffer.allocate(4 << 20);
            for (int count = 0; count < 20; count++) {
              SharedPayload.copyOf(bytes);
            }
        }
        System.exit(client.gather(createOptions()).join().isComplete() ? 0 : 1);
      }
    }

    /** The gather's final update is the first callback of the client's I/O thread. */
    private static void runWithFullHeap(Client client) throws InterruptedException {
      CompletableFuture<?> future = client.gather(
          new GatherOptions("silent").shards(new int[] {1}).timeout(Duration.ofSeconds(3)));
      HeapBallast.fill();
      waitUntilDone(future);
    }

    /**
     * The handler's exception is the first answer of the process, and must free the only worker.
     */
    private static void failHandlerWithFullHeap(Client client) throws InterruptedException {
      Error error = new OutOfMemoryError();
      client.serve("local", new ServeOptions().concurrency(1), request -> {
        if (request.getShardId() == 0) {
          request.addCancelCallback(() -> {});
          HeapBallast.fill();
          throw error;
        }
        request.reply(new byte[0]);
      });
      GatherOptions options = new GatherOptions("local").shards(new int[] {0}).timeout(TIMEOUT);
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      waitUntilDone(client.gather(options));
      if (System.nanoTime() >= deadlineNanos
          || !client.gather(options.shardIds(1)).join().isComplete()) {
        throw new AssertionError("the request has kept its worker");
      }
    }

    private static void waitUntilDone(CompletableFuture<?> future) throws InterruptedException {
      do {
        Thread.sleep(10);
      } while (!future.isDone());
      HeapBallast.free();
    }

    private static void verifyOutOfMemory(CompletableFuture<?> future, Runnable freeMemory) {
      try {
        future.join();
      } catch (CompletionException | OutOfMemoryError error) {
        freeMemory.run();
        if (future.handle((result, cause) -> String.valueOf(cause))
                .join()
                .contains("OutOfMemoryError")) {
          return;
        }
      }
      throw new AssertionError("expected an OutOfMemoryError, got " + future);
    }
  }
}

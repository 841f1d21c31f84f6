import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coflow.Client;
import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.Reply;
import coflow.Request;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test three daemons, a caller on host 0 and a server on host 1. Host 3 is unused. */
@Timeout(120)
abstract class ClusterFixture {
  static final String SERVICE = "test";
  static final Duration TIMEOUT = Duration.ofSeconds(50);

  TestCluster cluster;
  Client caller;
  Client server;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(3, 1);
    caller = cluster.connect(0);
    server = cluster.connect(1);
  }

  @AfterEach
  void stopCluster() throws Exception {
    caller.close();
    server.close();
    cluster.close();
  }

  /** A gather from host 1. */
  static GatherOptions createOptions() {
    return new GatherOptions(SERVICE).timeout(TIMEOUT).shards(new int[] {1});
  }

  static GatherOptions createOptionsById(long... shardIds) {
    return new GatherOptions(SERVICE).timeout(TIMEOUT).shardIds(shardIds);
  }

  static ByteBuffer encode(String text) {
    return StandardCharsets.UTF_8.encode(text);
  }

  static String decode(ByteBuffer bytes) {
    return StandardCharsets.UTF_8.decode(bytes).toString();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  /** Repeats a gather by id until the caller's node has learned of the shards. */
  static GatherResult gatherUntilComplete(Client client, GatherOptions options) throws Exception {
    while (true) {
      GatherResult result = client.gather(options).get();
      if (result.isComplete()) {
        return result;
      }
      Thread.sleep(10);
    }
  }

  static void assertError(ErrorCode code, String expectedText, Throwable error) {
    assertEquals(code, assertInstanceOf(CoflowException.class, error).getCode(), error.toString());
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }

  static Throwable getFailure(Future<?> future) {
    return assertThrows(ExecutionException.class, future::get).getCause();
  }

  /** Runs the main method of {@code mainClass} in a new JVM, and returns its exit status. */
  static int runJvm(String option, Class<?> mainClass, String... arguments) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), option,
            "-XX:+UseG1GC", "-cp", System.getProperty("java.class.path"),
            "-Djava.library.path=" + System.getProperty("java.library.path"), mainClass.getName());
    builder.command().addAll(List.of(arguments));
    Process process = builder.inheritIO().start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  Reply gatherOneReply(GatherOptions options) throws Exception {
    GatherResult result = caller.gather(options).get();
    assertEquals(1, result.getReplies().size(), result.toString());
    return result.getReplies().get(0);
  }

  /** Registers a handler that leaves its requests to the test. */
  BlockingQueue<Request> serveIntoQueue() {
    BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    server.serve(SERVICE, requests::add);
    return requests;
  }
}

import coflow.Client;
import coflow.EmbeddedOptions;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.Handler;
import coflow.Reply;
import coflow.ServeOptions;
import coflow.SharedPayload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;

/** The Java program of compare_bindings.py, whose README describes the arguments and the output. */
public final class BindingBench {
  private static final String SERVICE = "bench";
  private static final boolean USES_ARRAYS = Boolean.getBoolean("bench.arrays");

  private BindingBench() {}

  public static void main(String[] arguments) throws IOException {
    byte[] reply = Files.readAllBytes(Path.of(arguments[2]));
    int shardCount = Integer.parseInt(arguments[arguments.length - 1]);
    try (Client client = openClient(arguments[1])) {
      if (arguments[0].equals("serve")) {
        long firstId = Long.parseLong(arguments[3]);
        serveShards(client, reply, LongStream.range(firstId, firstId + shardCount).toArray());
      } else {
        callShards(client, ByteBuffer.wrap(reply), LongStream.range(0, shardCount).toArray());
      }
    }
  }

  private static Client openClient(String node) {
    int colon = node.lastIndexOf(':');
    if (colon < 0) {
      return Client.connect(Path.of(node));
    }
    return Client.startEmbedded(
        new EmbeddedOptions(Path.of(node.substring(0, colon)), node.substring(colon + 1)));
  }

  private static void serveShards(Client client, byte[] reply, long[] shardIds) throws IOException {
    SharedPayload sharedReply = SharedPayload.copyOf(ByteBuffer.wrap(reply));
    Handler handler = USES_ARRAYS ? request
        -> request.reply(reply)
        : request -> request.reply(sharedReply);
    client.serve(SERVICE, new ServeOptions().shardIds(shardIds), handler);
    System.out.println("ready");
    System.in.readAllBytes();
  }

  private static void callShards(Client client, ByteBuffer expectedReply, long[] shardIds)
      throws IOException {
    GatherOptions options = new GatherOptions(SERVICE)
                                .request(new byte[200])
                                .timeout(Duration.ofSeconds(5))
                                .shardIds(shardIds);
    System.out.println("ready");
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      StringBuilder durations = new StringBuilder();
      for (int count = Integer.parseInt(line); count > 0; count--) {
        durations.append(measureGather(client, options, expectedReply)).append(' ');
      }
      System.out.println(durations);
    }
  }

  private static long measureGather(
      Client client, GatherOptions options, ByteBuffer expectedReply) {
    long startNanos = System.nanoTime();
    GatherResult result = client.gather(options).join();
    long durationNanos = System.nanoTime() - startNanos;
    if (!result.isComplete()) {
      throw new IllegalStateException("the gather is " + result);
    }
    for (Reply reply : result.getReplies()) {
      if (reply.getPayload().mismatch(expectedReply) >= 0) {
        throw new IllegalStateException("wrong bytes in " + reply);
      }
    }
    return durationNanos;
  }
}

import coflow.Client;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.Reply;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * One search of all shards, in three gathers: the term statistics, each shard's top hits, and the
 * texts of the best hits. A shard that misses a phase is left out, and the result says so.
 */
public final class LuceneSearch {
  record Hit(int id, float score, String text) {}

  record Result(List<Hit> hits, boolean isComplete) {}

  private record Candidate(long shardId, int id, float score, int doc) {}

  private static final Comparator<Candidate> CANDIDATE_ORDER =
      Comparator.comparing(Candidate::score).reversed().thenComparing(Candidate::id);

  private final Client client;
  private final String query;
  private final int hitCount;
  private final long deadlineNanos;
  private int remainingPhaseCount = 3;
  private GatherResult previousResult;
  private boolean isComplete = true;

  private LuceneSearch(Client client, String query, int hitCount, Duration timeout) {
    this.client = client;
    this.query = query;
    this.hitCount = hitCount;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: LuceneSearch SHARD_COUNT QUERY");
      System.exit(2);
    }
    try (Client client = Client.connect()) {
      int shardCount = Integer.parseInt(arguments[0]);
      Result result = search(client, shardCount, arguments[1], 10, Duration.ofSeconds(3)).join();
      for (Hit hit : result.hits()) {
        System.out.printf("%.4f line %d: %s%n", hit.score(), hit.id() + 1, hit.text());
      }
      if (!result.isComplete()) {
        System.out.println("Some shards did not answer.");
      }
    }
  }

  static CompletableFuture<Result> search(
      Client client, int shardCount, String query, int hitCount, Duration timeout) {
    return new LuceneSearch(client, query, hitCount, timeout)
        .gatherStatistics(LongStream.range(0, shardCount).toArray());
  }

  private CompletableFuture<Result> gatherStatistics(long[] shardIds) {
    GatherOptions options = new GatherOptions(Messages.SERVICE).request(Messages.encode(output -> {
      output.writeByte(Messages.STATISTICS_PHASE);
      Messages.writeText(output, query);
    }));
    return runPhase(options, shardIds).thenCompose(replies -> {
      Statistics statistics = new Statistics();
      replies.values().forEach(reply -> Messages.decode(reply, statistics::add));
      return gatherTopHits(listShardIds(replies), statistics);
    });
  }

  private CompletableFuture<Result> gatherTopHits(long[] shardIds, Statistics statistics) {
    GatherOptions options = new GatherOptions(Messages.SERVICE).request(Messages.encode(output -> {
      output.writeByte(Messages.TOP_HITS_PHASE);
      Messages.writeText(output, query);
      output.writeInt(hitCount);
      statistics.write(output);
    }));
    return runPhase(options, shardIds).thenCompose(replies -> {
      List<Candidate> candidates = new ArrayList<>();
      replies.forEach((shardId, reply) -> {
        while (reply.hasRemaining()) {
          candidates.add(new Candidate(shardId, reply.getInt(), reply.getFloat(), reply.getInt()));
        }
      });
      return fetchTexts(candidates.stream().sorted(CANDIDATE_ORDER).limit(hitCount).toList());
    });
  }

  private CompletableFuture<Result> fetchTexts(List<Candidate> winners) {
    Map<Long, List<Candidate>> winnersByShard =
        winners.stream().collect(Collectors.groupingBy(Candidate::shardId));
    List<ByteBuffer> requests =
        winnersByShard.values().stream().map(LuceneSearch::encodeFetchRequest).toList();
    GatherOptions options = new GatherOptions(Messages.SERVICE).shardRequests(requests);
    return runPhase(options, listShardIds(winnersByShard)).thenApply(replies -> {
      List<Hit> hits = new ArrayList<>();
      replies.forEach((shardId, reply) -> Messages.decode(reply, input -> {
        for (Candidate winner : winnersByShard.get(shardId)) {
          hits.add(new Hit(winner.id(), winner.score(), Messages.readText(input)));
        }
      }));
      hits.sort(Comparator.comparing(Hit::score).reversed().thenComparing(Hit::id));
      return new Result(hits, isComplete);
    });
  }

  /** Returns the replies by shard id. The remaining phases share the remaining time. */
  private CompletableFuture<Map<Long, ByteBuffer>> runPhase(
      GatherOptions options, long[] shardIds) {
    if (shardIds.length == 0) {
      return CompletableFuture.completedFuture(Map.of());
    }
    long timeoutNanos = Math.max(1, (deadlineNanos - System.nanoTime()) / remainingPhaseCount--);
    options.shardIds(shardIds).timeout(Duration.ofNanos(timeoutNanos)).requiredReplyCount(1);
    if (previousResult != null) {
      // Statistics and doc numbers are valid in only one version. Those hosts have warm caches.
      options.version(previousResult.getVersion())
          .preferredHosts(
              listSuccesses(previousResult).stream().mapToInt(Reply::getHost).distinct().toArray());
    }
    return client.gather(options).thenApply(result -> {
      previousResult = result;
      isComplete &= result.isComplete();
      return listSuccesses(result).stream().collect(
          Collectors.toMap(reply -> shardIds[reply.getShardIndex()], Reply::getPayload));
    });
  }

  private static ByteBuffer encodeFetchRequest(List<Candidate> winners) {
    return Messages.encode(output -> {
      output.writeByte(Messages.FETCH_PHASE);
      for (Candidate winner : winners) {
        output.writeInt(winner.doc());
      }
    });
  }

  private static List<Reply> listSuccesses(GatherResult result) {
    return result.getReplies().stream().filter(Reply::isSuccess).toList();
  }

  private static long[] listShardIds(Map<Long, ?> valuesByShard) {
    return valuesByShard.keySet().stream().mapToLong(Long::longValue).toArray();
  }
}

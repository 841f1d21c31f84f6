import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coflow.Client;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

/** Compares examples/lucene with one index that has Lucene's default settings. */
class LuceneSearchTest extends ClusterFixture {
  private static final int SHARD_COUNT = 5;
  // Each letter A to D becomes a random word.
  private static final List<String> QUERY_FORMS = List.of("A", "A B C", "A+B", "\"A B\"",
      "\"A B\"~3 C", "A B +-C", "(A B)+(C D)", "A A B", "A* B", "unknown", "A unknown", "");

  private final Random random = new Random(3);

  /** A few words are far more frequent than the others, so there are ties, and rare terms. */
  private String createWord() {
    return "w" + (int) Math.pow(500, random.nextDouble());
  }

  /** The shards differ in the lengths of their documents, and hence in their statistics. */
  private List<String> createDocuments(int count) {
    return IntStream.range(0, count)
        .mapToObj(id
            -> Stream.generate(this::createWord)
                   .limit(random.nextInt(5 + 10 * (id % SHARD_COUNT)))
                   .collect(Collectors.joining(" ")))
        .toList();
  }

  private String createQuery(int index) {
    String query = QUERY_FORMS.get(index % QUERY_FORMS.size());
    for (String letter : List.of("A", "B", "C", "D")) {
      query = query.replace(letter, createWord());
    }
    return query;
  }

  private static IndexSearcher createSingleIndex(List<String> documents) throws IOException {
    var directory = new ByteBuffersDirectory();
    try (IndexWriter writer =
             new IndexWriter(directory, new IndexWriterConfig(new StandardAnalyzer()))) {
      for (String text : documents) {
        writer.addDocument(List.of(new TextField(LuceneShard.TEXT_FIELD, text, Field.Store.YES)));
      }
    }
    return new IndexSearcher(DirectoryReader.open(directory));
  }

  private static List<LuceneSearch.Hit> searchSingleIndex(
      IndexSearcher index, String query, int hitCount) throws IOException {
    List<LuceneSearch.Hit> hits = new ArrayList<>();
    for (ScoreDoc hit : index.search(LuceneShard.parseQuery(query), hitCount).scoreDocs) {
      hits.add(
          new LuceneSearch.Hit(hit.doc, hit.score, index.doc(hit.doc).get(LuceneShard.TEXT_FIELD)));
    }
    return hits;
  }

  private LuceneSearch.Result search(int shardCount, String query, int hitCount) throws Exception {
    return LuceneSearch.search(caller, shardCount, query, hitCount, TIMEOUT).get();
  }

  private void serveShards(Client client, List<String> documents, String version) throws Exception {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      new LuceneShard(documents, shardId, SHARD_COUNT).serve(client, shardId, version);
    }
    waitUntil(() -> search(SHARD_COUNT, "w1", 1).isComplete());
  }

  @Test
  void hitsScoresAndOrderEqualThoseOfOneIndex() throws Exception {
    List<String> documents = createDocuments(3000);
    IndexSearcher singleIndex = createSingleIndex(documents);
    try (Client replica = cluster.connect(2)) {
      serveShards(server, documents, "v1");
      serveShards(replica, documents, "v1");
      int totalHitCount = 0;
      for (int index = 0; index < 300; index++) {
        String query = createQuery(index);
        int hitCount = 1 + random.nextInt(50);
        List<LuceneSearch.Hit> expected = searchSingleIndex(singleIndex, query, hitCount);
        assertEquals(
            new LuceneSearch.Result(expected, true), search(SHARD_COUNT, query, hitCount), query);
        totalHitCount += expected.size();
      }
      assertTrue(totalHitCount > 3000, "the queries must have hits, got " + totalHitCount);
    }
  }

  @Test
  void allPhasesUseOneVersion() throws Exception {
    Set<List<LuceneSearch.Hit>> expected = new HashSet<>();
    for (String version : List.of("v1", "v2")) {
      List<String> documents = createDocuments(200);
      expected.add(searchSingleIndex(createSingleIndex(documents), "w1 w2", 20));
      serveShards(server, documents, version);
    }

    Set<List<LuceneSearch.Hit>> seen = new HashSet<>();
    for (int count = 0; count < 50 || seen.size() < 2; count++) {
      seen.add(search(SHARD_COUNT, "w1 w2", 20).hits());
    }

    assertEquals(expected, seen);
  }

  @Test
  void absentShardMakesTheResultIncomplete() throws Exception {
    List<String> documents = createDocuments(200);
    serveShards(server, documents, "v1");

    assertEquals(
        new LuceneSearch.Result(searchSingleIndex(createSingleIndex(documents), "w1", 10), false),
        search(SHARD_COUNT + 1, "w1", 10));
  }
}

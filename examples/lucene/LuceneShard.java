import coflow.Client;
import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.Request;
import coflow.ServeOptions;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;

/** Indexes one shard of a text file, whose lines are the documents, and answers its queries. */
public final class LuceneShard {
  static final String TEXT_FIELD = "text";
  private static final String ID_FIELD = "id";
  private static final Analyzer ANALYZER = new StandardAnalyzer();
  // A single index breaks ties by the order of its documents, which is that of their ids.
  private static final Sort HIT_ORDER =
      new Sort(SortField.FIELD_SCORE, new SortField(ID_FIELD, SortField.Type.INT));

  private final IndexReader reader;

  /** Indexes the documents whose index is {@code shardId} modulo {@code shardCount}. */
  LuceneShard(List<String> documents, int shardId, int shardCount) throws IOException {
    Directory directory = new ByteBuffersDirectory();
    // The fetch phase needs the same doc numbers on every replica.
    IndexWriterConfig config = new IndexWriterConfig(ANALYZER).setIndexSort(
        new Sort(new SortField(ID_FIELD, SortField.Type.INT)));
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      for (int id = shardId; id < documents.size(); id += shardCount) {
        Document document = new Document();
        document.add(new TextField(TEXT_FIELD, documents.get(id), Field.Store.YES));
        document.add(new NumericDocValuesField(ID_FIELD, id));
        writer.addDocument(document);
      }
      writer.forceMerge(1);
    }
    reader = DirectoryReader.open(directory);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 4) {
      System.err.println("usage: LuceneShard FILE SHARD_ID SHARD_COUNT VERSION");
      System.exit(2);
    }
    int shardId = Integer.parseInt(arguments[1]);
    List<String> documents = Files.readAllLines(Path.of(arguments[0]));
    LuceneShard shard = new LuceneShard(documents, shardId, Integer.parseInt(arguments[2]));
    Client client = Client.connect();
    // On SIGTERM, close answers the running requests.
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    shard.serve(client, shardId, arguments[3]);
    System.out.println("Serving shard " + shardId);
    Thread.currentThread().join();
  }

  /** Fuzzy terms are off, because each shard would expand them to other terms. */
  static Query parseQuery(String text) {
    int operators = ~SimpleQueryParser.FUZZY_OPERATOR;
    return new SimpleQueryParser(ANALYZER, Map.of(TEXT_FIELD, 1f), operators).parse(text);
  }

  void serve(Client client, int shardId, String version) {
    ServeOptions options = new ServeOptions().shardIds(shardId).version(version).threadCount(2);
    client.serve(Messages.SERVICE, options, this::handleRequest);
  }

  private void handleRequest(Request request) {
    request.reply(Messages.encode(
        output -> Messages.decode(request.getPayload(), input -> runPhase(input, output))));
  }

  private void runPhase(DataInputStream input, DataOutputStream output) throws IOException {
    byte phase = input.readByte();
    if (phase == Messages.STATISTICS_PHASE) {
      Statistics.measure(reader, parseQuery(Messages.readText(input))).write(output);
    } else if (phase == Messages.TOP_HITS_PHASE) {
      findTopHits(input, output);
    } else if (phase == Messages.FETCH_PHASE) {
      while (input.available() > 0) {
        Messages.writeText(output, reader.document(input.readInt()).get(TEXT_FIELD));
      }
    } else {
      throw new CoflowException(ErrorCode.INVALID_ARGUMENT, "phase must be 0 to 2, got " + phase);
    }
  }

  private void findTopHits(DataInputStream input, DataOutputStream output) throws IOException {
    Query query = parseQuery(Messages.readText(input));
    int hitCount = input.readInt();
    Statistics statistics = new Statistics();
    statistics.add(input);
    for (ScoreDoc hit :
        statistics.createSearcher(reader).search(query, hitCount, HIT_ORDER).scoreDocs) {
      Object[] sortValues = ((FieldDoc) hit).fields;
      output.writeInt((Integer) sortValues[1]);
      output.writeFloat((Float) sortValues[0]);
      output.writeInt(hit.doc);
    }
  }
}

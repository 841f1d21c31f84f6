import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The messages between LuceneSearch and LuceneShard. The first byte of a request is its phase. */
final class Messages {
  static final String SERVICE = "lucene";
  /** Has a query. The reply has the shard's Statistics for it. */
  static final byte STATISTICS_PHASE = 0;
  /**
   * Has a query, a hit count and all shards' Statistics. The reply has (id, score, doc) triples.
   */
  static final byte TOP_HITS_PHASE = 1;
  /** Has Lucene's doc numbers. The reply has the text of each. */
  static final byte FETCH_PHASE = 2;

  interface Writer {
    void write(DataOutputStream output) throws IOException;
  }

  interface Reader {
    void read(DataInputStream input) throws IOException;
  }

  private Messages() {}

  static ByteBuffer encode(Writer writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writer.write(new DataOutputStream(bytes));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  static void decode(ByteBuffer payload, Reader reader) {
    try {
      reader.read(new DataInputStream(new ByteArrayInputStream(payload.array())));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Unlike writeUTF, it accepts more than 64 KiB. */
  static void writeText(DataOutputStream output, String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static String readText(DataInputStream input) throws IOException {
    return new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8);
  }
}

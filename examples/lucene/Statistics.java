import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermStatistics;

/**
 * What BM25 needs to know of the documents to score one query. Each value is a sum over documents,
 * so the sum over all shards is the value that a single index would have.
 */
final class Statistics {
  private record TermCounts(long documentCount, long occurrenceCount) {
    TermCounts add(TermCounts other) {
      return new TermCounts(
          documentCount + other.documentCount, occurrenceCount + other.occurrenceCount);
    }
  }

  private long maxDoc;
  private long docCount;
  private long sumTotalTermFreq;
  private long sumDocFreq;
  private final Map<String, TermCounts> terms = new HashMap<>();

  static Statistics measure(IndexReader reader, Query query) throws IOException {
    Statistics statistics = new Statistics();
    statistics.maxDoc = reader.maxDoc();
    statistics.docCount = reader.getDocCount(LuceneShard.TEXT_FIELD);
    statistics.sumTotalTermFreq = reader.getSumTotalTermFreq(LuceneShard.TEXT_FIELD);
    statistics.sumDocFreq = reader.getSumDocFreq(LuceneShard.TEXT_FIELD);
    Set<Term> queryTerms = new HashSet<>();
    query.visit(QueryVisitor.termCollector(queryTerms));
    for (Term term : queryTerms) {
      statistics.terms.put(
          term.text(), new TermCounts(reader.docFreq(term), reader.totalTermFreq(term)));
    }
    return statistics;
  }

  void write(DataOutputStream output) throws IOException {
    for (long value : new long[] {maxDoc, docCount, sumTotalTermFreq, sumDocFreq, terms.size()}) {
      output.writeLong(value);
    }
    for (Map.Entry<String, TermCounts> term : terms.entrySet()) {
      Messages.writeText(output, term.getKey());
      output.writeLong(term.getValue().documentCount());
      output.writeLong(term.getValue().occurrenceCount());
    }
  }

  /** Adds the values that {@link #write} has encoded. */
  void add(DataInputStream input) throws IOException {
    maxDoc += input.readLong();
    docCount += input.readLong();
    sumTotalTermFreq += input.readLong();
    sumDocFreq += input.readLong();
    for (long termCount = input.readLong(); termCount > 0; termCount--) {
      String text = Messages.readText(input);
      terms.merge(text, new TermCounts(input.readLong(), input.readLong()), TermCounts::add);
    }
  }

  /** Returns a searcher that scores with these statistics in place of those of {@code reader}. */
  IndexSearcher createSearcher(IndexReader reader) {
    return new IndexSearcher(reader) {
      @Override
      public CollectionStatistics collectionStatistics(String field) {
        return docCount == 0
            ? null
            : new CollectionStatistics(field, maxDoc, docCount, sumTotalTermFreq, sumDocFreq);
      }

      @Override
      public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq) {
        TermCounts counts = terms.get(term.text());
        return new TermStatistics(term.bytes(), counts.documentCount(), counts.occurrenceCount());
      }
    };
  }
}

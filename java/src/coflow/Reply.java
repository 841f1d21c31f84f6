package coflow;

import java.nio.ByteBuffer;
import java.util.Optional;

/** The result of one shard: its verified reply, or the error of the last replica that was tried. */
public final class Reply {
  private final int shardIndex;
  private final int host;
  private final int errorCode;
  private final ReplyTiming timing;
  private final byte[] bytes; // The payload, or the message of the error.

  Reply(RecordReader record) {
    shardIndex = record.readInt();
    host = record.readInt();
    errorCode = record.readInt();
    timing = new ReplyTiming(record);
    bytes = record.readBlock();
  }

  /** The position of the shard in the gather's {@code shardIds} or {@code shards}. */
  public int getShardIndex() {
    return shardIndex;
  }

  /** The id of the host that answered, or 65535 if none did. */
  public int getHost() {
    return host;
  }

  public ReplyTiming getTiming() {
    return timing;
  }

  public boolean isSuccess() {
    return errorCode == 0;
  }

  public Optional<CoflowException> getError() {
    return isSuccess() ? Optional.empty() : Optional.of(new CoflowException(errorCode, bytes));
  }

  /**
   * Returns a new view of the reply's bytes, which is backed by an array.
   *
   * @throws CoflowException the shard's error, so that it cannot pass for an empty reply
   */
  public ByteBuffer getPayload() {
    if (!isSuccess()) {
      throw new CoflowException(errorCode, bytes);
    }
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public String toString() {
    return "shard " + shardIndex + " at host " + host + ": "
        + (isSuccess() ? bytes.length + " bytes" : Conversions.decodeText(bytes));
  }
}

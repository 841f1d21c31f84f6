package coflow;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Decodes what the native library has encoded, in the format that native/record.h describes. The
 * buffer is native memory that is valid only during one upcall, so no reference to it may escape.
 */
final class RecordReader {
  private static final int SEPARATE_BLOCK = -2;
  private static final byte[] EMPTY_BLOCK = {};

  private final ByteBuffer buffer;
  private final byte[] separateBlock;
  private int position;

  RecordReader(ByteBuffer buffer, byte[] separateBlock) {
    this.buffer = buffer.order(ByteOrder.nativeOrder());
    this.separateBlock = separateBlock;
  }

  /** Returns the position of the field that follows a block whose bytes end at {@code end}. */
  static int skipPadding(int end) {
    return (end + Long.BYTES) & -Long.BYTES;
  }

  long readLong() {
    long value = buffer.getLong(position);
    position += Long.BYTES;
    return value;
  }

  int readInt() {
    return (int) readLong();
  }

  byte[] readBlock() {
    int size = readInt();
    if (size == SEPARATE_BLOCK) {
      return separateBlock;
    }
    byte[] block = size == 0 ? EMPTY_BLOCK : new byte[size];
    buffer.get(position, block);
    position = skipPadding(position + size);
    return block;
  }
}

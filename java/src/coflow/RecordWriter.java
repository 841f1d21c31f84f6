package coflow;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Encodes options for the native library, in the format that native/record.h describes. */
final class RecordWriter {
  private ByteBuffer buffer = ByteBuffer.allocate(2048).order(ByteOrder.nativeOrder());

  RecordWriter addNumber(long value) {
    reserve(Long.BYTES);
    buffer.putLong(value);
    return this;
  }

  // Each of these accepts null.

  RecordWriter addBlock(byte[] values) {
    if (values == null) {
      return addNull();
    }
    startBlock(values.length);
    buffer.put(values);
    return endBlock();
  }

  RecordWriter addBlock(char[] values) {
    if (values == null) {
      return addNull();
    }
    startBlock((long) values.length * Character.BYTES);
    for (char value : values) {
      buffer.putChar(value);
    }
    return endBlock();
  }

  RecordWriter addBlock(int[] values) {
    if (values == null) {
      return addNull();
    }
    startBlock((long) values.length * Integer.BYTES);
    for (int value : values) {
      buffer.putInt(value);
    }
    return endBlock();
  }

  RecordWriter addBlock(long[] values) {
    if (values == null) {
      return addNull();
    }
    startBlock((long) values.length * Long.BYTES);
    for (long value : values) {
      buffer.putLong(value);
    }
    return endBlock();
  }

  /** Unused bytes follow the last field. */
  byte[] getBytes() {
    return buffer.array();
  }

  private RecordWriter addNull() {
    return addNumber(-1);
  }

  private void startBlock(long size) {
    addNumber(size).reserve(size + Long.BYTES);
  }

  private RecordWriter endBlock() {
    buffer.position(RecordReader.skipPadding(buffer.position()));
    return this;
  }

  private void reserve(long size) {
    if (buffer.remaining() < size) {
      int capacity = Math.toIntExact(2L * buffer.position() + size);
      buffer = ByteBuffer.allocate(capacity).order(buffer.order()).put(buffer.flip());
    }
  }
}

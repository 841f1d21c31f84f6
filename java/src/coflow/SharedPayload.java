package coflow;

import java.nio.ByteBuffer;

/**
 * Immutable bytes outside the Java heap, with which any number of requests can be answered without
 * a copy. It suits a large reply in a cache. The garbage collector frees it.
 */
public final class SharedPayload {
  private final ByteBuffer buffer;

  private SharedPayload(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /** Copies the remaining bytes of {@code bytes}, whose position stays unchanged. */
  public static SharedPayload copyOf(ByteBuffer bytes) {
    ByteBuffer slice = Conversions.requireNonNull("bytes", bytes).slice();
    return new SharedPayload(ByteBuffer.allocateDirect(slice.remaining()).put(slice));
  }

  public int getSize() {
    return buffer.capacity();
  }

  ByteBuffer getDirectBuffer() {
    return buffer;
  }
}

package coflow;

import java.nio.ByteBuffer;

/**
 * Immutable bytes outside the Java heap, with which any number of requests can be answered without
 * a copy. It suits a large reply in a cache. The garbage collector frees it.
 */
public final class SharedPayload {
  private final ByteBuffer directBuffer;

  private SharedPayload(ByteBuffer directBuffer) {
    this.directBuffer = directBuffer;
  }

  /** Copies the remaining bytes of {@code bytes}, whose position stays unchanged. */
  public static SharedPayload copyOf(ByteBuffer bytes) {
    ByteBuffer slice = Conversions.requireNonNull("bytes", bytes).slice();
    // The JVM limits the memory of direct buffers, and collects garbage when that limit is near.
    return new SharedPayload(ByteBuffer.allocateDirect(slice.remaining()).put(slice));
  }

  public int getSize() {
    return directBuffer.capacity();
  }

  ByteBuffer getDirectBuffer() {
    return directBuffer;
  }
}

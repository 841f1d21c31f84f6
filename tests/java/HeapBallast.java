/** Fills the heap. A class calls {@link #free} once before, because linking a call needs memory. */
final class HeapBallast {
  private static volatile Object[] lastBlock;

  private HeapBallast() {}

  static void fill() {
    for (int size = 1 << 12; size > 0; size /= 16) {
      try {
        while (true) {
          Object[] block = new Object[size];
          block[0] = lastBlock;
          lastBlock = block;
        }
      } catch (OutOfMemoryError ignored) {
        // A smaller block may still fit.
      }
    }
  }

  static void free() {
    lastBlock = null;
  }
}

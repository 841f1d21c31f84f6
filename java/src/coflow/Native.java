package coflow;

import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;

/**
 * The functions of libcoflow_jni, most of which call the C function of the same name and throw its
 * error. A long is the address of a native object, which the caller must keep valid. A text is
 * UTF-8 without a terminator, or null. Options are encoded by a {@link RecordWriter}.
 */
final class Native {
  static final Cleaner CLEANER = Cleaner.create();

  static {
    System.loadLibrary("coflow_jni");
  }

  private Native() {}

  static native long connect(byte[] socketPath);

  static native long startEmbedded(byte[] options);

  static native long joinCluster(byte[] options);

  static native void shutDownClient(long client);

  static native void closeClient(long client);

  static native void allowConcurrentNotices(long client);

  static native int getHostId(long client);

  static native int findHost(long client, byte[] name);

  static native boolean isInCallback();

  static native boolean isInHandler();

  static native long startGather(long client, byte[] options, long parent, RunningGather<?> gather,
      boolean isStreaming, boolean reportsEveryUpdate);

  static native void failUnreportedGathers();

  static native void cancelGather(long gather);

  static native void freeGather(long gather);

  static native void serve(long client, byte[] service, byte[] options, Handler handler);

  static native void updateService(long client, byte[] service, byte[] update);

  static native void stopServing(
      long client, byte[] service, byte[] version, long timeoutNanos, boolean mayWait);

  static native void retainRequest(long request);

  static native void releaseRequest(long request);

  static native boolean isRequestCancelled(long request);

  static native void watchCancellation(long request);

  static native void freeWorkerIfCancelled(long request);

  // These four answer and free the request, even if they throw.

  static native void replyWithArray(long request, byte[] array, int offset, int size);

  static native void replyWithBuffer(long request, ByteBuffer slice, int size);

  static native void replyWithSharedPayload(long request, ByteBuffer directBuffer, int size);

  static native void failRequest(long request, int code, byte[] message);

  /** A callback must not wait for work that needs its thread. */
  static void checkWaitIsAllowed(String operation) {
    if (isInCallback()) {
      throw new IllegalStateException(
          operation + " would block a callback; use another thread, as with thenApplyAsync");
    }
  }

  /** The native library calls this method on each of its threads, which start without a loader. */
  private static void initializeThread() {
    Thread.currentThread().setContextClassLoader(Native.class.getClassLoader());
  }
}

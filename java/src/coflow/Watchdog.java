package coflow;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One thread that checks the unfinished gathers and the unanswered requests of the process. */
final class Watchdog {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Set<Entry> ENTRIES = ConcurrentHashMap.newKeySet();

  interface Entry {
    /** Runs once for each interval, and must not block. */
    void check(long nowNanos);
  }

  static {
    Thread thread = new Thread(null, Watchdog::run, "coflow-watchdog", 0, false);
    thread.setDaemon(true);
    // With a full heap, the thread could not link this call.
    LockSupport.parkNanos(0);
    thread.start();
  }

  private Watchdog() {}

  static void add(Entry entry) {
    ENTRIES.add(entry);
  }

  static void remove(Entry entry) {
    ENTRIES.remove(entry);
  }

  private static void run() {
    while (true) {
      try {
        LockSupport.parkNanos(INTERVAL_NANOS);
        Thread.interrupted();
        Native.failUnreportedGathers();
        long nowNanos = System.nanoTime();
        for (Entry entry : ENTRIES) {
          entry.check(nowNanos);
        }
      } catch (Throwable ignored) {
        // The heap is full, so the next interval repeats the checks.
      }
    }
  }
}

package coflow;

import java.time.Duration;
import java.util.Optional;

/**
 * Where the time of one shard went. The six times add up to the time from the start of the gather
 * to the library's receipt of the result. A time is absent if it is unknown, as for an error that
 * no handler returned. With a daemon of 0.6.0 all are absent, and the counts are 0.
 */
public final class ReplyTiming {
  private final long requestDelayNanos;
  private final long networkNanos;
  private final long hostDelayNanos;
  private final long queueNanos;
  private final long handlerNanos;
  private final long callbackDelayNanos;
  private final int attemptCount;
  private final int retryCount;

  ReplyTiming(RecordReader record) {
    requestDelayNanos = record.readLong();
    networkNanos = record.readLong();
    hostDelayNanos = record.readLong();
    queueNanos = record.readLong();
    handlerNanos = record.readLong();
    callbackDelayNanos = record.readLong();
    attemptCount = record.readInt();
    retryCount = record.readInt();
  }

  /** Until the request left for the replica that answered, including waits for earlier replicas. */
  public Optional<Duration> getRequestDelay() {
    return convertTime(requestDelayNanos);
  }

  /** In both directions, with relays and retries. */
  public Optional<Duration> getNetworkTime() {
    return convertTime(networkNanos);
  }

  /** How long the replica's node was paused or short of CPU. */
  public Optional<Duration> getHostDelay() {
    return convertTime(hostDelayNanos);
  }

  /** The wait for a worker. */
  public Optional<Duration> getQueueTime() {
    return convertTime(queueNanos);
  }

  public Optional<Duration> getHandlerTime() {
    return convertTime(handlerNanos);
  }

  /** How long the result waited on the caller's host for the client's I/O thread. */
  public Optional<Duration> getCallbackDelay() {
    return convertTime(callbackDelayNanos);
  }

  /** The replicas that were asked: one, and any hedges and failovers. */
  public int getAttemptCount() {
    return attemptCount;
  }

  /** The requests that were repeated, because a response was overdue. */
  public int getRetryCount() {
    return retryCount;
  }

  @Override
  public String toString() {
    return "request delay " + formatTime(requestDelayNanos) + ", network "
        + formatTime(networkNanos) + ", host delay " + formatTime(hostDelayNanos) + ", queue "
        + formatTime(queueNanos) + ", handler " + formatTime(handlerNanos) + ", callback delay "
        + formatTime(callbackDelayNanos) + ", attempts " + attemptCount + ", retries " + retryCount;
  }

  private static Optional<Duration> convertTime(long nanos) {
    return nanos < 0 ? Optional.empty() : Optional.of(Duration.ofNanos(nanos));
  }

  private static String formatTime(long nanos) {
    return nanos < 0 ? "unknown" : nanos / 1000 + " us";
  }
}

package coflow;

import java.util.Arrays;

/** One observation of a gather. The final one is complete or missed. */
public class GatherUpdate {
  private static final Status[] STATUSES = Status.values();
  private static final MissReason[] MISS_REASONS = MissReason.values();

  private final Status status;
  private final MissReason missReason;
  private final boolean isAtRisk;
  private final long deadlineNanos;
  private final int replyCount;
  private final int[] absentShards;
  private final String version;

  /** The native library calls this constructor. It passes null for an empty array. */
  GatherUpdate(int status, int missReason, boolean isAtRisk, long deadlineNanos, int replyCount,
      int[] absentShards, byte[] version) {
    this.status = STATUSES[status];
    this.missReason = MISS_REASONS[Math.min(missReason, MissReason.UNKNOWN.ordinal())];
    this.isAtRisk = isAtRisk;
    this.deadlineNanos = deadlineNanos;
    this.replyCount = replyCount;
    this.absentShards = absentShards == null ? new int[0] : absentShards;
    this.version = Conversions.decodeText(version);
  }

  GatherUpdate(GatherUpdate other) {
    status = other.status;
    missReason = other.missReason;
    isAtRisk = other.isAtRisk;
    deadlineNanos = other.deadlineNanos;
    replyCount = other.replyCount;
    absentShards = other.absentShards;
    version = other.version;
  }

  public Status getStatus() {
    return status;
  }

  /** Whether every shard replied before the deadline. */
  public boolean isComplete() {
    return status == Status.COMPLETE;
  }

  public MissReason getMissReason() {
    return missReason;
  }

  /** Whether the deadline is near while replies are still absent. */
  public boolean isAtRisk() {
    return isAtRisk;
  }

  /** The deadline on the clock of {@link System#nanoTime}. */
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** The replies so far, not counting errors. */
  public int getReplyCount() {
    return replyCount;
  }

  /** If the gather is missed: the indexes of the shards that failed or have no result. */
  public int[] getAbsentShards() {
    return absentShards.clone();
  }

  /** In the final update: the version of all replies, for the query's next phase. */
  public String getVersion() {
    return version;
  }

  @Override
  public String toString() {
    String text = status + (isAtRisk ? " and at risk" : "") + " with " + replyCount + " replies";
    return status != Status.MISSED
        ? text
        : text + " (" + missReason + "), absent shards " + Arrays.toString(absentShards);
  }
}

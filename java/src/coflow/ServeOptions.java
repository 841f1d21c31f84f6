package coflow;

import static coflow.Conversions.encodeText;
import static coflow.Conversions.requireNonNegative;
import static coflow.Conversions.requireNonNull;
import static coflow.Conversions.requirePositive;

/** Describes the registration of a handler. Each setter returns this object. */
public final class ServeOptions {
  /** The version of a registration that serves all versions, such as an aggregator's. */
  public static final String ANY_VERSION = "*";

  private long[] shardIds;
  private byte[] version;
  private int[] weight; // One element, or null.
  private int threadCount = 1;
  private int concurrency;
  private int[] allowedUids;
  private boolean allowsAllUsers;

  /** The shards that this registration serves. Without them it gets only calls by host. */
  public ServeOptions shardIds(long... shardIds) {
    this.shardIds = requireNonNull("shardIds", shardIds).clone();
    return this;
  }

  public ServeOptions version(String version) {
    this.version = encodeText("version", version);
    return this;
  }

  /** Gathers that name no version choose one in proportion to its weight; by default 100. */
  public ServeOptions weight(int weight) {
    this.weight = new int[] {requireNonNegative("weight", weight)};
    return this;
  }

  /** How many calls of the handler may run at once; by default 1. */
  public ServeOptions threadCount(int threadCount) {
    this.threadCount = requirePositive("threadCount", threadCount);
    return this;
  }

  /** For a handler that passes requests to an executor: how many may be unanswered at once. */
  public ServeOptions concurrency(int concurrency) {
    this.concurrency = requireNonNegative("concurrency", concurrency);
    return this;
  }

  /** The users who may call the service besides its owner and root, as unsigned numbers. */
  public ServeOptions allowedUids(int... allowedUids) {
    this.allowedUids = requireNonNull("allowedUids", allowedUids).clone();
    return this;
  }

  public ServeOptions allowAllUsers(boolean allowsAllUsers) {
    this.allowsAllUsers = allowsAllUsers;
    return this;
  }

  byte[] encode() {
    return new RecordWriter()
        .addBlock(shardIds)
        .addBlock(version)
        .addBlock(weight)
        .addBlock(allowedUids)
        .addNumber(threadCount)
        .addNumber(allowsAllUsers ? 1 : 0)
        .addNumber(concurrency)
        .getBytes();
  }
}

package coflow;

import static coflow.Conversions.convertDuration;
import static coflow.Conversions.convertHostIds;
import static coflow.Conversions.copyBytes;
import static coflow.Conversions.encodeText;
import static coflow.Conversions.requireNonNegative;
import static coflow.Conversions.requireNonNull;
import static coflow.Conversions.requirePositive;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Describes a gather. Each setter copies its argument and returns this object, which any number of
 * gathers and threads may use while no thread changes it.
 */
public final class GatherOptions {
  private final byte[] service;
  private byte[] request;
  private byte[][] shardRequests;
  private long timeoutNanos;
  private long[] shardIds;
  private char[][] shards = {};
  private byte[] version;
  private char[] preferredHosts;
  private byte[][] metadata = {}; // Keys and values alternate.
  private int[] serviceOwnerUid; // One element, or null.
  private long id;
  private long expectedHandlerNanos;
  private int minReplyCount;
  private int requiredReplyCount;
  private int weight = 1;
  private Request parent;

  public GatherOptions(String service) {
    this.service = encodeText("service", service);
  }

  /** The request that every shard gets. */
  public GatherOptions request(byte[] request) {
    this.request = requireNonNull("request", request).clone();
    return this;
  }

  /** The same with the remaining bytes of {@code request}, whose position stays unchanged. */
  public GatherOptions request(ByteBuffer request) {
    this.request = copyBytes("request", request);
    return this;
  }

  /** One request for each shard, in place of {@link #request}. */
  public GatherOptions shardRequests(List<ByteBuffer> shardRequests) {
    this.shardRequests = requireNonNull("shardRequests", shardRequests)
                             .stream()
                             .map(buffer -> copyBytes("each of shardRequests", buffer))
                             .toArray(byte[][] ::new);
    return this;
  }

  /** Counts from the start of the gather. It is required unless there is a {@link #parent}. */
  public GatherOptions timeout(Duration timeout) {
    timeoutNanos = convertDuration("timeout", timeout);
    return this;
  }

  /** The shards to ask. Beside {@link #shards}, there must be one id for each of those. */
  public GatherOptions shardIds(long... shardIds) {
    this.shardIds = requireNonNull("shardIds", shardIds).clone();
    return this;
  }

  /** Makes this a gather by host. Each array lists the hosts that can answer for one shard. */
  public GatherOptions shards(int[]... shards) {
    this.shards = Arrays.stream(requireNonNull("shards", shards))
                      .map(replicas -> convertHostIds("each of shards", replicas))
                      .toArray(char[][] ::new);
    return this;
  }

  /** The version that must answer. By default the node chooses one. */
  public GatherOptions version(String version) {
    this.version = encodeText("version", version);
    return this;
  }

  /** In a gather by shard id, a healthy replica on one of these hosts is asked first. */
  public GatherOptions preferredHosts(int... preferredHosts) {
    this.preferredHosts = convertHostIds("preferredHosts", preferredHosts);
    return this;
  }

  /** Adds a pair for every handler, in UTF-8. Pairs keep their order, and a key may repeat. */
  public GatherOptions addMetadata(String key, String value) {
    return addMetadata(key, StandardCharsets.UTF_8.encode(requireNonNull("value", value)));
  }

  /** The same with a binary value. */
  public GatherOptions addMetadata(String key, ByteBuffer value) {
    byte[][] extended = Arrays.copyOf(metadata, metadata.length + 2);
    extended[metadata.length] = requireNonNull("key", key).getBytes(StandardCharsets.UTF_8);
    extended[metadata.length + 1] = copyBytes("value", value);
    metadata = extended;
    return this;
  }

  /**
   * Makes this a nested gather, which inherits the remaining time, the cancellation, the metadata
   * and the version of {@code parent}. That request must be unanswered when the gather starts.
   */
  public GatherOptions parent(Request parent) {
    this.parent = requireNonNull("parent", parent);
    return this;
  }

  /** Stops the gather after this many replies. Errors do not count. */
  public GatherOptions minReplyCount(int minReplyCount) {
    this.minReplyCount = requireNonNegative("minReplyCount", minReplyCount);
    return this;
  }

  /** How many replies make the gather worth running; by default, all. */
  public GatherOptions requiredReplyCount(int requiredReplyCount) {
    this.requiredReplyCount = requireNonNegative("requiredReplyCount", requiredReplyCount);
    return this;
  }

  /** An estimate that lets overloaded shards choose better which gathers to demote. */
  public GatherOptions expectedHandlerTime(Duration expectedHandlerTime) {
    expectedHandlerNanos = convertDuration("expectedHandlerTime", expectedHandlerTime);
    return this;
  }

  /** The user who serves the service, as an unsigned number; by default, the caller. */
  public GatherOptions serviceOwnerUid(int serviceOwnerUid) {
    this.serviceOwnerUid = new int[] {serviceOwnerUid};
    return this;
  }

  /** How much the gather is worth beside the user's other coflows; by default 1. */
  public GatherOptions weight(int weight) {
    this.weight = requirePositive("weight", weight);
    return this;
  }

  /** A label for handlers and for {@code coflow explain}. */
  public GatherOptions id(long id) {
    this.id = id;
    return this;
  }

  /** No earlier than the deadline of a gather that has started at {@code startNanos}. */
  long computeDeadlineNanos(long startNanos) {
    if (parent == null) {
      return startNanos + timeoutNanos;
    }
    long remainingNanos = parent.getDeadlineNanos() - startNanos;
    return startNanos
        + (timeoutNanos == 0 ? remainingNanos : Math.min(timeoutNanos, remainingNanos));
  }

  Request getParent() {
    return parent;
  }

  byte[] encode() {
    // The C API takes one count for all three, so they are read once and then validated.
    char[][] replicas = shards;
    long[] ids = shardIds;
    byte[][] requests = shardRequests;
    int shardCount = replicas.length == 0 && ids != null ? ids.length : replicas.length;
    validateLength("shardIds", ids == null ? shardCount : ids.length, shardCount);
    validateLength("shardRequests", requests == null ? shardCount : requests.length, shardCount);
    RecordWriter record = new RecordWriter().addNumber(replicas.length);
    for (char[] hosts : replicas) {
      record.addBlock(hosts);
    }
    addBlocks(record, requests == null ? new byte[0][] : requests, 1);
    addBlocks(record, metadata, 2);
    return record.addBlock(ids)
        .addBlock(preferredHosts)
        .addBlock(service)
        .addBlock(request)
        .addNumber(timeoutNanos)
        .addBlock(serviceOwnerUid)
        .addNumber(id)
        .addNumber(minReplyCount)
        .addNumber(weight)
        .addNumber(expectedHandlerNanos)
        .addNumber(requiredReplyCount)
        .addBlock(version)
        .getBytes();
  }

  private static void addBlocks(RecordWriter record, byte[][] blocks, int blocksPerElement) {
    record.addNumber(blocks.length / blocksPerElement);
    for (byte[] block : blocks) {
      record.addBlock(block);
    }
  }

  private static void validateLength(String name, int length, int shardCount) {
    if (length != shardCount) {
      throw new CoflowException(ErrorCode.INVALID_ARGUMENT,
          name + " must have one element for each of " + shardCount + " shards, got " + length);
    }
  }
}

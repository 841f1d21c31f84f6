package coflow;

import static coflow.Conversions.encodeText;
import static coflow.Conversions.requireNonNegative;
import static coflow.Conversions.requireNonNull;

/** A change of a registration. What is not set stays as it is. Each setter returns this object. */
public final class ServiceUpdate {
  private long[] shardIds;
  private byte[] version;
  private int[] weight; // One element, or null.
  private byte[] currentVersion;

  /** Replaces the whole list, and may be empty. */
  public ServiceUpdate shardIds(long... shardIds) {
    this.shardIds = requireNonNull("shardIds", shardIds).clone();
    return this;
  }

  public ServiceUpdate version(String version) {
    this.version = encodeText("version", version);
    return this;
  }

  public ServiceUpdate weight(int weight) {
    this.weight = new int[] {requireNonNegative("weight", weight)};
    return this;
  }

  /** Selects the registration, if the client has several for the service. */
  public ServiceUpdate currentVersion(String currentVersion) {
    this.currentVersion = encodeText("currentVersion", currentVersion);
    return this;
  }

  byte[] encode() {
    return new RecordWriter()
        .addBlock(shardIds)
        .addBlock(version)
        .addBlock(weight)
        .addBlock(currentVersion)
        .getBytes();
  }
}

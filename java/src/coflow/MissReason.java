package coflow;

/** Why a gather is missed. The constants are in the order of the C API's values. */
public enum MissReason {
  NONE,
  DEADLINE,
  /** The gather's parent was cancelled. */
  CANCELLED,
  /** Only stored coflows have this reason. */
  FLOW_FAILED,
  /** A host that the gather needs is overloaded, so no request was sent. */
  REFUSED,
  /** The gather reached its {@link GatherOptions#minReplyCount}. */
  ENOUGH_REPLIES,
  /** Every shard has a result, and at least one result is an error. */
  SHARD_FAILED,
  /** The client lost its daemon. */
  NODE_LOST,
  /** A reason that a later libcoflow has added. */
  UNKNOWN
}

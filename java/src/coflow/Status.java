package coflow;

/** A gather moves from pending to admitted or demoted, and then to complete or missed. */
public enum Status {
  PENDING,
  ADMITTED,
  /** The gather is unlikely to meet its deadline, and runs with a lower priority. */
  DEMOTED,
  /** Every shard replied before the deadline. */
  COMPLETE,
  /** The gather ended in any other way; see {@link MissReason}. */
  MISSED
}

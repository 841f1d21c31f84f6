package coflow;

import java.util.Collections;
import java.util.List;

/** The final update of a gather, with the results of its shards. */
public final class GatherResult extends GatherUpdate {
  private final List<Reply> replies;

  GatherResult(GatherUpdate update, List<Reply> replies) {
    super(update);
    this.replies = Collections.unmodifiableList(replies);
  }

  /** At most one reply or error for each shard, in the order of their arrival. */
  public List<Reply> getReplies() {
    return replies;
  }
}

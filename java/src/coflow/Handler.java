package coflow;

/** Answers the requests of a service. It must be idempotent, because a request can be repeated. */
@FunctionalInterface
public interface Handler {
  /**
   * Answers {@code request}, before it returns or later from any thread. It may block. Whatever it
   * throws fails this request and no other.
   */
  void handle(Request request) throws Exception;
}

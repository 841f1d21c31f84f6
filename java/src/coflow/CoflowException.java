package coflow;

import java.util.Objects;

/** An error of the library or of a shard. A handler that throws one fails with the same code. */
public final class CoflowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public CoflowException(ErrorCode code, String message) {
    super(message);
    this.code = Objects.requireNonNull(code, "code must not be null");
  }

  /** The native library calls this constructor. */
  CoflowException(int code, byte[] message) {
    this(ErrorCode.fromNumber(code), Conversions.decodeText(message));
  }

  public ErrorCode getCode() {
    return code;
  }
}

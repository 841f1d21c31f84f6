package coflow;

/** The kind of an error. The constants are in the order of the C API's codes, which start at 1. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  PERMISSION_DENIED,
  NOT_FOUND,
  CONFLICT,
  RESOURCE_EXHAUSTED,
  MISSED,
  OUTCOME_UNKNOWN,
  DATA_LOSS,
  UNAVAILABLE,
  INTERNAL;

  private static final ErrorCode[] VALUES = values();

  /** A code that a later libcoflow has added becomes {@link #INTERNAL}. */
  static ErrorCode fromNumber(int number) {
    return number >= 1 && number <= VALUES.length ? VALUES[number - 1] : INTERNAL;
  }

  int toNumber() {
    return ordinal() + 1;
  }
}

package coflow;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Converts between Java's values and those of the C API, and refuses what has no equivalent. */
final class Conversions {
  private static final int MAX_HOST_ID = 65_534;

  private Conversions() {}

  static <T> T requireNonNull(String name, T value) {
    if (value == null) {
      throw new NullPointerException(name + " must not be null");
    }
    return value;
  }

  static int requireNonNegative(String name, int value) {
    if (value < 0) {
      throw new IllegalArgumentException(name + " must not be negative, got " + value);
    }
    return value;
  }

  static int requirePositive(String name, int value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, got " + value);
    }
    return value;
  }

  /** Returns UTF-8 without a terminator. C would take a NUL for the end of the text. */
  static byte[] encodeText(String name, String text) {
    int index = requireNonNull(name, text).indexOf('\0');
    if (index >= 0) {
      throw new IllegalArgumentException(name + " must not contain NUL, got one at index " + index);
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static byte[] encodePath(String name, Path path) {
    return encodeText(name, requireNonNull(name, path).toString());
  }

  /** The native library passes null for an empty text. */
  static String decodeText(byte[] text) {
    return text == null ? "" : new String(text, StandardCharsets.UTF_8);
  }

  /** Copies the remaining bytes, and leaves the position unchanged. */
  static byte[] copyBytes(String name, ByteBuffer buffer) {
    byte[] bytes = new byte[requireNonNull(name, buffer).remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  /** Saturates, so that libcoflow reports a duration that is out of range. */
  static long convertDuration(String name, Duration duration) {
    return TimeUnit.NANOSECONDS.convert(requireNonNull(name, duration));
  }

  static char[] convertHostIds(String name, int[] hostIds) {
    char[] converted = new char[requireNonNull(name, hostIds).length];
    for (int index = 0; index < converted.length; index++) {
      int hostId = hostIds[index];
      if (hostId < 0 || hostId > MAX_HOST_ID) {
        throw new IllegalArgumentException(
            name + " must have host ids of 0 to " + MAX_HOST_ID + ", got " + hostId);
      }
      converted[index] = (char) hostId;
    }
    return converted;
  }
}

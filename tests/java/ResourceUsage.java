import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * What a leak in the library would increase. The mappings cover the memory that is not from malloc:
 * shared memory and the stacks of threads that were never joined.
 */
record ResourceUsage(long heapKib, long nativeHeapKib, long mappingCount, long sharedMemoryKib,
    long globalReferenceCount, long threadCount, long descriptorCount) {
  private static final class NativeHeap {
    static {
      System.loadLibrary("resource_usage");
    }

    static native long getAllocatedBytes();
  }

  static ResourceUsage measure() throws IOException, JMException, InterruptedException {
    // A cleaner answers a dropped request, and the next collection then frees its objects.
    for (int count = 0; count < 3; count++) {
      System.gc();
      Thread.sleep(100);
    }
    long heapKib = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 10;
    List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"));
    String status = Files.readString(Path.of("/proc/self/status"));
    String threadDump = (String) ManagementFactory.getPlatformMBeanServer().invoke(
        new ObjectName("com.sun.management:type=DiagnosticCommand"), "threadPrint",
        new Object[] {new String[0]}, new String[] {String[].class.getName()});
    return new ResourceUsage(heapKib, NativeHeap.getAllocatedBytes() >> 10, mappings.size(),
        sumSharedMemoryBytes(mappings) >> 10, findNumber("JNI global refs:", threadDump),
        findNumber("Threads:", status), new File("/proc/self/fd").list().length);
  }

  /** Each of the mappings starts with its address range, in hexadecimal. */
  private static long sumSharedMemoryBytes(List<String> mappings) {
    return mappings.stream()
        .filter(line -> line.contains(" /memfd:") || line.contains(" /dev/shm/"))
        .map(line -> line.split("[- ]"))
        .mapToLong(fields -> Long.parseLong(fields[1], 16) - Long.parseLong(fields[0], 16))
        .sum();
  }

  private static long findNumber(String label, String text) {
    Matcher matcher = Pattern.compile(label + "\\s*(\\d+)").matcher(text);
    if (!matcher.find()) {
      throw new IllegalArgumentException("text must contain " + label + ", got " + text);
    }
    return Long.parseLong(matcher.group(1));
  }
}

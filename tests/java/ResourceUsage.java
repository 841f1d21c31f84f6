import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/** What a leak in the library would increase. */
record ResourceUsage(long heapKib, long residentKib, long globalReferenceCount, long threadCount,
    long descriptorCount) {
  static ResourceUsage measure() throws IOException, JMException, InterruptedException {
    // A cleaner releases a shared payload, and the next collection then frees its buffer.
    for (int count = 0; count < 3; count++) {
      System.gc();
      Thread.sleep(100);
    }
    long heapKib = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 10;
    runDiagnosticCommand("systemTrimNativeHeap");
    String status = Files.readString(Path.of("/proc/self/status"));
    return new ResourceUsage(heapKib, findNumber("VmRSS:", status),
        findNumber("JNI global refs:", runDiagnosticCommand("threadPrint", (Object) new String[0])),
        findNumber("Threads:", status), new File("/proc/self/fd").list().length);
  }

  private static String runDiagnosticCommand(String name, Object... arguments) throws JMException {
    String[] signature = arguments.length == 0 ? null : new String[] {String[].class.getName()};
    return (String) ManagementFactory.getPlatformMBeanServer().invoke(
        new ObjectName("com.sun.management:type=DiagnosticCommand"), name, arguments, signature);
  }

  private static long findNumber(String label, String text) {
    Matcher matcher = Pattern.compile(label + "\\s*(\\d+)").matcher(text);
    if (!matcher.find()) {
      throw new IllegalArgumentException("text must contain " + label + ", got " + text);
    }
    return Long.parseLong(matcher.group(1));
  }
}

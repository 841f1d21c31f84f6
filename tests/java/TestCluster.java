import coflow.Client;
import coflow.CoflowException;
import coflow.EmbeddedOptions;
import coflow.JoinOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.stream.Stream;

/**
 * A cluster on a loopback address of its own. The first hosts run coflowd; others can be embedded.
 */
final class TestCluster implements AutoCloseable {
  private static final int FIRST_PORT = 24_000;

  private final Path directory = Files.createTempDirectory("coflow-java");
  private final Path clusterFile = directory.resolve("cluster.toml");
  private final Path keyFile = directory.resolve("cluster.key");
  private final String address;
  private final Process[] daemons;

  TestCluster(int daemonCount, int embeddedCount) throws IOException, InterruptedException {
    SecureRandom random = new SecureRandom();
    address =
        "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + "." + random.nextInt(1, 255);
    byte[] key = new byte[32];
    random.nextBytes(key);
    Files.writeString(keyFile, "coflow-keys 1\n0 " + HexFormat.of().formatHex(key) + " active\n");
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
    StringBuilder hosts = new StringBuilder();
    for (int host = 0; host < daemonCount + embeddedCount; host++) {
      hosts.append(String.format("[[hosts]]%nid = %1$d%nname = 'host%1$d'%naddress = '%2$s:%3$d'%n"
              + "data_directory = 'host%1$d'%nsocket_path = 'host%1$d.sock'%n",
          host, address, FIRST_PORT + host));
    }
    Files.writeString(clusterFile, hosts);
    daemons = new Process[daemonCount];
    for (int host = 0; host < daemonCount; host++) {
      startDaemon(host);
    }
  }

  Path getSocketPath(int host) {
    return directory.resolve("host" + host + ".sock");
  }

  Client connect(int host) {
    return Client.connect(getSocketPath(host));
  }

  Client startEmbedded(int host) {
    return Client.startEmbedded(new EmbeddedOptions(clusterFile, "host" + host));
  }

  JoinOptions createJoinOptions() {
    return new JoinOptions(address + ":" + FIRST_PORT).keyFile(keyFile).bindAddress(address);
  }

  /** The daemon ends with the calling thread, so a crash of the JVM leaves no process behind. */
  void startDaemon(int host) throws IOException, InterruptedException {
    daemons[host] = new ProcessBuilder("setpriv", "--pdeathsig=KILL", System.getProperty("coflowd"),
        "--cluster=" + clusterFile, "--host=" + host, "--log-level=error")
                        .inheritIO()
                        .start();
    while (true) {
      try (Client client = connect(host)) {
        return;
      } catch (CoflowException error) {
        if (!daemons[host].isAlive()) {
          throw new IOException("coflowd exited with " + daemons[host].exitValue(), error);
        }
        Thread.sleep(10);
      }
    }
  }

  void stopDaemon(int host, boolean isCrash) {
    if (isCrash) {
      daemons[host].destroyForcibly();
    } else {
      daemons[host].destroy();
    }
    daemons[host].onExit().join();
  }

  @Override
  public void close() throws IOException {
    for (int host = 0; host < daemons.length; host++) {
      stopDaemon(host, true);
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}

package coflow;

import static coflow.Conversions.encodePath;
import static coflow.Conversions.encodeText;

import java.nio.file.Path;

/** Describes an embedded node of a host that a cluster file lists. */
public final class EmbeddedOptions {
  private final byte[] clusterFile;
  private final byte[] host;
  private byte[] dataDirectory;
  private byte[] socketPath;

  /** {@code host} is this host's name or id in {@code clusterFile}. */
  public EmbeddedOptions(Path clusterFile, String host) {
    this.clusterFile = encodePath("clusterFile", clusterFile);
    this.host = encodeText("host", host);
  }

  /** Needed only if the host's other jobs use stored coflows. */
  public EmbeddedOptions dataDirectory(Path dataDirectory) {
    this.dataDirectory = encodePath("dataDirectory", dataDirectory);
    return this;
  }

  /** The node also serves the host's other jobs and the {@code coflow} command on this socket. */
  public EmbeddedOptions socketPath(Path socketPath) {
    this.socketPath = encodePath("socketPath", socketPath);
    return this;
  }

  byte[] encode() {
    return new RecordWriter()
        .addBlock(clusterFile)
        .addBlock(host)
        .addBlock(dataDirectory)
        .addBlock(socketPath)
        .getBytes();
  }
}

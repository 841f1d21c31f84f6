package coflow;

import static coflow.Conversions.encodePath;
import static coflow.Conversions.encodeText;

import java.nio.file.Path;

/** Describes an embedded node that joins a cluster without a cluster file. */
public final class JoinOptions {
  private final byte[] seeds;
  private byte[] keyFile;
  private byte[] name;
  private byte[] rack;
  private byte[] zone;
  private byte[] bindAddress;
  private byte[] address;
  private double linkMbps;
  private byte[] metricsAddress;
  private byte[] socketPath;

  /** {@code seeds} is "host:port" of a running node, or several with commas between them. */
  public JoinOptions(String seeds) {
    this.seeds = encodeText("seeds", seeds);
  }

  /** By default /etc/coflow/cluster.key. */
  public JoinOptions keyFile(Path keyFile) {
    this.keyFile = encodePath("keyFile", keyFile);
    return this;
  }

  /** By default the machine's host name. */
  public JoinOptions name(String name) {
    this.name = encodeText("name", name);
    return this;
  }

  public JoinOptions rack(String rack) {
    this.rack = encodeText("rack", rack);
    return this;
  }

  public JoinOptions zone(String zone) {
    this.zone = encodeText("zone", zone);
    return this;
  }

  /** An IP address, with or without a port; by default all addresses, and a free port. */
  public JoinOptions bindAddress(String bindAddress) {
    this.bindAddress = encodeText("bindAddress", bindAddress);
    return this;
  }

  /** "host:port" at which other hosts reach this one; by default the address that the seed sees. */
  public JoinOptions address(String address) {
    this.address = encodeText("address", address);
    return this;
  }

  /** By default the cluster's rate. */
  public JoinOptions linkMbps(double linkMbps) {
    this.linkMbps = linkMbps;
    return this;
  }

  /** "host:port" for Prometheus; by default none. */
  public JoinOptions metricsAddress(String metricsAddress) {
    this.metricsAddress = encodeText("metricsAddress", metricsAddress);
    return this;
  }

  /** The node also serves the host's other jobs and the {@code coflow} command on this socket. */
  public JoinOptions socketPath(Path socketPath) {
    this.socketPath = encodePath("socketPath", socketPath);
    return this;
  }

  byte[] encode() {
    return new RecordWriter()
        .addBlock(seeds)
        .addBlock(keyFile)
        .addBlock(name)
        .addBlock(rack)
        .addBlock(zone)
        .addBlock(bindAddress)
        .addBlock(address)
        .addNumber(Double.doubleToLongBits(linkMbps))
        .addBlock(metricsAddress)
        .addBlock(socketPath)
        .getBytes();
  }
}

"""A stock grpc-java server, from Debian's packages, for the reproductions of the gRPC bridge."""

import contextlib
import os
import pathlib
import subprocess
import tempfile

import support

_JAR_VARIABLE = "GRPC_JAR_DIRECTORY"
_PACKAGES = [
    "libgrpc-java",
    "libnetty-java",
    "libguava-java",
    "libperfmark-java",
    "libjctools-java",
]
_JAR_NAMES = """grpc-api grpc-context grpc-core grpc-netty grpc-stub guava perfmark-api jctools-core
    netty-buffer netty-codec netty-codec-http netty-codec-http2 netty-common netty-handler
    netty-resolver netty-transport""".split()

# The request is a JSON object. The server creates MARKER_PATH when a call has "seconds", and replies
# with "{}" after that time. SIGTERM calls shutdown(), and shutdownNow() after GRACE_MS.
_SERVER_SOURCE = r"""
import io.grpc.*;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import java.io.*;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.regex.*;

public class Backend {
  static class TextMarshaller implements MethodDescriptor.Marshaller<String> {
    public InputStream stream(String text) { return new ByteArrayInputStream(text.getBytes()); }
    public String parse(InputStream input) {
      try { return new String(input.readAllBytes()); }
      catch (IOException error) { throw new UncheckedIOException(error); }
    }
  }

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[0]);
    File marker = new File(arguments[1]);
    long graceMs = Long.parseLong(arguments[2]);
    var method = MethodDescriptor.newBuilder(new TextMarshaller(), new TextMarshaller())
        .setType(MethodDescriptor.MethodType.UNARY).setFullMethodName("test.Index/Search").build();
    ServerCalls.UnaryMethod<String, String> handler = (request, response) -> {
      Matcher seconds = Pattern.compile("\"seconds\": (\\d+)").matcher(request);
      try {
        if (seconds.find()) {
          marker.createNewFile();
          Thread.sleep(1000 * Long.parseLong(seconds.group(1)));
        }
      } catch (IOException | InterruptedException error) { throw new IllegalStateException(error); }
      response.onNext("{}");
      response.onCompleted();
    };
    Server server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", port))
        .addService(ServerServiceDefinition.builder("test.Index")
            .addMethod(method, ServerCalls.asyncUnaryCall(handler)).build())
        .build().start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      try {
        if (!server.shutdown().awaitTermination(graceMs, TimeUnit.MILLISECONDS))
          server.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
      } catch (InterruptedException error) { throw new IllegalStateException(error); }
    }));
    server.awaitTermination();
  }
}
"""


@contextlib.contextmanager
def provide_jars():
    """Unpacks Debian's packages, unless they are installed. Enter it outside the namespaces."""
    with tempfile.TemporaryDirectory(prefix="coflow-jars-") as name:
        jar_directory = pathlib.Path(os.environ.get(_JAR_VARIABLE, "/usr/share/java"))
        if _JAR_VARIABLE not in os.environ and not (jar_directory / "grpc-netty.jar").exists():
            subprocess.run(["apt-get", "download", *_PACKAGES], cwd=name, capture_output=True)
            for package in pathlib.Path(name).glob("*.deb"):
                subprocess.run(["dpkg", "-x", package, name], check=True)
            jar_directory = pathlib.Path(name, "usr/share/java")
        os.environ[_JAR_VARIABLE] = str(jar_directory)
        yield


def start_server(deployment, host, marker_path, grace_ms):
    cluster = deployment.cluster
    jar_paths = [pathlib.Path(os.environ[_JAR_VARIABLE], f"{name}.jar") for name in _JAR_NAMES]
    if missing_names := [path.name for path in jar_paths if not path.exists()]:
        raise FileNotFoundError(f"{missing_names} are absent; install {_PACKAGES}")
    source_path = cluster.directory / "Backend.java"
    source_path.write_text(_SERVER_SOURCE)
    port = deployment.get_server_port(host)
    command = ["java", "-Xmx256m", "-cp", os.pathsep.join(map(str, jar_paths)), source_path]
    command += map(str, [port, marker_path, grace_ms])
    deployment.servers[host] = cluster.start_process(f"server{host}", command)
    support.wait_until(lambda: support.is_listening(port), 60, f"server {host} listens")

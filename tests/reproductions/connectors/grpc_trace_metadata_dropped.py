#!/usr/bin/python3
"""N3: the metadata grpc-trace-bin and grpc-tags-bin must reach the shard's server.

The server is a stock Node.js HTTP/2 server that replies with the call's headers, because Python's
gRPC server does not show these keys to a handler. The control calls it without the bridges.
"""

import base64
import json

import support

METADATA = {
    "grpc-trace-bin": b"\x00\x00" + b"t" * 16 + b"\x01" + b"s" * 8 + b"\x02\x01",
    "grpc-tags-bin": b"\x00\x00\x01a\x01b",
    "application-bin": b"\x00\x01",
}
SERVER_SOURCE = """
require("http2").createServer().on("stream", (stream, headers) => {
  const message = Buffer.from(JSON.stringify(headers)), prefix = Buffer.alloc(5);
  prefix.writeUInt32BE(message.length, 1);
  stream.resume();
  stream.respond({":status": 200, "content-type": "application/grpc"}, {waitForTrailers: true});
  stream.on("wantTrailers", () => stream.sendTrailers({"grpc-status": "0"}));
  stream.end(Buffer.concat([prefix, message]));
}).listen(process.argv[1], "127.0.0.1");
"""


def check_promise(arguments):
    import grpc

    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    port = deployment.get_server_port(1)
    cluster.start_process("server", ["node", "-e", SERVER_SOURCE, str(port)])
    deployment.start_shard_bridge(1)
    deployment.start_aggregator_bridge(0)
    deployment.wait_for_shard(1)
    if arguments.control:
        call_server = grpc.insecure_channel(f"127.0.0.1:{port}").unary_unary(support.GRPC_METHOD)
        reply = call_server(b"", metadata=list(METADATA.items()), timeout=5)
    else:
        reply = deployment.run_gather([[1]], metadata=list(METADATA.items()))[0][0].reply
    headers = json.loads(reply)
    lost_keys = [
        key
        for key, value in METADATA.items()
        if base64.b64decode(headers.get(key, "") + "==") != value
    ]
    return not lost_keys, f"keys that did not reach the server: {lost_keys}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)

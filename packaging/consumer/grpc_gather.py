"""Usage: grpc_gather.py BACKEND_TARGET AGGREGATOR_TARGET

Runs a gRPC server, and calls it as the service "upper" of host 1, through two bridges.
"""

import concurrent.futures
import sys
import time

import coflow_gather_pb2
import coflow_gather_pb2_grpc
import grpc


def main(backend_target: str, aggregator_target: str) -> None:
    convert = grpc.unary_unary_rpc_method_handler(lambda request, context: request.upper())
    handler = grpc.method_handlers_generic_handler("example.Text", {"Convert": convert})
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(2), handlers=[handler])
    server.add_insecure_port(backend_target)
    server.start()

    stub = coflow_gather_pb2_grpc.AggregatorStub(grpc.insecure_channel(aggregator_target))
    request = coflow_gather_pb2.GatherRequest(
        service="upper",
        method="/example.Text/Convert",
        request=b"hello",
        shards=[{"replicas": [1]}],
    )
    # The first attempts can precede the registration of the service.
    for _ in range(100):
        for response in stub.Gather(request, timeout=30, wait_for_ready=True):
            if response.results and response.results[0].HasField("reply"):
                print(response.results[0].reply.decode())
                return
        time.sleep(0.1)
    sys.exit("error: the shard did not reply in 100 gathers")


if __name__ == "__main__":
    main(*sys.argv[1:])

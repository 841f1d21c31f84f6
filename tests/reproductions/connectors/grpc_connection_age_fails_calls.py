#!/usr/bin/python3
"""N5, N6: a healthy server that limits the age of its connections must not fail gathers.

Direct calls to the same server all succeed, because gRPC repeats a call that a GOAWAY frame has
refused. The shard has one replica. In the control, the server has no such limit.
"""

import concurrent.futures
import sys
import time

import support

THREAD_COUNT = 6
LOAD_SECONDS = 15
SERVER_SOURCE = r"""
import concurrent.futures, sys
import grpc

methods = {"Search": grpc.unary_unary_rpc_method_handler(lambda payload, context: payload)}
server = grpc.server(
    concurrent.futures.ThreadPoolExecutor(8),
    handlers=[grpc.method_handlers_generic_handler("test.Index", methods)],
    options=[("grpc.max_connection_age_ms", int(age)) for age in sys.argv[2:]],
)
server.add_insecure_port(sys.argv[1])
server.start()
server.wait_for_termination()
"""


def run_load(make_call):
    """Returns the number of calls, and the errors that `make_call` returned."""
    end_time = time.monotonic() + LOAD_SECONDS
    results = []

    def repeat_call(_):
        while time.monotonic() < end_time:
            results.append(make_call())

    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(repeat_call, range(THREAD_COUNT)))
    return len(results), list(filter(None, results))


def check_promise(arguments):
    import grpc

    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    target = f"127.0.0.1:{deployment.get_server_port(1)}"
    age_arguments = [] if arguments.control else ["200"]
    cluster.start_process("server", [sys.executable, "-c", SERVER_SOURCE, target, *age_arguments])
    deployment.start_shard_bridge(1)
    deployment.start_aggregator_bridge(0)
    deployment.wait_for_shard(1)
    method = grpc.insecure_channel(target).unary_unary(support.GRPC_METHOD)

    def call_server():
        try:
            method(b"", timeout=5)
        except grpc.RpcError as error:
            return error.details()
        return None

    def call_bridge():
        (result,), _ = deployment.run_gather([[1]])
        return result.error.message

    direct_count, direct_errors = run_load(call_server)
    if direct_errors:
        raise RuntimeError(f"direct calls failed: {set(direct_errors)}")
    gather_count, errors = run_load(call_bridge)
    return not errors, (
        f"0 of {direct_count} direct calls and {len(errors)} of {gather_count} gathers failed: "
        f"{sorted(set(errors))}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)

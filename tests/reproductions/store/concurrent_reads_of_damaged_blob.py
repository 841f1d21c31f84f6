#!/usr/bin/python3
"""S5, S6: with one damaged copy and one intact copy, no Read may fail with `data_loss`.

One bit of a blob is flipped at the receiver. Five clients then read the coflow, starting 60 ms
apart. Each round uses a new coflow. --control runs the same Reads one after another.
"""

import concurrent.futures
import time

import support
from support import MIB, log_step


def add_arguments(parser):
    parser.add_argument("--round-count", type=int, default=20)
    parser.add_argument("--reader-count", type=int, default=5)
    parser.add_argument("--interval", type=float, default=0.06)


def run_scenario(context):
    arguments = context.arguments
    cluster = support.Cluster(context, 4)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 32 * MIB)] * 8

    def read_coflow(spec, delay):
        time.sleep(delay)
        with cluster.connect_client(0) as client:
            try:
                client.read(spec)
            except context.coflow.CoflowError as error:
                return f"{type(error).__name__}: {error}"

    failures = []
    for _ in range(arguments.round_count):
        spec = cluster.store_flows(1, 0, payloads)
        (path,) = cluster.get_data_directory(0).glob("blob-*-00-0000000000000000")
        support.flip_bit(path, 1000)
        recovered_count = cluster.get_metrics(0)["flows_recovered"]
        delays = [index * arguments.interval for index in range(arguments.reader_count)]
        with concurrent.futures.ThreadPoolExecutor(1 if arguments.control else len(delays)) as pool:
            results = list(pool.map(read_coflow, [spec] * len(delays), delays))
        final_result = cluster.check_read(0, spec, payloads)
        recovered_count = cluster.get_metrics(0)["flows_recovered"] - recovered_count
        log_step(f"errors: {results}; a later Read: {final_result}; {recovered_count} rebuilds")
        failures += [result for result in [*results, final_result] if result]
        with cluster.connect_client(0) as client:
            client.release(spec)
        support.wait_until(lambda: not any(cluster.get_data_directory(0).glob("blob-*")), 10)
    return (
        [f"{len(failures)} Reads failed although a copy was intact: {failures[0]}"]
        if failures
        else []
    )


support.run_scenario(run_scenario, __doc__, add_arguments)

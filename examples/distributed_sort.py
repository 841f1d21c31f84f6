"""Sorts the lines of a file, like `LC_ALL=C sort`, with one worker for each host.

Each worker sorts one slice of the input, sends one key range to every worker and merges the ranges
that it receives. That all-to-all shuffle is one coflow. There is no retry logic here: the shuffle
resumes by itself after a daemon restart. The workers are local processes, and a real job would
start each one on its own host with the same picklable task.
"""

import argparse
import bisect
import concurrent.futures
import dataclasses
import heapq
import multiprocessing
import os
import pathlib
import random
import shutil
import sys
import tempfile

import coflow

SAMPLES_PER_WORKER = 100


@dataclasses.dataclass(frozen=True)
class Task:
    worker_index: int
    socket_path: str
    input_path: pathlib.Path
    input_range: tuple[int, int]
    part_path: pathlib.Path
    splitters: list[bytes]
    host_ids: list[int]
    spec: coflow.Spec


def split_lines(data: bytes) -> list[bytes]:
    return data.removesuffix(b"\n").split(b"\n") if data else []


def run_worker(task: Task) -> None:
    worker_count = len(task.host_ids)
    start, end = task.input_range
    with task.input_path.open("rb") as input_file:
        input_file.seek(start)
        lines = sorted(split_lines(input_file.read(end - start)))
    bounds = [0, *(bisect.bisect(lines, splitter) for splitter in task.splitters), len(lines)]

    # Flow `sender * worker_count + receiver` carries the receiver's key range.
    with coflow.Client(task.socket_path) as client:
        sends = [
            client.send(
                task.spec,
                task.worker_index * worker_count + receiver_index,
                b"".join(line + b"\n" for line in lines[first:last]),
                receiver=task.host_ids[receiver_index],
            )
            for receiver_index, (first, last) in enumerate(zip(bounds, bounds[1:]))
        ]
        for send in sends:
            send.wait()  # Raises unless every flow of the shuffle is verified and synced.

        flow_ids = range(task.worker_index, worker_count**2, worker_count)
        flows = client.read(task.spec, flow_ids).flows
        runs = [split_lines(flows[flow_id].tobytes()) for flow_id in flow_ids]
        with task.part_path.open("wb") as part_file:
            part_file.writelines(line + b"\n" for line in heapq.merge(*runs))
        client.release(task.spec, flow_ids)


def plan_partitions(input_path: pathlib.Path, worker_count: int) -> tuple[list[int], list[bytes]]:
    """Returns the offsets of the input slices, and the keys between the workers' ranges."""
    size = input_path.stat().st_size
    sample_count = worker_count * SAMPLES_PER_WORKER
    offsets, samples = [], []
    with input_path.open("rb") as input_file:
        for sample_index in range(sample_count):
            input_file.seek(size * sample_index // sample_count)
            if sample_index > 0:
                input_file.readline()
            offsets.append(input_file.tell())
            samples.append(input_file.readline())
    splitters = sorted(samples)[SAMPLES_PER_WORKER::SAMPLES_PER_WORKER]
    return [*offsets[::SAMPLES_PER_WORKER], size], splitters


def get_host_id(socket_path: str) -> int:
    with coflow.Client(socket_path) as client:
        return client.host_id


def sort_file(
    input_path: pathlib.Path, output_path: pathlib.Path, socket_paths: list[str], timeout: float
) -> None:
    worker_count = len(socket_paths)
    offsets, splitters = plan_partitions(input_path, worker_count)
    host_ids = [get_host_id(socket_path) for socket_path in socket_paths]
    flows = [
        coflow.ExpectedFlow(sender_index * worker_count + receiver_index, receiver, sender)
        for sender_index, sender in enumerate(host_ids)
        for receiver_index, receiver in enumerate(host_ids)
    ]
    with coflow.Client(socket_paths[0]) as client:
        spec = client.create_spec(random.getrandbits(32), flows, timeout=timeout, finish_late=True)
        client.open(spec, flows)
        print(f"shuffle: {spec}", flush=True)

        context = multiprocessing.get_context("spawn")
        with (
            tempfile.TemporaryDirectory(dir=output_path.parent) as part_directory,
            concurrent.futures.ProcessPoolExecutor(worker_count, context) as pool,
        ):
            part_paths = [pathlib.Path(part_directory, str(index)) for index in range(worker_count)]
            tasks = [
                Task(index, socket_paths[index], input_path, span, path, splitters, host_ids, spec)
                for index, (span, path) in enumerate(zip(zip(offsets, offsets[1:]), part_paths))
            ]
            try:
                futures = [pool.submit(run_worker, task) for task in tasks]
                for future in concurrent.futures.as_completed(futures):
                    future.result()
            except BaseException:
                client.cancel(spec)  # The other workers would wait for the failed one's flows.
                raise
            with part_paths[0].open("ab") as output_file:
                for part_path in part_paths[1:]:
                    with part_path.open("rb") as part_file:
                        shutil.copyfileobj(part_file, output_file)
            os.replace(part_paths[0], output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=pathlib.Path)
    parser.add_argument("output_path", type=pathlib.Path)
    parser.add_argument(
        "socket_paths", nargs="+", metavar="socket_path", help="one for each worker"
    )
    parser.add_argument("--timeout", type=float, default=300, help="of the shuffle, in seconds")
    try:
        sort_file(**vars(parser.parse_args()))
    except (coflow.CoflowError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

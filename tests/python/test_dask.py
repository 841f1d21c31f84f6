"""coflow.dask on real daemons and `distributed` worker processes. `make test-dask` runs it."""

import json
import os
import signal
import subprocess
import sys

import dask
import dask.dataframe
import distributed
import numpy
import pandas
import pytest
from conftest import HOST_COUNT, wait_until
from dask.dataframe.utils import assert_eq

import coflow
import coflow.dask

ROW_COUNT = 20_000
INPUT_COUNT = 6
# Host 0 has two workers.
WORKER_HOSTS = [0, 0, 1, 2]


@pytest.fixture
def dask_client(cluster, cluster_directory, start_process):
    with (
        distributed.LocalCluster(
            n_workers=0, host="127.0.0.1", dashboard_address="127.0.0.1:0"
        ) as dask_cluster,
        distributed.Client(dask_cluster) as client,
    ):
        for index, host_id in enumerate(WORKER_HOSTS):
            command = [
                sys.executable,
                "-m",
                "distributed.cli.dask_worker",
                client.scheduler.address,
            ]
            command += ["--no-nanny", "--no-dashboard", "--nthreads=2", f"--name=worker{index}"]
            command += ["--host=127.0.0.1", "--local-directory", cluster_directory]
            environment = {
                "COFLOW_SOCKET": cluster.get_socket_path(host_id),
                "PYTHONPATH": os.pathsep.join(sys.path),
                "PYTHONDONTWRITEBYTECODE": "1",
            }
            start_process(command, env=os.environ | environment)
        client.wait_for_workers(len(WORKER_HOSTS), timeout=120)
        yield client


@pytest.fixture
def sum_metric(cluster, build_directory):
    def get_metric(host_id, name):
        command = [build_directory / "bin/coflow", "status", "--json"]
        command += ["--socket", cluster.get_socket_path(host_id)]
        return json.loads(subprocess.check_output(command))["node"][name]

    return lambda name: sum(get_metric(host_id, name) for host_id in range(HOST_COUNT))


def create_frame(seed=1):
    random = numpy.random.default_rng(seed)
    keys = random.zipf(1.3, ROW_COUNT) % 500
    return pandas.DataFrame(
        {
            "key": keys,
            "row": random.permutation(ROW_COUNT),
            "value": numpy.where(keys % 7 == 0, numpy.nan, random.random(ROW_COUNT)),
            "text": [None if key % 11 == 0 else "é" * (key % 9) for key in keys],
            "category": pandas.Categorical(keys % 3),
            "time": pandas.to_datetime(keys, unit="D", utc=True),
        }
    )


def create_dask_frame(seed=1):
    return dask.dataframe.from_pandas(create_frame(seed), npartitions=INPUT_COUNT)


def block_last_partition(frame, directory):
    """Returns `frame`, whose last partition waits until `directory` has a file named "resume"."""

    def wait_for_resume(partition, partition_info=None):
        if partition_info["number"] == INPUT_COUNT - 1:
            wait_until((directory / "resume").exists)
        return partition

    return frame.map_partitions(wait_for_resume, meta=frame._meta)


def compute_partitions(frame):
    return dask.compute(*frame.to_delayed())


QUERIES = {
    "shuffle": lambda frame: frame.shuffle("key"),
    "fewer outputs": lambda frame: frame.shuffle(["key", "text"], npartitions=2),
    "empty outputs": lambda frame: frame.shuffle("category", npartitions=20),
    "some outputs": lambda frame: frame.shuffle("key").partitions[[4, 1]],
    "no rows": lambda frame: frame[frame.key < 0].shuffle("key"),
    "series": lambda frame: frame.key.drop_duplicates(split_out=3),
    "median": lambda frame: frame.groupby("key").value.median(),
    "aggregate": lambda frame: frame.groupby("key").agg({"row": "sum"}, split_out=4),
    "set_index": lambda frame: frame.set_index("row"),
    "sort_values": lambda frame: frame.sort_values("row"),
    "merge": lambda frame: frame.merge(create_dask_frame(2), on="row").set_index("row"),
}


def test_results_equal_those_of_dask(dask_client, sum_metric):
    for name, query in QUERIES.items():
        print(name)
        with dask.config.set({"dataframe.shuffle.method": "tasks"}):
            expected = pandas.concat(compute_partitions(query(create_dask_frame())))
        completed_count = sum_metric("coflows_completed")
        with coflow.dask.configure_shuffles(timeout=120):
            actual = pandas.concat(compute_partitions(query(create_dask_frame())))
        assert_eq(actual, expected, check_index=name != "series", sort_results="sort" not in name)
        assert sum_metric("coflows_completed") > completed_count
    wait_until(lambda: sum_metric("stored_bytes") == 0)


def test_each_partition_has_the_rows_and_the_order_of_p2p(dask_client):
    expected = compute_partitions(create_dask_frame().shuffle("key", shuffle_method="p2p"))
    for _ in range(2):  # The second computation has the same task keys.
        actual = compute_partitions(create_dask_frame().shuffle("key", shuffle_method="coflow"))
        for actual_partition, expected_partition in zip(actual, expected, strict=True):
            pandas.testing.assert_frame_equal(actual_partition, expected_partition)


def test_dtypes_and_indexes_are_preserved(dask_client):
    expected = (
        create_frame()
        .assign(
            objects=lambda frame: [(key, "tuple") if key % 2 else "text" for key in frame.key],
            strings=lambda frame: frame.key.astype(str).astype(object),
            nullable=lambda frame: frame.key.astype("Int16").mask(frame.key == 3),
            complex=lambda frame: frame.row * 1j,
            duration=lambda frame: frame.row.astype("timedelta64[s]"),
        )
        .set_index("row")
        .sort_index()
    )
    with dask.config.set({"dataframe.convert-string": False}):
        frame = dask.dataframe.from_pandas(expected, npartitions=INPUT_COUNT)
        partitions = compute_partitions(frame.shuffle("key", shuffle_method="coflow"))
    pandas.testing.assert_frame_equal(pandas.concat(partitions).sort_index(), expected)


def test_shuffle_resumes_after_every_daemon_is_killed(
    dask_client, cluster, cluster_directory, sum_metric
):
    frame = block_last_partition(create_dask_frame(), cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("flows_verified") >= INPUT_COUNT)
    for host_id in range(HOST_COUNT):
        cluster.kill_host(host_id)
        cluster.start_host(host_id)
    (cluster_directory / "resume").touch()
    assert_eq(future.result(timeout=120), create_frame())
    wait_until(lambda: sum_metric("stored_bytes") == 0)


@pytest.mark.parametrize("worker_name", ["worker0", "worker3"])
def test_worker_loss_does_not_mix_two_computations_of_a_partition(
    dask_client, cluster_directory, sum_metric, worker_name
):
    def assign_random_keys(partition):
        return partition.assign(key=numpy.random.default_rng().permutation(len(partition)))

    frame = create_dask_frame().map_partitions(assign_random_keys)
    frame = block_last_partition(frame, cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("flows_sent") >= (INPUT_COUNT - 1) * INPUT_COUNT)
    process_ids = dict(
        dask_client.run(lambda dask_worker: (dask_worker.name, os.getpid())).values()
    )
    os.kill(process_ids[worker_name], signal.SIGKILL)
    (cluster_directory / "resume").touch()
    assert sorted(future.result(timeout=120).row) == list(range(ROW_COUNT))


def test_worker_loss_while_outputs_are_read_restarts_the_shuffle(dask_client, cluster_directory):
    def kill_first_worker(partition):
        try:
            (cluster_directory / "killed").touch(exist_ok=False)
        except FileExistsError:
            return partition
        os.kill(os.getpid(), signal.SIGKILL)

    frame = create_dask_frame().shuffle("key", npartitions=40, shuffle_method="coflow")
    future = dask_client.compute(frame.map_partitions(kill_first_worker, meta=frame._meta))
    assert_eq(future.result(timeout=120), create_frame())
    assert len(dask_client.nthreads()) == len(WORKER_HOSTS) - 1


@pytest.mark.parametrize("finish_late", [False, True])
def test_missed_deadline(dask_client, cluster_directory, sum_metric, finish_late):
    frame = block_last_partition(create_dask_frame(), cluster_directory)
    with coflow.dask.configure_shuffles(timeout=2, finish_late=finish_late):
        future = dask_client.compute(frame.shuffle("key"))
    wait_until(lambda: sum_metric("coflows_missed") > 0)
    (cluster_directory / "resume").touch()
    if finish_late:
        assert_eq(future.result(timeout=120), create_frame())
    else:
        with pytest.raises(coflow.MissedError):
            future.result(timeout=120)


def test_cancelled_computation_frees_its_coflow(dask_client, cluster_directory, sum_metric):
    frame = block_last_partition(create_dask_frame(), cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("stored_bytes") > 0)
    future.cancel()
    wait_until(lambda: sum_metric("running_lead_coflows") + sum_metric("stored_bytes") == 0)


def test_invalid_options_are_rejected():
    with pytest.raises(coflow.InvalidArgumentError, match="timeout must be positive"):
        coflow.dask.configure_shuffles(timeout=-1)
    frame = create_dask_frame().shuffle("key", npartitions=200_000, shuffle_method="coflow")
    with pytest.raises(coflow.InvalidArgumentError, match="got 6 x 200000"):
        frame.compute()

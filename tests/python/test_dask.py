"""coflow.dask on real daemons and `distributed` worker processes. `make test-dask` runs it."""

import asyncio
import contextlib
import dataclasses
import enum
import hashlib
import itertools
import json
import os
import pathlib
import signal
import socket
import struct
import subprocess
import sys
import time
import tracemalloc
import types

import dask
import dask.bag
import dask.dataframe
import dask_geopandas
import distributed
import geopandas
import numpy
import pandas
import pytest
from conftest import HOST_COUNT, wait_until
from dask.dataframe.utils import assert_eq
from distributed.worker_state_machine import UnpauseEvent

import coflow
import coflow.dask
from coflow.dask._coordinator import Coordinator
from coflow.dask._frames import join_segments, split_frame
from coflow.dask._inbox import Inbox
from coflow.dask._spool import Spool, decode_flows
from coflow.dask._values import ShuffleOptions, ShufflePlan, ShuffleRun

ROW_COUNT = 20_000
INPUT_COUNT = 6
ADMIN_FRAME_TYPE = 4
SLOW_LINK_MBPS = 40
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


def list_spools(directory):
    return list(directory.glob("dask-scratch-space/*/coflow-shuffle-*"))


def count_splits(client):
    return sum("coflow-split" in key[0] for keys in client.has_what().values() for key in keys)


def get_worker_address(client, name):
    names = client.run(lambda dask_worker: dask_worker.name)
    return next(address for address in names if names[address] == name)


def assert_partitions_equal(actual, expected):
    for actual_partition, expected_partition in zip(actual, expected, strict=True):
        pandas.testing.assert_frame_equal(actual_partition, expected_partition)


def compute_partitions(frame):
    return dask.compute(*frame.to_delayed())


QUERIES = {
    "shuffle": lambda frame: frame.shuffle("key"),
    "fewer outputs": lambda frame: frame.shuffle(["key", "text"], npartitions=2),
    "empty outputs": lambda frame: frame.shuffle("category", npartitions=20),
    "some outputs": lambda frame: frame.shuffle("key").partitions[[4, 1]],
    "repeated outputs": lambda frame: frame.shuffle("key").partitions[[4, 1, 4]],
    "no rows": lambda frame: frame[frame.key < 0].shuffle("key"),
    "series": lambda frame: frame.key.drop_duplicates(split_out=3),
    "median": lambda frame: frame.groupby("key").value.median(),
    "aggregate": lambda frame: frame.groupby("key").agg({"row": "sum"}, split_out=4),
    "set_index": lambda frame: frame.set_index("row"),
    "sort_values": lambda frame: frame.sort_values("row"),
    "merge": lambda frame: frame.merge(create_dask_frame(2), on="row").set_index("row"),
}


def test_results_equal_those_of_dask(dask_client, cluster_directory, sum_metric):
    for name, query in QUERIES.items():
        print(name)
        with dask.config.set({"dataframe.shuffle.method": "tasks"}):
            expected = pandas.concat(compute_partitions(query(create_dask_frame())))
        completed_count = sum_metric("coflows_completed")
        with coflow.dask.configure_shuffles(timeout=120):
            actual = pandas.concat(compute_partitions(query(create_dask_frame())))
        assert_eq(actual, expected, check_index=name != "series", sort_results="sort" not in name)
        assert sum_metric("coflows_completed") > completed_count
    wait_until(lambda: sum_metric("stored_bytes") == 0 and not list_spools(cluster_directory))


def test_each_partition_has_the_rows_and_the_order_of_p2p(dask_client):
    expected = compute_partitions(create_dask_frame().shuffle("key", shuffle_method="p2p"))
    for _ in range(2):  # The second computation has the same task keys.
        actual = compute_partitions(create_dask_frame().shuffle("key", shuffle_method="coflow"))
        assert_partitions_equal(actual, expected)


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


class TaggedFrame(pandas.DataFrame):
    _metadata = ["tag"]

    @property
    def _constructor(self):
        return TaggedFrame


def create_tagged_frame():
    frame = TaggedFrame(create_frame())
    frame.tag = "metadata"
    frame.attrs["unit"] = "m"
    return frame


FRAMES = {
    "subclass": create_tagged_frame,
    "no columns": lambda: create_frame()[[]],
    "repeated labels": lambda: create_frame().set_axis([0, 0, "a", None, (1, 2), 1.5], axis=1),
    "multi-index": lambda: create_frame().set_index(["text", "category", "value", "time"]),
    "integer level names": lambda: create_frame().set_index(["key", "row"]).rename_axis([1, 0]),
    "one-level multi-index": lambda: create_frame().pipe(
        lambda frame: frame.set_axis(pandas.MultiIndex.from_arrays([frame.key]))
    ),
    "tuple index": lambda: create_frame().pipe(
        lambda frame: frame.set_axis(pandas.MultiIndex.from_frame(frame).to_flat_index())
    ),
    "extension arrays": lambda: create_frame().assign(
        period=lambda frame: frame.time.dt.tz_localize(None).dt.to_period("M"),
        naive=lambda frame: frame.time.dt.tz_localize(None),
        interval=lambda frame: pandas.cut(frame.row, 5).astype("interval"),
        sparse=lambda frame: frame.value.astype("Sparse[float]"),
        arrow=lambda frame: frame.key.astype("int32[pyarrow]"),
        python=lambda frame: frame.text.astype("string[python]"),
        objects=lambda frame: frame.text.astype(object),
        flag=lambda frame: frame.key > 3,
    ),
}


@pytest.mark.parametrize("name", FRAMES)
def test_spool_preserves_a_frame(tmp_path, name):
    frame = FRAMES[name]()
    outputs = numpy.random.default_rng(1).integers(0, 4, ROW_COUNT)
    spool = Spool(tmp_path, bucket_count=1)
    split_ids = []
    # Input 1 is split twice, and the rows of its first split must not appear.
    for input_index, rows in [(1, slice(0, 9)), (1, slice(900, None)), (0, slice(0, 900))]:
        partition = frame.iloc[rows].assign(output=outputs[rows])
        segments = split_frame(partition, "output", [3, 0, 7], [range(3)])
        split_ids.append(spool.add_split(input_index, *segments)[0])
    spool.select_splits(split_ids[:0:-1])
    path, size = spool.finish_flow(0)
    segments, template = decode_flows([memoryview(pathlib.Path(path).read_bytes()[:size])])
    for index, output in enumerate([3, 0, 7]):
        actual, expected = join_segments(segments, index, template), frame[outputs == output]
        pandas.testing.assert_frame_equal(actual, expected, check_index_type=output != 7)
        assert (type(actual), actual.attrs) == (type(frame), frame.attrs)
        assert getattr(actual, "tag", None) == getattr(frame, "tag", None)


def test_inputs_with_different_dtypes_are_combined(dask_client):
    def convert_columns(partition, partition_info=None):
        names = partition.key.mod(2).add(partition_info["number"]).astype(str)
        row_dtype = ["int64", "float64"][partition_info["number"] % 2]
        return partition.assign(category=names.astype("category")).astype({"row": row_dtype})

    meta = dask.dataframe.utils.clear_known_categories(create_frame().iloc[:0])
    frame = create_dask_frame().map_partitions(convert_columns, meta=meta)
    actual = frame.shuffle("key", shuffle_method="coflow").compute()
    assert_eq(actual, frame.compute(), check_categorical=False)


def test_active_geometry_and_crs_are_preserved(dask_client):
    rows = create_frame()[["key", "row"]]
    expected = geopandas.GeoDataFrame(
        rows.assign(
            geometry=geopandas.points_from_xy(rows.key, rows.key, crs="EPSG:4326"),
            location=geopandas.points_from_xy(rows.row, rows.key, crs="EPSG:3857"),
        ),
        geometry="location",
    )
    frame = dask_geopandas.from_geopandas(expected, npartitions=INPUT_COUNT)
    partitions = compute_partitions(frame.shuffle("key", npartitions=600, shuffle_method="coflow"))
    for partition in partitions:
        assert (partition.geometry.name, partition.crs) == ("location", "EPSG:3857")
        assert partition["geometry"].crs == "EPSG:4326"
    actual = pandas.concat(partitions).sort_index()
    pandas.testing.assert_frame_equal(actual, expected)


@pytest.mark.parametrize("allow_other_workers", [False, True])
def test_only_the_allowed_workers_get_rows(dask_client, allow_other_workers):
    allowed = [get_worker_address(dask_client, name) for name in ("worker1", "worker3")]
    frame = create_dask_frame().shuffle("key", npartitions=20, shuffle_method="coflow")
    with distributed.get_task_stream() as stream:
        future = dask_client.compute(
            frame, workers=allowed, allow_other_workers=allow_other_workers
        )
        assert_eq(future.result(timeout=120), create_frame())
    workers = {task["worker"] for task in stream.data if "coflowshuffle" in str(task["key"])}
    assert workers == set(allowed)


def test_both_sides_of_a_merge_go_to_the_same_workers(dask_client):
    with distributed.get_task_stream() as stream, coflow.dask.configure_shuffles():
        left, right = create_dask_frame(), create_dask_frame(2).drop_duplicates("key", split_out=1)
        left.merge(right.repartition(npartitions=INPUT_COUNT), on="key").compute()
    keys = [
        (task["key"][1], task["worker"])
        for task in stream.data
        if "coflowshuffle" in str(task["key"])
    ]
    assert len(keys) == 2 * INPUT_COUNT and len(set(keys)) == INPUT_COUNT


def sum_groups(frame, keys):
    options = {} if isinstance(frame, pandas.DataFrame) else {"split_out": 3}
    return frame.groupby(keys)[[frame.columns[-1]]].sum(**options)


def reduce_partitions(frame):
    if isinstance(frame, pandas.DataFrame):
        return frame
    return frame.shuffle("user").repartition(npartitions=4)


MERGE_QUERIES = {
    "integer_category": lambda create: create("a", 4)
    .astype({"user": "category"})
    .merge(create("b", 4), on="user"),
    "after_broadcast": lambda create: create("a", 32)
    .merge(create("c", 2), on="user")
    .merge(create("b", 20), on="user"),
    "after_repartition": lambda create: reduce_partitions(create("a", 8)).merge(
        create("b", 4), on="user"
    ),
    "integer_label": lambda create: create("a", 4)
    .rename(columns={"user": 0})
    .merge(create("b", 4), left_on=0, right_on="user"),
    "same_levels": lambda create: sum_groups(create("a", 4), ["user", "day"]).join(
        sum_groups(create("b", 4), ["user", "day"])
    ),
    "swapped_levels": lambda create: sum_groups(create("a", 4), ["user", "day"]).join(
        sum_groups(create("b", 4), ["day", "user"])
    ),
    "columns_and_levels": lambda create: create("a", 4).merge(
        sum_groups(create("b", 4), ["user", "day"]), left_on=["user", "day"], right_index=True
    ),
    "level_names": lambda create: create("a", 4).merge(
        sum_groups(create("b", 4), ["user"]), on="user"
    ),
}


@pytest.mark.filterwarnings("ignore:Merging dataframes with merge column data type mismatches")
@pytest.mark.parametrize("query_name", MERGE_QUERIES)
def test_merge_has_the_rows_of_pandas(dask_client, query_name):
    def create_input(column, _):
        values = numpy.arange(200)
        return pandas.DataFrame({"user": values % 50, "day": values % 7, column: values})

    query = MERGE_QUERIES[query_name]
    with coflow.dask.configure_shuffles():
        actual = query(
            lambda column, count: dask.dataframe.from_pandas(create_input(column, count), count)
        ).compute()
    expected = query(create_input)
    assert sorted(zip(actual.a, actual.b)) == sorted(zip(expected.a, expected.b))


def test_other_users_of_the_shuffle_method_work(dask_client, sum_metric):
    small_frame = dask.dataframe.from_pandas(create_frame(2), npartitions=2)
    expected = create_frame().merge(create_frame(2), on="row")
    with coflow.dask.configure_shuffles():
        groups = dask.bag.from_sequence(range(6), npartitions=3).groupby(lambda item: item % 2)
        assert {key: sum(items) for key, items in groups.compute()} == {0: 6, 1: 9}
        merged = create_dask_frame().merge(small_frame, on="row", broadcast=True)
        assert_eq(merged.compute(), expected, check_index=False)
    assert sum_metric("coflows_completed") == 0


def test_flow_count_does_not_depend_on_the_partition_counts(dask_client, sum_metric):
    frame = dask.dataframe.from_pandas(create_frame()[["key", "row"]], npartitions=1001)
    actual = dask_client.compute(frame.shuffle("row", shuffle_method="coflow")).result()
    assert_eq(actual, create_frame()[["key", "row"]])
    assert 0 < sum_metric("flows_verified") <= len(WORKER_HOSTS) ** 2


def test_shuffle_resumes_after_every_daemon_is_killed(
    dask_client, cluster, cluster_directory, sum_metric
):
    frame = block_last_partition(create_dask_frame(), cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: count_splits(dask_client) == INPUT_COUNT - 1)
    for host_id in range(HOST_COUNT):
        cluster.kill_host(host_id)
        cluster.start_host(host_id)
    (cluster_directory / "resume").touch()
    assert_eq(future.result(timeout=120), create_frame())
    wait_until(lambda: sum_metric("stored_bytes") == 0)


def create_wide_frame():
    """Its 48 MB need several seconds on links of SLOW_LINK_MBPS."""

    def add_text(partition):
        texts = [numpy.random.default_rng(row).bytes(1200).hex() for row in partition.row]
        return partition.assign(text=pandas.Series(texts, partition.index, "string"))

    return create_dask_frame()[["key", "row", "value"]].map_partitions(add_text)


@pytest.mark.parametrize("link_mbps", [SLOW_LINK_MBPS])
@pytest.mark.parametrize("host_ids", [[0], [2], [0, 1, 2]], ids=str)
def test_result_equals_p2p_after_daemons_are_killed_during_the_transfer(
    dask_client, cluster, cluster_directory, sum_metric, host_ids
):
    frame = dask_client.persist(create_wide_frame())
    expected = compute_partitions(frame.shuffle("row", npartitions=40, shuffle_method="p2p"))
    shuffled = dask_client.persist(frame.shuffle("row", npartitions=40, shuffle_method="coflow"))
    wait_until(lambda: sum_metric("coflows_completed") > 0)
    for host_id in host_ids:
        cluster.kill_host(host_id)
    assert not all(future.done() for future in distributed.futures_of(shuffled))
    for host_id in host_ids:
        cluster.start_host(host_id)
    distributed.wait(shuffled, timeout=120)
    assert_partitions_equal(compute_partitions(shuffled), expected)
    wait_until(lambda: sum_metric("stored_bytes") == 0 and not list_spools(cluster_directory))


def test_flows_that_a_receiver_lost_are_sent_again(dask_client, cluster, sum_metric):
    def resume_worker(dask_worker):
        dask_worker.handle_stimulus(UnpauseEvent(stimulus_id="resume"))

    class PauseAfterBarrier(distributed.WorkerPlugin):
        """A paused worker starts no task, so it reads none of its complete coflows."""

        def setup(self, worker):
            self.worker = worker

        def transition(self, key, start, finish, **kwargs):
            if str(key).startswith("coflow-barrier") and finish == "memory":
                self.worker.state.running = False

    expected = compute_partitions(create_dask_frame().shuffle("key", shuffle_method="p2p"))
    dask_client.register_plugin(PauseAfterBarrier())
    shuffled = dask_client.persist(create_dask_frame().shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("coflows_completed") == len(WORKER_HOSTS))
    assert sum_metric("stored_bytes") > 0
    for host_id in range(HOST_COUNT):
        cluster.kill_host(host_id)
        cluster.start_host(host_id)
    dask_client.run(resume_worker)
    distributed.wait(shuffled, timeout=120)
    assert_partitions_equal(compute_partitions(shuffled), expected)


def test_failed_send_fails_the_computation(dask_client, cluster_directory):
    def fail_sends():
        def raise_error(*arguments, **options):
            raise coflow.ResourceExhaustedError("the disk is full")

        coflow.Client.send_file = raise_error

    dask_client.run(fail_sends)
    future = dask_client.compute(create_dask_frame().shuffle("key", shuffle_method="coflow"))
    with pytest.raises(coflow.ResourceExhaustedError, match="the disk is full"):
        future.result(timeout=120)


@pytest.mark.parametrize("worker_name", ["worker0", "worker3"])
def test_worker_loss_does_not_mix_two_computations_of_a_partition(
    dask_client, cluster_directory, worker_name
):
    def assign_random_keys(partition):
        return partition.assign(key=numpy.random.default_rng().permutation(len(partition)))

    frame = create_dask_frame().map_partitions(assign_random_keys)
    frame = block_last_partition(frame, cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: count_splits(dask_client) == INPUT_COUNT - 1)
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


@pytest.mark.parametrize("link_mbps", [SLOW_LINK_MBPS])
def test_worker_loss_during_the_transfer_restarts_the_shuffle(dask_client, sum_metric):
    def assign_random_keys(partition):
        return partition.assign(key=numpy.random.default_rng().permutation(len(partition)))

    process_ids = dask_client.run(os.getpid)
    frame = create_wide_frame().map_partitions(assign_random_keys)
    future = dask_client.compute(frame.shuffle("key", npartitions=40, shuffle_method="coflow"))
    wait_until(lambda: sum_metric("coflows_completed") > 0)
    assert not future.done()
    os.kill(process_ids[get_worker_address(dask_client, "worker3")], signal.SIGKILL)
    assert sorted(future.result(timeout=120).row) == list(range(ROW_COUNT))


@pytest.mark.parametrize("link_mbps", [SLOW_LINK_MBPS])
@pytest.mark.parametrize("finish_late", [False, True])
def test_missed_deadline(dask_client, sum_metric, finish_late):
    frame = create_wide_frame()
    with coflow.dask.configure_shuffles(timeout=1, finish_late=finish_late):
        future = dask_client.compute(frame.shuffle("key"))
    if finish_late:
        assert_eq(future.result(timeout=120), frame.compute())
    else:
        with pytest.raises(coflow.MissedError):
            future.result(timeout=120)
    assert sum_metric("coflows_missed") > 0


@pytest.mark.parametrize("link_mbps", [SLOW_LINK_MBPS])
def test_cancelled_computation_frees_its_coflows(dask_client, cluster_directory, sum_metric):
    future = dask_client.compute(create_wide_frame().shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("stored_bytes") > 0)
    assert list_spools(cluster_directory)
    future.cancel()
    wait_until(lambda: sum_metric("running_lead_coflows") + sum_metric("stored_bytes") == 0)
    wait_until(lambda: not list_spools(cluster_directory))


def test_computation_that_is_cancelled_during_the_splits_frees_its_spools(
    dask_client, cluster_directory, sum_metric
):
    frame = block_last_partition(create_dask_frame(), cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: count_splits(dask_client) == INPUT_COUNT - 1)
    assert list_spools(cluster_directory)
    future.cancel()
    wait_until(lambda: not list_spools(cluster_directory))
    assert sum_metric("running_lead_coflows") + sum_metric("stored_bytes") == 0


def create_randomly_keyed_frame():
    def assign_random_keys(partition):
        return partition.assign(key=numpy.random.default_rng().permutation(len(partition)))

    return create_dask_frame().map_partitions(assign_random_keys)


def kill_holder(client, future):
    """Kills the worker that has the result of `future`, and waits until the scheduler knows."""
    address = client.who_has([future])[future.key][0]
    os.kill(client.run(os.getpid)[address], signal.SIGKILL)
    wait_until(lambda: address not in client.nthreads())


@pytest.mark.parametrize("is_consumed", [False, True])
def test_finished_outputs_are_not_combined_with_those_of_a_changed_input(dask_client, is_consumed):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    if is_consumed:
        frame = frame.map_partitions(lambda partition: partition.copy())
    frame = dask_client.persist(frame)
    distributed.wait(frame, timeout=120)
    kill_holder(dask_client, distributed.futures_of(frame)[0])
    assert sorted(dask_client.compute(frame).result(timeout=120).row) == list(range(ROW_COUNT))


def test_running_consumer_of_a_changed_input_runs_again(dask_client, cluster_directory):
    def block_first_call(partition):
        try:
            (cluster_directory / "blocked").symlink_to(str(os.getpid()))
        except FileExistsError:
            return partition
        wait_until((cluster_directory / "resume").exists)
        return partition

    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    outputs = distributed.futures_of(dask_client.persist(frame))
    distributed.wait(outputs, timeout=120)
    holders = dask_client.who_has(outputs)
    address = holders[outputs[0].key][0]
    consumer = dask_client.submit(block_first_call, outputs[0], workers=[address])
    wait_until((cluster_directory / "blocked").is_symlink)
    kill_holder(dask_client, next(item for item in outputs if address not in holders[item.key]))
    time.sleep(5)  # A second run that did not wait for the consumer would end meanwhile.
    (cluster_directory / "resume").touch()
    result = dask_client.submit(pandas.concat, [consumer, *outputs[1:]]).result(timeout=120)
    assert sorted(result.row) == list(range(ROW_COUNT))


@pytest.mark.parametrize("is_deterministic", [False, True])
def test_loss_after_the_client_dropped_an_output(dask_client, is_deterministic):
    frame = create_dask_frame() if is_deterministic else create_randomly_keyed_frame()
    frame = frame.shuffle("key", npartitions=12, shuffle_method="coflow")
    outputs = distributed.futures_of(dask_client.persist(frame))
    distributed.wait(outputs, timeout=120)
    key, first_output = outputs[0].key, outputs.pop(0).result()
    wait_until(
        lambda: dask_client.run_on_scheduler(lambda dask_scheduler: key not in dask_scheduler.tasks)
    )
    kill_holder(dask_client, outputs[0])
    future = dask_client.submit(pandas.concat, outputs)
    if is_deterministic:
        assert sorted([*first_output.row, *future.result(120).row]) == list(range(ROW_COUNT))
        return
    assert isinstance(future.exception(timeout=120), coflow.DataLossError)
    dask_client.cancel([future, *outputs])
    wait_until(
        lambda: not dask_client.run_on_scheduler(lambda dask_scheduler: len(dask_scheduler.tasks))
    )
    assert sorted(dask_client.compute(frame).result(timeout=120).row) == list(range(ROW_COUNT))


def count_tasks(dask_scheduler):
    return len(dask_scheduler.tasks)


def list_rows(client, frame):
    return sorted(client.compute(frame).result(timeout=120).row)


def test_second_query_keeps_a_persisted_result(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    offset = dask_client.scatter(numpy.zeros(1, "int64"))
    first = frame.map_partitions(
        lambda rows, offset: rows.assign(key=rows.key + offset[0]), offset, meta=frame._meta
    ).persist()
    expected = dask_client.gather(distributed.futures_of(first))
    offset.release()
    second = frame.map_partitions(lambda rows: rows.copy()).persist()
    assert list_rows(dask_client, second) == list(range(ROW_COUNT))
    assert_partitions_equal(dask_client.gather(distributed.futures_of(first)), expected)


def test_queries_of_single_partitions_keep_each_others_results(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=4, shuffle_method="coflow")
    futures, expected = [], []
    for partition in frame.to_delayed():
        futures.append(dask_client.compute(dask.delayed(pandas.DataFrame.copy)(partition)))
        expected.append(futures[-1].result(timeout=120))
    assert_partitions_equal(dask_client.gather(futures), expected)


def test_retired_worker_does_not_replace_an_earlier_result(dask_client, cluster_directory):
    frame = block_last_partition(create_randomly_keyed_frame(), cluster_directory)
    frame = frame.shuffle("key", npartitions=12, shuffle_method="coflow")
    idle_worker, *workers = dask_client.nthreads()
    (cluster_directory / "resume").touch()
    first = dask_client.persist(frame.map_partitions(lambda rows: rows.copy()), workers=workers)
    expected = dask_client.gather(distributed.futures_of(first))
    (cluster_directory / "resume").unlink()
    second = dask_client.persist(frame.map_partitions(lambda rows: rows[:]), workers=workers)
    wait_until(lambda: count_splits(dask_client) == INPUT_COUNT - 1)
    dask_client.retire_workers([idle_worker])
    (cluster_directory / "resume").touch()
    assert list_rows(dask_client, second) == list(range(ROW_COUNT))
    assert_partitions_equal(dask_client.gather(distributed.futures_of(first)), expected)


def test_earlier_query_is_not_completed_from_a_later_run(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    first = frame.map_partitions(lambda rows: rows.copy()).persist()
    distributed.wait(first, timeout=120)
    second = frame.persist()
    distributed.wait(second, timeout=120)
    # The later run's outputs survive the loss, so the barrier does not run again.
    dask_client.amm.stop()  # It would drop the replicas.
    dask_client.replicate(distributed.futures_of(second))
    kill_holder(dask_client, distributed.futures_of(first)[0])
    assert list_rows(dask_client, first) == list(range(ROW_COUNT))


def test_slices_of_a_shuffle_have_the_rows_of_one_computation(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    first_part = frame.partitions[:6].repartition(npartitions=1)
    parts = dask.dataframe.concat([first_part, frame.partitions[6:]]).persist()
    futures = distributed.futures_of(parts)
    distributed.wait(futures, timeout=120)
    holders = dask_client.who_has(futures)
    first_holders = set(holders[futures[0].key])
    kill_holder(
        dask_client, next(item for item in futures if holders[item.key][0] not in first_holders)
    )
    assert list_rows(dask_client, parts) == list(range(ROW_COUNT))


def slice_by_columns(frame):
    return frame.partitions[:6][["row"]], frame.partitions[6:]


def slice_after_repartition(frame):
    frame = frame[frame.row >= 0]
    return frame.repartition(npartitions=2).partitions[0], frame.partitions[6:]


@pytest.mark.parametrize("slice_frame", [slice_by_columns, slice_after_repartition])
@pytest.mark.parametrize("is_loss_early", [False, True])
def test_slices_with_different_columns_are_not_mixed(
    dask_client, cluster_directory, slice_frame, is_loss_early
):
    def kill_worker_at_last_barrier(barrier_count):
        """The kill follows the end of the other barriers, and precedes any record of this one."""
        call_coordinator = coflow.dask._tasks._call_coordinator

        def call_or_exit(method, *arguments):
            if method is Coordinator.release_outdated_results:
                with open(cluster_directory / "barriers", "ab", buffering=0) as counter:
                    counter.write(b".")
                    if counter.tell() == barrier_count:
                        if barrier_count > 1:
                            wait_until((cluster_directory / "consumed").exists)
                        os.kill(os.getpid(), signal.SIGKILL)
            return call_coordinator(method, *arguments)

        coflow.dask._tasks._call_coordinator = call_or_exit

    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    parts = [part.map_partitions(lambda rows: rows[["row"]]) for part in slice_frame(frame)]
    query = dask.dataframe.concat([part.repartition(npartitions=1) for part in parts])
    if is_loss_early:
        barrier_count = sum("coflow-barrier" in str(key) for key in query.optimize().dask)
        dask_client.run(kill_worker_at_last_barrier, barrier_count)
    dask_client.amm.stop()  # It would drop the replicas.
    futures = distributed.futures_of(query.persist())
    finished = distributed.wait(futures, timeout=120, return_when="FIRST_COMPLETED").done.pop()
    dask_client.replicate([finished])
    (cluster_directory / "consumed").touch()
    distributed.wait(futures, timeout=120)
    if not is_loss_early:
        kill_holder(dask_client, next(item for item in futures if item.key != finished.key))
    result = dask_client.submit(pandas.concat, futures).result(timeout=120)
    assert sorted(result.row) == list(range(ROW_COUNT))
    assert len(dask_client.nthreads()) == len(WORKER_HOSTS) - 1


@pytest.mark.parametrize("slice_frame", [slice_by_columns, slice_after_repartition])
def test_reductions_of_slices_count_only_their_rows(dask_client, slice_frame):
    frame = create_dask_frame()[["key", "row"]]
    parts = slice_frame(frame.shuffle("row", npartitions=12, shuffle_method="coflow"))
    for part, expected in zip(parts, dask.compute(*parts)):
        assert 0 < len(part) == len(expected) < ROW_COUNT
        assert_eq(part.sum().compute(), expected.sum())
        assert part.row.count().compute() == len(expected)


def test_two_shuffles_of_a_changed_input_are_not_mixed(dask_client):
    frame = create_randomly_keyed_frame()
    first_shuffle, second_shuffle = (
        rows.shuffle("key", npartitions=12, shuffle_method="coflow")
        for rows in (frame[["key", "row"]], frame)
    )
    first_part = first_shuffle.partitions[:6][["row"]].repartition(npartitions=1)
    second_part = second_shuffle.partitions[6:].map_partitions(lambda rows: rows[["row"]])
    futures = distributed.futures_of(dask.dataframe.concat([first_part, second_part]).persist())
    distributed.wait(futures, timeout=120)
    holders = dask_client.who_has(futures)
    first_holders = set(holders[futures[0].key])
    kill_holder(
        dask_client, next(item for item in futures if holders[item.key][0] not in first_holders)
    )
    error = dask_client.submit(pandas.concat, futures).exception(timeout=120)
    assert isinstance(error, coflow.DataLossError)


def test_stalled_disk_uses_up_no_attempt(dask_client):
    def refuse_sends_for(seconds):
        send_file, end_time = coflow.Client.send_file, time.monotonic() + seconds

        def send_or_refuse(*arguments, **options):
            if time.monotonic() < end_time:
                raise coflow.ResourceExhaustedError("a write has not finished: the disk is stalled")
            return send_file(*arguments, **options)

        coflow.Client.send_file = send_or_refuse

    dask_client.run(refuse_sends_for, 20)
    future = dask_client.compute(create_dask_frame().shuffle("key", shuffle_method="coflow"))
    assert_eq(future.result(timeout=120), create_frame())


def test_changed_input_fails_after_the_client_has_consumed_a_partition(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    frame = frame.persist()
    consume_first_partition(dask_client, frame)
    last_output = distributed.futures_of(frame)[-1]
    kill_holder(dask_client, last_output)
    future = dask_client.submit(len, last_output)
    assert isinstance(future.exception(timeout=120), coflow.DataLossError)


def consume_first_partition(client, frame):
    distributed.wait(frame, timeout=120)
    task_count = client.run_on_scheduler(count_tasks)
    frame.get_partition(0).compute()
    wait_until(lambda: client.run_on_scheduler(count_tasks) == task_count)


def assert_query_succeeds_after_cancel(client, futures, frame):
    client.cancel(futures)
    wait_until(lambda: client.run_on_scheduler(count_tasks) == 0)
    assert list_rows(client, frame) == list(range(ROW_COUNT))


def test_later_query_does_not_clear_a_data_loss(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    persisted = frame.persist()
    consume_first_partition(dask_client, persisted)
    outputs = distributed.futures_of(persisted)
    expected = dask_client.gather({output.key: output for output in outputs})
    kill_holder(dask_client, outputs[0])
    wait_until(lambda: outputs[0].status == "error")
    holders = dask_client.who_has(outputs)
    survivor = next(output for output in outputs if holders[output.key])
    future = dask_client.submit(pandas.DataFrame.copy, survivor)
    pandas.testing.assert_frame_equal(future.result(timeout=120), expected[survivor.key])

    def is_idle(dask_scheduler):
        states = {task.state for task in dask_scheduler.tasks.values()}
        return states <= {"memory", "released", "erred"}

    wait_until(lambda: dask_client.run_on_scheduler(is_idle))
    pandas.testing.assert_frame_equal(survivor.result(timeout=120), expected[survivor.key])
    with pytest.raises(coflow.DataLossError):
        list_rows(dask_client, persisted)
    assert isinstance(outputs[0].exception(timeout=120), coflow.DataLossError)
    assert_query_succeeds_after_cancel(dask_client, [future, *outputs], frame)


@pytest.mark.parametrize("keeps_later_outputs", [False, True])
def test_later_query_does_not_hide_a_changed_input(
    dask_client, cluster_directory, keeps_later_outputs
):
    def assign_keys(partition):
        return partition.assign(key=partition.row + (cluster_directory / "changed").exists())

    frame = create_dask_frame().map_partitions(assign_keys)
    frame = frame.shuffle("key", npartitions=12, shuffle_method="coflow")
    first = frame.map_partitions(lambda rows: rows.copy()).persist()
    consume_first_partition(dask_client, first)
    (cluster_directory / "changed").touch()
    second = distributed.futures_of(
        (frame if keeps_later_outputs else frame.partitions[:2]).persist()
    )
    distributed.wait(second, timeout=120)
    dask_client.amm.stop()  # It would drop the replicas.
    dask_client.replicate(second)
    outputs = distributed.futures_of(first)
    kill_holder(dask_client, outputs[-1])
    future = dask_client.submit(len, outputs[-1])
    assert isinstance(future.exception(timeout=120), coflow.DataLossError)
    assert_query_succeeds_after_cancel(dask_client, [future, *outputs, *second], frame)


@pytest.mark.parametrize("is_deterministic", [False, True])
@pytest.mark.parametrize("earlier_query_count", [1, 2])
def test_query_that_includes_earlier_results(dask_client, is_deterministic, earlier_query_count):
    frame = create_dask_frame() if is_deterministic else create_randomly_keyed_frame()
    frame = frame.shuffle("key", shuffle_method="coflow")
    outputs, futures = frame.to_delayed(), []
    for query in [outputs[:3], outputs[3:]][:earlier_query_count]:
        futures += dask_client.compute(query)
        expected = dask_client.gather(futures)
    task_count = dask_client.run_on_scheduler(count_tasks)
    if earlier_query_count == 2:
        outputs = [dask.delayed(pandas.concat)(outputs)]
    if is_deterministic:
        assert sorted(pandas.concat(dask.compute(*outputs)).row) == list(range(ROW_COUNT))
    else:
        with pytest.raises(coflow.DataLossError, match="earlier query"):
            dask.compute(*outputs)
    wait_until(lambda: dask_client.run_on_scheduler(count_tasks) == task_count)
    assert_partitions_equal(dask_client.submit(list, futures).result(timeout=120), expected)
    assert_query_succeeds_after_cancel(dask_client, futures, frame)


def shuffle_file_input(path):
    """Creates `path`, and returns a shuffle by random keys whose input fails without that file."""

    def read_input(partition):
        path.stat()
        return partition

    path.touch()
    frame = create_randomly_keyed_frame().map_partitions(read_input)
    return frame.shuffle("key", shuffle_method="coflow")


@pytest.mark.parametrize("error_class", [coflow.DataLossError, FileNotFoundError])
def test_failed_query_leaves_earlier_results_usable(dask_client, cluster_directory, error_class):
    frame = shuffle_file_input(cluster_directory / "input")
    futures = dask_client.compute(frame.to_delayed()[:3])
    expected = dask_client.gather(futures)
    if error_class is FileNotFoundError:
        (cluster_directory / "input").unlink()
    failed = distributed.futures_of(frame.persist())
    assert isinstance(failed[-1].exception(timeout=120), error_class)
    copies = dask_client.map(pandas.DataFrame.copy, futures)
    distributed.wait(copies, timeout=60)
    assert_partitions_equal(dask_client.gather(copies + futures), expected * 2)
    (cluster_directory / "input").touch()
    if error_class is coflow.DataLossError:  # A query that reuses nothing is unaffected.
        other_frame = frame.partitions[list(reversed(range(INPUT_COUNT)))]
        assert list_rows(dask_client, other_frame) == list(range(ROW_COUNT))
    assert_query_succeeds_after_cancel(dask_client, copies + failed, frame)


@pytest.mark.parametrize("is_deterministic", [False, True])
def test_query_of_only_finished_results(dask_client, is_deterministic):
    frame = create_dask_frame() if is_deterministic else create_randomly_keyed_frame()
    frame = frame.shuffle("key", shuffle_method="coflow")
    outputs, futures = frame.to_delayed(), []
    for query in (outputs[:3], outputs[3:]):
        futures += dask_client.compute(query)
        expected = dask_client.gather(futures)
    with distributed.Client(dask_client.scheduler.address, set_as_default=False) as other_client:
        for client, is_persisted in itertools.product([dask_client, other_client], [False, True]):
            error_scope = pytest.raises(coflow.DataLossError, match="earlier query")
            with contextlib.nullcontext() if is_deterministic else error_scope:
                query = client.persist(frame.optimize()).to_delayed() if is_persisted else outputs
                assert_partitions_equal(client.compute(query, sync=True), expected)
    assert_partitions_equal(dask.compute(*outputs[:3]) + dask.compute(*outputs[3:]), expected)
    assert_query_succeeds_after_cancel(dask_client, futures, frame)


@pytest.mark.parametrize("shares_event_loop", [False, True])
def test_asynchronous_query_of_only_finished_results(dask_client, shares_event_loop):
    async def run_queries():
        address = dask_client.scheduler.address
        async with distributed.Client(address, asynchronous=True, set_as_default=False) as client:
            futures = []
            for query in (outputs[:3], outputs[3:], outputs[:3]):
                futures += client.compute(query)
                await client.gather(futures)
            with pytest.raises(coflow.DataLossError, match="earlier query"):
                client.compute(outputs)

    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    if shares_event_loop:
        dask_client.cluster.sync(run_queries)
    else:
        asyncio.run(run_queries())


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_query_follows_a_graph_that_the_scheduler_has_not_read(
    dask_client, monkeypatch, is_asynchronous
):
    handlers = dask_client.cluster.scheduler.stream_handlers
    update_graph = handlers["update-graph"]

    async def delay_graph(**options):
        """The second half starts after the last call, and the whole graph is never read."""
        if len(options["keys"]) < len(outputs):
            await asyncio.sleep(1)
            await update_graph(**options)

    async def run_queries():
        address = dask_client.scheduler.address
        async with distributed.Client(address, asynchronous=True, set_as_default=False) as client:
            await client.gather(futures := client.compute(outputs[:3]))
            futures += client.compute(outputs[3:])
            await client.gather(client.compute(outputs))

    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    monkeypatch.setitem(handlers, "update-graph", delay_graph)
    with pytest.raises(coflow.DataLossError, match="earlier query"):
        if is_asynchronous:
            asyncio.run(run_queries())
        else:
            dask_client.gather(futures := dask_client.compute(outputs[:3]))
            futures += dask_client.compute(outputs[3:])
            dask.compute(*outputs)


@pytest.mark.parametrize("is_deterministic", [False, True])
@pytest.mark.parametrize("has_finished_outputs", [False, True])
def test_asynchronous_query_follows_two_unread_graphs(
    dask_client, monkeypatch, is_deterministic, has_finished_outputs
):
    scheduler = dask_client.cluster.scheduler
    update_graph = scheduler.stream_handlers["update-graph"]

    async def delay_graph(**options):
        """Each half ends before the next starts, and the whole graph is never read."""
        if len(options["keys"]) < len(outputs):
            await update_graph(**options)
            while not scheduler.is_idle:
                await asyncio.sleep(0.01)

    async def run_queries():
        async with distributed.Client(
            scheduler.address, asynchronous=True, set_as_default=False
        ) as client:
            futures = client.compute(outputs[:3]) + client.compute(outputs[3:])
            futures += client.compute(outputs)
            return await client.gather(futures[INPUT_COUNT:])

    frame = create_dask_frame() if is_deterministic else create_randomly_keyed_frame()
    outputs, finished_futures = frame.shuffle("key", shuffle_method="coflow").to_delayed(), []
    if has_finished_outputs:  # Then no query runs a barrier.
        for query in (outputs[:3], outputs[3:]):
            finished_futures += dask_client.compute(query)
            dask_client.gather(finished_futures)
        outputs = [output.copy() for output in outputs]
    monkeypatch.setitem(scheduler.stream_handlers, "update-graph", delay_graph)
    error_scope = pytest.raises(coflow.DataLossError, match="earlier query")
    with contextlib.nullcontext() if is_deterministic else error_scope:
        assert sorted(pandas.concat(asyncio.run(run_queries())).row) == list(range(ROW_COUNT))


def test_ended_query_does_not_constrain_later_queries_of_its_keys(dask_client):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    dask_client.gather(dask_client.compute(outputs) + dask_client.compute(outputs))
    wait_until(lambda: not dask_client.cluster.scheduler.tasks)
    dask_client.gather(futures := dask_client.compute(outputs[:3]))
    assert len(dask_client.gather(futures + dask_client.compute(outputs[3:]))) == INPUT_COUNT


@pytest.mark.parametrize("container_class", [distributed.Queue, distributed.Variable])
def test_rejected_query_is_not_shared(dask_client, container_class):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    expected = dask_client.gather(futures := dask_client.compute(outputs[:3]))
    dask_client.gather(futures := futures + dask_client.compute(outputs[3:]))
    with distributed.Client(dask_client.scheduler.address, set_as_default=False) as other_client:
        container = container_class("rows", other_client)
        share_future = container.put if container_class is distributed.Queue else container.set
        for future in other_client.compute(outputs):
            for value in (future, [future], types.SimpleNamespace(rows=future)):
                with pytest.raises(coflow.DataLossError, match="earlier query"):
                    share_future(value)
            future.release()
        wait_until(lambda: not other_client.futures)
        share_future(other_client.compute(outputs[:3])[0])
        assert_partitions_equal([container.get().result(timeout=120)], expected[:1])


def test_task_on_the_futures_of_another_client_does_not_mix_runs(dask_client):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    expected = dask_client.gather(futures := dask_client.compute(outputs[:3]))
    dask_client.gather(futures := futures + dask_client.compute(outputs[3:]))
    with (
        distributed.Client(dask_client.scheduler.address, set_as_default=False) as producer,
        distributed.Client(dask_client.scheduler.address, set_as_default=False) as consumer,
    ):
        with pytest.raises(coflow.DataLossError, match="earlier query"):
            consumer.submit(pandas.concat, producer.compute(outputs)).result(timeout=120)
        assert_partitions_equal(consumer.submit(list, futures[:3]).result(timeout=120), expected)


def test_queue_accepts_a_future_with_a_timeout_of_zero(dask_client):
    distributed.wait(futures := dask_client.map(abs, [-1, -2]))
    queue = distributed.Queue()
    for future in futures:
        queue.put(future, timeout=0)
    assert dask_client.gather(queue.get(batch=True)) == [1, 2]


def test_queue_accepts_a_frame_whose_graph_needs_a_computation(dask_client):
    queue = distributed.Queue()
    queue.put(create_dask_frame().sort_values("row"))
    assert queue.get().row.compute().tolist() == list(range(ROW_COUNT))


def test_client_uses_a_dataset_after_dropping_its_rejected_query(dask_client):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    expected = dask_client.gather(futures := dask_client.compute(outputs[:3]))
    dask_client.publish_dataset(first=futures[0])
    dask_client.gather(futures := futures + dask_client.compute(outputs[3:]))
    with distributed.Client(dask_client.scheduler.address, set_as_default=False) as other_client:
        for future in other_client.compute(outputs):
            assert isinstance(future.exception(timeout=120), coflow.DataLossError)
            future.release()
        wait_until(lambda: not other_client.futures)
        row_count = other_client.submit(len, other_client.get_dataset("first"))
        assert row_count.result(timeout=120) == len(expected[0])


def test_rejected_query_is_not_published(dask_client):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    dask_client.gather(futures := dask_client.compute(outputs[:3]))
    dask_client.gather(futures := futures + dask_client.compute(outputs[3:]))
    with distributed.Client(dask_client.scheduler.address, set_as_default=False) as other_client:
        rejected_futures = other_client.compute(outputs)
        with pytest.raises(coflow.DataLossError, match="earlier query"):
            other_client.publish_dataset(rows=rejected_futures)
        assert not dask_client.list_datasets()
        for future in futures + rejected_futures:
            future.release()
        wait_until(
            lambda: dask_client.run_on_scheduler(lambda dask_scheduler: not dask_scheduler.tasks)
        )
        other_client.publish_dataset(rows=other_client.compute(outputs))
    rows = dask_client.submit(pandas.concat, dask_client.get_dataset("rows")).result(timeout=120)
    assert sorted(rows.row) == list(range(ROW_COUNT))


def create_failing_query(frame, directory):
    """The last of its tasks fails in a dependency, until `directory` has a file named "resume"."""

    def copy_rows(rows, index):
        if index == INPUT_COUNT - 1:
            (directory / "resume").stat()
        return rows.copy()

    return [
        dask.delayed(copy_rows)(output, index).row
        for index, output in enumerate(frame.to_delayed())
    ]


def test_retry_completes_a_query_from_one_computation(dask_client, cluster_directory):
    frame = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow")
    futures = dask_client.compute(create_failing_query(frame, cluster_directory))
    distributed.wait(futures, timeout=120)
    (cluster_directory / "resume").touch()
    dask_client.retry(futures[-1])
    rows = dask_client.submit(pandas.concat, futures).result(timeout=120)
    assert sorted(rows) == list(range(ROW_COUNT))


def test_retry_does_not_use_the_rows_of_a_later_query(dask_client, cluster_directory):
    frame = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow")
    futures = dask_client.compute(create_failing_query(frame, cluster_directory))
    distributed.wait(futures, timeout=120)
    later_futures = distributed.futures_of(frame.persist())
    distributed.wait(later_futures, timeout=120)
    (cluster_directory / "resume").touch()
    with pytest.raises(coflow.DataLossError, match="earlier query"):
        dask_client.retry(futures[-1])
    assert [future.status for future in futures] == ["finished"] * (INPUT_COUNT - 1) + ["error"]
    for future in futures + later_futures:
        future.release()
    assert_query_succeeds_after_cancel(dask_client, [], frame)


def test_kept_aggregate_does_not_hide_a_consumed_output(dask_client):
    frame = create_randomly_keyed_frame().shuffle("key", npartitions=12, shuffle_method="coflow")
    outputs = distributed.futures_of(dask_client.persist(frame))
    aggregate = dask_client.submit(len, outputs)
    assert aggregate.result(timeout=120) == len(outputs)
    key = outputs[0].key
    outputs.pop(0).release()
    wait_until(lambda: all(key not in keys for keys in dask_client.has_what().values()))
    kill_holder(dask_client, outputs[0])
    future = dask_client.submit(len, outputs[0])
    assert isinstance(future.exception(timeout=120), coflow.DataLossError)


def test_adaptive_cluster_keeps_the_workers_of_a_run(dask_client, cluster_directory):
    def list_retirable_workers(dask_scheduler):
        return dask_scheduler.workers_to_close(target=0)

    frame = block_last_partition(create_dask_frame(), cluster_directory)
    future = dask_client.compute(frame.shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: count_splits(dask_client) == INPUT_COUNT - 1)
    senders = {
        address for address, keys in dask_client.has_what().items() if "coflow-split" in str(keys)
    }
    assert senders and senders.isdisjoint(dask_client.run_on_scheduler(list_retirable_workers))
    (cluster_directory / "resume").touch()
    future.result(timeout=120)
    wait_until(lambda: senders <= set(dask_client.run_on_scheduler(list_retirable_workers)))


def test_spilled_bucket_has_the_rows_and_the_order_of_p2p(dask_client):
    def spill_every_bucket():
        import coflow.dask._bucket_contents

        coflow.dask._bucket_contents._MAX_RESIDENT_BYTES = 10_000

    dask_client.run(spill_every_bucket)
    actual, expected = (
        compute_partitions(create_dask_frame().shuffle("row", npartitions=70, shuffle_method=name))
        for name in ("coflow", "p2p")
    )
    assert_partitions_equal(actual, expected)


def test_array_of_one_output_partition(dask_client):
    with coflow.dask.configure_shuffles():
        array = create_dask_frame()[["row", "key"]].set_index("row").loc[10:20].values
        actual = dask_client.compute(array).result(timeout=60)
    assert actual[:, 0].tolist() == create_frame().sort_values("row").key[10:21].tolist()


@pytest.mark.parametrize("convert", ["to_dask_array", "to_bag"])
def test_delayed_function_gets_a_collection_of_a_shuffle(dask_client, convert):
    frame = create_dask_frame()[["key", "row"]].shuffle("key", shuffle_method="coflow")
    row_count = dask.delayed(len)(getattr(frame, convert)())
    assert dask_client.compute(row_count).result(timeout=120) == ROW_COUNT


@pytest.mark.filterwarnings("ignore:Sending large graph")
@pytest.mark.parametrize("padding_size", [0, 1 << 20], ids=["resident", "spilled"])
def test_classes_that_the_workers_cannot_import_are_preserved(dask_client, padding_size):
    Color = enum.Enum("Color", ["RED", "BLUE"])

    @dataclasses.dataclass
    class Record:
        color: Color
        padding: bytes

    class LocalFrame(pandas.DataFrame):
        @property
        def _constructor(self):
            return LocalFrame

    records = [Record(Color(key % 2 + 1), bytes(padding_size)) for key in range(24)]
    frame = LocalFrame({"key": [0, 1] * 12, "record": records})
    with dask.config.set({"dataframe.convert-string": False}):
        shuffled = dask.dataframe.from_pandas(frame, 2).shuffle("key", shuffle_method="coflow")
    actual = shuffled.compute().sort_index()
    assert type(actual) is LocalFrame
    assert actual.record.tolist() == records


def test_shuffle_needs_no_quorum_of_witnesses(dask_client, cluster):
    for host_id in range(HOST_COUNT):
        cluster.kill_host(host_id)
    cluster.start_host(0)
    shuffled = create_dask_frame().shuffle("key", shuffle_method="coflow")
    future = dask_client.compute(shuffled, workers=["worker0", "worker1"])
    assert_eq(future.result(timeout=120), create_frame())


def test_shuffle_waits_for_a_draining_host(dask_client, cluster, build_directory):
    command = [build_directory / "bin/coflow", "drain", "--timeout=0"]
    assert subprocess.call([*command, "--socket", cluster.get_socket_path(1)]) in (0, 11)
    future = dask_client.compute(create_dask_frame().shuffle("row", shuffle_method="coflow"))
    time.sleep(15)  # Longer than the delays between the five attempts of a transfer.
    assert not future.done()
    cluster.kill_host(1)
    cluster.start_host(1)
    assert_eq(future.result(timeout=120), create_frame())


@pytest.mark.parametrize("is_first_shuffle", [False, True])
def test_barrier_waits_for_a_daemon_that_restarts(dask_client, cluster, is_first_shuffle):
    method = "tasks" if is_first_shuffle else "coflow"
    dask_client.compute(create_dask_frame(2).shuffle("key", shuffle_method=method)).result(120)
    cluster.kill_host(1)
    future = dask_client.compute(create_dask_frame().shuffle("key", shuffle_method="coflow"))
    time.sleep(11)  # Longer than the delays between the five attempts of a transfer.
    cluster.start_host(1)
    assert_eq(future.result(timeout=120), create_frame())


def test_category_column_without_values_in_one_input(dask_client, tmp_path):
    (tmp_path / "0.csv").write_text("id,coupon\n1,\n2,\n")
    (tmp_path / "1.csv").write_text("id,coupon\n1,a\n2,b\n")
    frame = dask.dataframe.read_csv(f"{tmp_path}/*.csv", dtype={"coupon": "category"})
    (actual,) = compute_partitions(frame.shuffle("id", npartitions=1, shuffle_method="coflow"))
    assert actual.coupon.cat.codes.tolist() == [-1, -1, 0, 1]
    assert actual.coupon.cat.categories.tolist() == ["a", "b"]


def test_empty_output_has_the_dtypes_of_an_input_with_rows(dask_client):
    def create_partition(index):
        return pandas.DataFrame({"key": [2**60 + 1] * (index == 10)})

    frame = dask.dataframe.from_map(
        create_partition, range(20), meta=create_partition(10)[:0], enforce_metadata=False
    )
    partitions = compute_partitions(frame.shuffle("key", shuffle_method="coflow"))
    assert {str(partition.key.dtype) for partition in partitions} == {"int64"}


def test_late_open_of_an_earlier_attempt_keeps_the_coflows(lead, tmp_path, monkeypatch):
    monkeypatch.setattr(coflow.dask._connection, "_client", lead)
    inbox = Inbox(ShuffleRun(ShufflePlan("barrier", 1, ShuffleOptions()), 1, 1), tmp_path)
    (spec,) = inbox.open_coflows([0], 1, attempt=2)
    with pytest.raises(coflow.ConflictError):
        inbox.open_coflows([0], 1, attempt=1)
    assert lead.get_status(spec).status != "missed"
    inbox.open_coflows([0], 1, attempt=3)
    assert lead.get_status(spec).status == "missed"


def test_release_after_a_failed_wait_for_a_read_survives_close(cluster, lead, senders, monkeypatch):
    def fail_check(monitor):
        raise coflow.ResourceExhaustedError("the disk is full")

    spec = lead.create_spec(1, [0], timeout=120)
    lead.open(spec, [0])
    monkeypatch.setattr(coflow.dask._inbox.DaemonMonitor, "check_daemon", fail_check)
    with coflow.Client(cluster.get_socket_path(0)) as client:
        monkeypatch.setattr(coflow.dask._connection, "_client", client)
        with pytest.raises(coflow.ResourceExhaustedError):
            coflow.dask._inbox._read_coflow(spec, 1, time.monotonic() + 120)
        client.release_lazily(spec)
    senders[0].send(spec, 0, b"row").wait()
    with pytest.raises(coflow.NotFoundError):
        wait_until(lambda: not lead.read(spec).flows, timeout=30)


LATE_THREAD_SOURCE = """
import sys, threading
import dask.dataframe, distributed
import coflow.dask

def count_rows():
    threading.main_thread().join()
    print(len(frame.persist().compute()))

client = distributed.Client(sys.argv[1])
frame = dask.dataframe.from_dict({"key": range(100)}, npartitions=4)
frame = frame.shuffle("key", shuffle_method="coflow")
persisted = frame.persist()
persisted.compute()
threading.Thread(target=count_rows).start()
"""


def test_query_is_repeated_after_the_main_thread_has_ended(dask_client):
    command = [sys.executable, "-c", LATE_THREAD_SOURCE, dask_client.scheduler.address]
    assert subprocess.check_output(command, timeout=300) == b"100\n"


def fill_disk(socket_path):
    """Sends AdminCommand::kSetDiskFaults; see src/ipc."""
    arguments = b'{"is_full": true}'
    body = bytes([1, 6, len(arguments)]) + arguments
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        connection.recv(1024)
        connection.sendall(struct.pack("<IBBIB", 1, 1, 3, len(body), ADMIN_FRAME_TYPE) + body)
        assert connection.recv(1024).endswith(b"{}")


def shorten_timeouts():
    import coflow.dask._daemon_monitor

    coflow.dask._daemon_monitor._UNAVAILABLE_TIMEOUT_SECONDS = 1
    coflow.dask._daemon_monitor._FULL_DISK_TIMEOUT_SECONDS = 1


def test_daemon_of_a_sender_that_stays_down_fails_the_computation(
    dask_client, cluster, monkeypatch
):
    sender, receiver = (get_worker_address(dask_client, name) for name in ("worker3", "worker0"))
    dask_client.run(shorten_timeouts)
    dask_client.run(lambda: coflow.dask._connection.get_coflow_client().host_id)

    monkeypatch.setattr(
        Coordinator, "_choose_receivers", lambda _, barrier, sizes, worker: (receiver,) * len(sizes)
    )
    cluster.kill_host(2)
    frame = create_dask_frame().shuffle("key", npartitions=1, shuffle_method="coflow")
    future = dask_client.compute(frame, workers=[sender])
    assert isinstance(future.exception(timeout=120), coflow.UnavailableError)
    cluster.start_host(2)
    frame = create_dask_frame(2).shuffle("key", npartitions=1, shuffle_method="coflow")
    assert_eq(dask_client.compute(frame, workers=[sender]).result(120), create_frame(2))


@pytest.mark.parametrize("link_mbps", [SLOW_LINK_MBPS])
def test_disk_that_fills_during_the_transfer_fails_the_computation(
    dask_client, cluster, sum_metric
):
    dask_client.run(shorten_timeouts)
    future = dask_client.compute(create_wide_frame().shuffle("key", shuffle_method="coflow"))
    wait_until(lambda: sum_metric("stored_bytes") > 0)
    for host_id in range(HOST_COUNT):
        fill_disk(cluster.get_socket_path(host_id))
    assert isinstance(future.exception(timeout=120), coflow.CoflowError)


def test_disk_that_stays_stalled_fails_the_computation_after_its_timeout(
    dask_client, cluster_directory
):
    def stall_disk():
        """While the file "resume" is missing, no flow arrives and the daemon reports a stall."""
        monitor = coflow.dask._daemon_monitor
        send_file, wait_for_reply = coflow.Client.send_file, monitor.wait_for_reply

        def send_or_wait(*arguments, **options):
            if (cluster_directory / "resume").exists():
                return send_file(*arguments, **options)
            return types.SimpleNamespace(is_done=lambda: False)

        def check_storage(operation):
            wait_for_reply(operation)
            if not (cluster_directory / "resume").exists():
                raise coflow.ResourceExhaustedError("a write has not finished: the disk is stalled")

        coflow.Client.send_file, monitor.wait_for_reply = send_or_wait, check_storage

    dask_client.run(shorten_timeouts)
    dask_client.run(stall_disk)
    with coflow.dask.configure_shuffles(timeout=3):
        future = dask_client.compute(create_dask_frame().shuffle("key"))
        assert "the disk is stalled" in str(future.exception(timeout=120))
        (cluster_directory / "resume").touch()
        future = dask_client.compute(create_dask_frame(2).shuffle("key"))
        assert_eq(future.result(timeout=120), create_frame(2))


def compute_digest(directory, values):
    frame = pandas.DataFrame({"value": values, "output": 0})
    return Spool(directory, 1).add_split(0, *split_frame(frame, "output", [0], [range(1)]))[2]


def create_script_function(words, constant=1):
    namespace = {"__name__": "__main__", "WORDS": words, "os": os}
    exec(f"def check(x): return [os.sep, {constant}, lambda: x in WORDS, check]", namespace)
    return namespace["check"]


def create_long_doubles(value, padding):
    values = numpy.full(2, value, numpy.longdouble)
    if numpy.finfo(numpy.longdouble).nmant == 63:
        values.view("uint8").reshape(2, -1)[:, 10:] = padding
    return values


def create_masked_array(first, second):
    return pandas.arrays.IntegerArray(numpy.array([first, second]), numpy.array([False, True]))


@pytest.mark.parametrize(
    "values, equal_values, other_values",
    [
        ([{0, 8}, [{0, 8}]], [{8, 0}, [{8, 0}]], [{0, 9}, [{0, 8}]]),
        ([{"a": 1, "b": 2}], [{"b": 2, "a": 1}], [{"a": 2, "b": 1}]),
        ([[1]] * 2, [[1], [1]], [[1], [2]]),
        [[create_script_function(words)] for words in ({0, 8}, {8, 0}, {0, 9})],
        [[create_script_function({0}, constant)] for constant in (1, 1, 2)],
        (
            create_long_doubles(1, 0),
            create_long_doubles(1, 7),
            create_long_doubles(1, 0) + 2**-60,
        ),
        (create_masked_array(1, 2), create_masked_array(1, 3), create_masked_array(2, 2)),
    ],
)
def test_digest_depends_only_on_the_values(tmp_path, values, equal_values, other_values):
    assert compute_digest(tmp_path, values) == compute_digest(tmp_path, equal_values)
    assert compute_digest(tmp_path, values) != compute_digest(tmp_path, other_values)


def test_digest_needs_no_copy_of_a_shared_object_for_each_row(tmp_path):
    tracemalloc.start()
    try:
        compute_digest(tmp_path, [[bytes(1 << 20)]] * 200)
        assert tracemalloc.get_traced_memory()[1] < 50 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("record_type", [dict, set, list])
def test_digest_needs_less_memory_than_its_records(tmp_path, record_type):
    tracemalloc.start()
    try:
        records = [record_type((index, row) for index in range(100)) for row in range(500)]
        record_size = tracemalloc.get_traced_memory()[0]
        coflow.dask._digest.add_array(hashlib.sha256(), pandas.Series(records).to_numpy())
        assert tracemalloc.get_traced_memory()[1] < 2 * record_size
    finally:
        tracemalloc.stop()


def test_digest_accepts_a_cycle(tmp_path):
    value = {"list": []}
    value["list"].append(value)
    assert compute_digest(tmp_path, [value]) != compute_digest(tmp_path, [{}])


@pytest.mark.parametrize("is_ordered", [False, True])
@pytest.mark.parametrize(
    "inputs",
    [([2, 3], [1.0, None]), ([2**60, 2**60 + 1], [0.5, None]), (["b", "c"], ["a", "b"])],
)
def test_inputs_with_different_categories_are_combined(inputs, is_ordered):
    segments = []
    for values in inputs:
        column = pandas.Categorical(pandas.Series(values), ordered=is_ordered)
        frame = pandas.DataFrame({"value": column, "output": 0}, index=column)
        template, ((_, segment),) = split_frame(frame, "output", [0], [range(1)])
        segments.append((template, segment))
    frame = join_segments(segments, 0, b"")
    for column in (frame.value.array, frame.index.array):
        actual = [None if code < 0 else column.categories[code] for code in column.codes]
        assert actual == inputs[0] + inputs[1]
        assert column.ordered == is_ordered
        assert not is_ordered or column.categories.is_monotonic_increasing


def shuffle_ordered_categories(category_lists):
    """Input `index` has a row for each of its categories, with each key from 0 to `index`."""

    def create_partition(index):
        categories = category_lists[index]
        column = pandas.Categorical(categories * (index + 1), categories, ordered=True)
        keys = numpy.arange(index + 1).repeat(len(categories))
        return pandas.DataFrame({"key": keys, "level": column}, index=column)

    meta = dask.dataframe.utils.clear_known_categories(create_partition(0)[:0])
    frame = dask.dataframe.from_map(create_partition, range(len(category_lists)), meta=meta)
    return compute_partitions(frame.shuffle("key", npartitions=16, shuffle_method="coflow"))


def test_every_output_has_the_order_of_the_inputs_categories(dask_client):
    expected = ["low", "medium", "high"]
    for category_lists in (
        [["low", "high"], expected],
        [["medium", "high"], ["low", "medium"]],
        [expected, ["low"], ["high"]],
    ):
        for partition in shuffle_ordered_categories(category_lists):
            for column in (partition.level.array, partition.index.array):
                assert column.ordered and column.categories.tolist() == expected
            for key, rows in partition.groupby("key"):
                assert rows.level.tolist() == rows.index.tolist() == sum(category_lists[key:], [])


def test_ordered_categories_of_an_index_level_are_united(dask_client):
    def create_partition(index):
        sizes = pandas.Categorical([index, index + 1] * 8, ordered=True)
        frame = pandas.DataFrame({"key": range(16), "input": index, "size": sizes})
        return frame.set_index(["input", "size"])

    frame = dask.dataframe.from_map(create_partition, range(3))
    partitions = compute_partitions(frame.shuffle("key", shuffle_method="coflow"))
    for partition in partitions:
        assert partition.index.dtypes["size"] == pandas.CategoricalDtype(range(4), ordered=True)
    rows = pandas.concat(partition.reset_index() for partition in partitions)
    assert len(rows) == 48 and rows["size"].tolist() == (rows.input + rows.key % 2).tolist()


def test_categories_without_one_order_are_rejected(dask_client):
    with pytest.raises(TypeError, match="contradict"):
        shuffle_ordered_categories([["low", "high"], ["high", "low"]])
    with pytest.raises(TypeError, match="no input partition orders"):
        shuffle_ordered_categories([["low", "high"], ["medium", "high"]])
    with pytest.raises(TypeError, match="no input partition orders"):
        shuffle_ordered_categories([["low", "medium"], ["high"]])


def test_categories_that_only_some_inputs_order_are_rejected(dask_client):
    def create_partition(categories):
        column = pandas.Categorical([*categories, None], categories, ordered=bool(categories))
        return pandas.DataFrame({"key": 0, "level": column})

    frame = dask.dataframe.from_map(create_partition, [["low", "high"], ["low", "mid", "high"], []])
    with pytest.raises(TypeError, match="only some input partitions"):
        frame.shuffle("key", shuffle_method="coflow").compute()


def test_head_and_tail_of_a_sort_span_partitions_beside_other_results(dask_client):
    frame = create_dask_frame().map_partitions(lambda rows: rows[["key", "row", "value"]])
    frame, count = frame.sort_values("row", shuffle_method="coflow"), ROW_COUNT // 2
    selections = [select(count, compute=False) for select in (frame.head, frame.tail)]
    head, tail, sizes, key_sum = dask.compute(
        *selections, frame.map_partitions(len), frame.key.sum()
    )
    assert [*head.row, *tail.row] == list(range(ROW_COUNT))
    assert (sizes.sum(), key_sum) == (ROW_COUNT, create_frame().key.sum())


@pytest.mark.parametrize("is_consumed", [False, True])
@pytest.mark.parametrize("has_failed_input", [False, True])
def test_result_that_is_lost_beside_a_failed_query_runs_or_fails(
    dask_client, cluster_directory, is_consumed, has_failed_input
):
    frame = shuffle_file_input(cluster_directory / "input")
    outputs = frame.to_delayed()
    if is_consumed:
        outputs = list(map(dask.delayed(pandas.DataFrame.copy), outputs))
    futures = dask_client.compute(outputs[:3])
    expected_keys = sorted(pandas.concat(dask_client.gather(futures)).key)
    if has_failed_input:
        (cluster_directory / "input").unlink()
    futures += dask_client.compute(outputs)
    error_class = FileNotFoundError if has_failed_input else coflow.DataLossError
    assert isinstance(futures[-1].exception(timeout=120), error_class)
    kill_holder(dask_client, futures[0])
    if has_failed_input:
        wait_until(lambda: futures[0].status == "error")
        assert isinstance(futures[0].exception(), error_class)
    else:
        rows = dask_client.submit(pandas.concat, futures[:3]).result(timeout=120)
        assert rows.row.is_unique and sorted(rows.key) == expected_keys
    assert isinstance(futures[-1].exception(timeout=120), error_class)
    (cluster_directory / "input").touch()
    assert_query_succeeds_after_cancel(dask_client, futures, frame)


def test_result_that_is_released_behind_a_rejected_task_gets_its_error(dask_client):
    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    dask_client.gather(lengths := dask_client.compute(list(map(dask.delayed(len), outputs))))
    dask_client.gather(futures := dask_client.compute(outputs[1:]))
    futures = dask_client.compute(outputs) + futures
    assert isinstance(futures[0].exception(timeout=120), coflow.DataLossError)
    holders = dask_client.who_has(lengths)
    first_holders = holders[lengths[0].key]
    kill_holder(dask_client, next(item for item in lengths if holders[item.key] != first_holders))
    wait_until(lambda: lengths[0].status == "error", timeout=60)
    assert isinstance(lengths[0].exception(), coflow.DataLossError)


def test_restart_before_the_barrier_keeps_earlier_results(dask_client, cluster_directory):
    def make_one_split_stale():
        split_result_class = coflow.dask._tasks.SplitResult

        def create_result(*fields):
            result = split_result_class(*fields)
            with contextlib.suppress(FileExistsError):
                (cluster_directory / "stale").touch(exist_ok=False)
                return dataclasses.replace(result, run_id=-1)
            return result

        coflow.dask._tasks.SplitResult = create_result

    outputs = create_randomly_keyed_frame().shuffle("key", shuffle_method="coflow").to_delayed()
    expected = dask_client.gather(futures := dask_client.compute(outputs[:3]))
    dask_client.run(make_one_split_stale)
    dask_client.compute(outputs[3]).result(timeout=120)
    assert (cluster_directory / "stale").exists()
    assert_partitions_equal(dask_client.submit(list, futures).result(timeout=120), expected)


def test_invalid_options_are_rejected():
    with pytest.raises(coflow.InvalidArgumentError, match="timeout must be positive"):
        coflow.dask.configure_shuffles(timeout=-1)
    with pytest.raises(coflow.InvalidArgumentError, match="weight must be"):
        coflow.dask.configure_shuffles(weight=-1)
    frame = create_dask_frame().shuffle("key", shuffle_method="coflow")
    with pytest.raises(coflow.InvalidArgumentError, match="distributed.Client"):
        frame.compute(scheduler="threads")


@pytest.mark.parametrize("version", ["2026.7.1", "2026.9.0"])
def test_untested_version_of_dask_is_rejected(version):
    program = f"import dask, distributed; dask.__version__ = '{version}'; import coflow.dask"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert f"needs dask>=2026.8,<2026.9, got {version}" in result.stderr

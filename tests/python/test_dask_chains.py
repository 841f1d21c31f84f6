"""Compares seeded chains of Dask operations with pandas. `make test-dask` runs it.

$COFLOW_CHAIN_SEEDS, such as "100:2000", selects another range of seeds.
"""

import contextlib
import os
import random
from collections.abc import Callable
from typing import Any

import dask.dataframe
import numpy
import pandas
import pytest
from test_dask import dask_client  # noqa: F401

import coflow.dask

SEEDS = range(*map(int, os.environ.get("COFLOW_CHAIN_SEEDS", "0:64").split(":")))
BATCH_COUNT = 4
KEY_COUNT = 12
ROW_COUNT = 60
KEY_COLUMNS = ["key", "group"]
KEY_TYPES: list[Callable[[Any], Any]] = [
    lambda values: values,
    lambda values: values / 4,
    lambda values: pandas.array(values, "Int32"),
    lambda values: pandas.array([f"key{value}" for value in values], "string[pyarrow]"),
    lambda values: values.astype("M8[D]").astype("M8[ns]"),
    lambda values: values.astype("M8[D]").astype("M8[s]"),
    lambda values: values.astype("m8[s]").astype("m8[ns]"),
]


def list_rows(frame: Any) -> list[tuple[str, ...]]:
    frame = frame[[*KEY_COLUMNS, "value"]].astype({"value": "float64"})
    return sorted(tuple(map(str, row)) for row in frame.itertuples(index=False))


class Chain:
    """Applies each step to a Dask frame and to a pandas one. No step leaves a null or an index."""

    def __init__(self, seed: int) -> None:
        self._random = random.Random(seed)
        self._numpy_random = numpy.random.default_rng(seed)
        self._convert_keys = {column: self._random.choice(KEY_TYPES) for column in KEY_COLUMNS}
        self.is_coflow_default = self._random.random() < 0.3
        self._uses_coflow = self.is_coflow_default
        self.steps: list[str] = []
        keys = self._numpy_random.integers(KEY_COUNT, size=(2, ROW_COUNT))
        self.expected = self._create_table(keys, "value")
        self.actual = dask.dataframe.from_pandas(self.expected, self._choose_partition_count())

    def add_steps(self) -> None:
        shuffling_steps = [self._add_shuffle, self._add_group_by, self._add_drop_duplicates]
        shuffling_steps += [self._add_group_by] + [self._add_merge] * 3
        other_steps = [self._add_repartition, self._add_key_swap, self._add_optimization]
        for _ in range(self._random.randint(2, 4)):
            self._random.choice(shuffling_steps)()
            if self._random.random() < 0.4:
                self._random.choice(other_steps)()

    def _create_table(self, keys: Any, value_column: str) -> Any:
        columns = {name: self._convert_keys[name](row) for name, row in zip(KEY_COLUMNS, keys)}
        values = self._numpy_random.integers(1000, size=len(keys[0])).astype("float64")
        return pandas.DataFrame(columns | {value_column: values})

    def _choose_method(self) -> str | None:
        """The first step uses coflow, because a plan of Dask alone can be wrong."""
        methods = ["coflow", "tasks", "p2p", None] if self._uses_coflow else ["coflow"]
        self._uses_coflow = True
        return self._random.choice(methods)

    def _choose_partition_count(self) -> int:
        """Dask omits a shuffle only for equal keys and counts, so most steps choose the same."""
        return self._random.choice([2, 4, 4, 4, 4, 5])

    def _choose_keys(self) -> list[str]:
        return self._random.choice([["key"]] * 4 + [["group"], KEY_COLUMNS])

    def _add_shuffle(self) -> None:
        keys, method = self._choose_keys(), self._choose_method()
        partition_count = self._random.choice([None, 4])
        self.steps.append(f"shuffle {keys} {method} {partition_count}")
        self.actual = self.actual.shuffle(keys, npartitions=partition_count, shuffle_method=method)

    def _add_group_by(self) -> None:
        keys, method = self._choose_keys(), self._choose_method()
        split_out = self._choose_partition_count()
        functions = {column: "max" for column in KEY_COLUMNS if column not in keys}
        functions["value"] = "sum"
        kind = self._random.choice(["agg", "max", "median"])
        self.steps.append(f"{kind} {keys} {method} {split_out}")
        if kind == "median":
            keys = KEY_COLUMNS  # A string has no median.
        actual, expected = self.actual.groupby(keys), self.expected.groupby(keys)
        arguments = [functions] if kind == "agg" else []
        options = {"shuffle_method": method} | (
            {} if kind == "median" else {"split_out": split_out}
        )
        self.actual = getattr(actual, kind)(*arguments, **options).reset_index()
        self.expected = getattr(expected, kind)(*arguments).reset_index()

    def _add_drop_duplicates(self) -> None:
        method = self._choose_method()
        self.steps.append(f"drop_duplicates {method}")
        # The result must not depend on which of the duplicates remains.
        actual, expected = (frame.assign(value=1.0) for frame in (self.actual, self.expected))
        self.actual = actual.drop_duplicates(KEY_COLUMNS, shuffle_method=method)
        self.expected = expected.drop_duplicates(KEY_COLUMNS)

    def _add_merge(self) -> None:
        key, method = self._choose_keys()[0], self._choose_method()
        is_inner = self._random.random() < 0.4
        # An inner join also gets a key without a match.
        keys = [self._numpy_random.permutation(KEY_COUNT)[is_inner:] for _ in KEY_COLUMNS]
        table = self._create_table(numpy.array(keys), "weight")
        # Dask's own broadcast join and its merge on the name of an index can be wrong.
        is_coflow = method == "coflow" or (method is None and self.is_coflow_default)
        is_indexed = is_coflow and self._random.random() < 0.4
        if is_indexed:
            # Dask's `set_index` computes while it plans. Under Python 3.11 that can deadlock with a
            # scheduler in the client's process, on the lock of `functools.cached_property`.
            table = table.set_index(key)
        other = dask.dataframe.from_pandas(table, self._random.choice([1, 2, 4, 4]))
        shuffle_key = self._random.choice([None, *KEY_COLUMNS])
        if shuffle_key:
            other = other.shuffle(shuffle_key, shuffle_method=self._choose_method())
        broadcast = is_coflow and self._random.random() < 0.5
        is_swapped = self._random.random() < 0.3
        how = "inner" if is_inner else "right" if is_swapped else "left"
        suffixes = ("_old", "") if not is_swapped else ("", "_old")
        self.steps.append(
            f"merge {key} {method} {how} {other.npartitions} {shuffle_key} "
            f"{is_indexed=} {broadcast=} {is_swapped=}"
        )

        def merge(frame: Any, other_frame: Any, **options: Any) -> Any:
            left, right = (other_frame, frame) if is_swapped else (frame, other_frame)
            merged = left.merge(right, on=key, how=how, suffixes=suffixes, **options)
            return merged.assign(value=merged.value + merged.weight)[[*KEY_COLUMNS, "value"]]

        self.actual = merge(self.actual, other, shuffle_method=method, broadcast=broadcast)
        self.expected = merge(self.expected, table)

    def _add_repartition(self) -> None:
        partition_count = self._random.choice([2, 4, 7])
        self.steps.append(f"repartition {partition_count}")
        self.actual = self.actual.repartition(npartitions=partition_count)

    def _add_key_swap(self) -> None:
        self.steps.append("swap keys")
        self._convert_keys = dict(zip(KEY_COLUMNS[::-1], map(self._convert_keys.get, KEY_COLUMNS)))
        self.actual, self.expected = (
            frame.assign(key=frame["group"], group=frame["key"])
            for frame in (self.actual, self.expected)
        )

    def _add_optimization(self) -> None:
        self.steps.append("optimize")
        self.actual = self.actual.optimize(fuse=False)


def find_difference(seed: int) -> str | None:
    chain = Chain(seed)
    scope = coflow.dask.configure_shuffles if chain.is_coflow_default else contextlib.nullcontext
    try:
        with scope():
            chain.add_steps()
            actual = chain.actual.compute()
        if list_rows(actual) == list_rows(chain.expected):
            return None
        difference = f"other rows, {len(actual)} for {len(chain.expected)}"
    except Exception as error:
        difference = repr(error)
    return f"seed {seed}, {chain.is_coflow_default=}, {chain.steps}: {difference}"


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_random_chain_has_the_rows_of_pandas(batch_index: int) -> None:
    differences = list(filter(None, map(find_difference, SEEDS[batch_index::BATCH_COUNT])))
    assert not differences, "\n".join(differences)


def create_table(column: str, partition_count: int, is_dask: bool) -> Any:
    values = numpy.arange(ROW_COUNT if column == "value" else KEY_COUNT)
    days = (values % KEY_COUNT).astype("M8[D]").astype("M8[ns]")
    table = pandas.DataFrame({"key": days, "group": values % 3, column: values})
    return dask.dataframe.from_pandas(table, partition_count) if is_dask else table


def run_query(name: str, is_dask: bool) -> Any:
    def select(**options: Any) -> dict[str, Any]:
        return options if is_dask else {}

    frame, other = create_table("value", 4, is_dask), create_table("weight", 4, is_dask)
    small = create_table("weight", 1 if "single" in name else 2, is_dask)
    by_coflow = select(shuffle_method="coflow")
    by_broadcast = by_coflow | select(broadcast=True)
    if name == "merge after sum":
        sums = frame.groupby("key").sum(**by_coflow, **select(split_out=4)).reset_index()
        return sums.merge(other[["key"]], on="key")
    if name == "merge after optimize":
        merged = frame.merge(other[["key"]], on="key", **select(shuffle_method="p2p"))
        return (merged.optimize(fuse=False) if is_dask else merged).merge(other[["key"]], on="key")
    if name == "sum after broadcast":
        small = small.shuffle("group", **by_coflow) if is_dask else small
        merged = frame[["key", "value"]].merge(small, on="key", how="left", **by_broadcast)
        functions = {"key": "max", "value": "sum"}
        return merged.groupby("group").agg(functions, **select(split_out=2)).reset_index()
    if name == "inner broadcast of a column":
        small = small.assign(key=small.key.dt.day * 5)[["key"]].rename(columns={"key": "row"})
        merged = frame.merge(small, left_index=True, right_on="row", **by_broadcast)
    elif name == "unmatched index with a single partition":
        table = pandas.DataFrame({"weight": 1}, pandas.Index(range(0, ROW_COUNT, 2), name="row"))
        small = dask.dataframe.from_pandas(table, 1) if is_dask else table
        merged = frame.merge(small, left_index=True, right_on="row", how="left", **by_coflow)
    else:
        table = create_table("weight", 1, is_dask=False).set_index("key")[["weight"]]
        small = dask.dataframe.from_pandas(table, small.npartitions) if is_dask else table
        merged = frame.merge(small, on="key", how="left", **by_broadcast)
    return merged.repartition(npartitions=8) if is_dask else merged


@pytest.mark.usefixtures("dask_client")
def test_query_has_the_rows_of_pandas() -> None:
    names = ["merge after sum", "merge after optimize", "sum after broadcast"]
    names += ["inner broadcast of a column", "broadcast of an index", "single index partition"]
    names += ["unmatched index with a single partition"]
    for name in names:
        actual = run_query(name, is_dask=True).compute()
        assert list_rows(actual) == list_rows(run_query(name, is_dask=False)), name


def create_events() -> Any:
    times = numpy.random.default_rng(1).permutation(ROW_COUNT)
    return pandas.DataFrame({"key": times % 7, "group": times % 3, "value": times})


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("step", ["merge", "shuffle", "drop_duplicates", "broadcast"])
def test_transform_is_aligned_with_its_partitioned_input(step: str) -> None:
    def subtract_sums(frame: Any, **options: Any) -> Any:
        return frame.value - frame.groupby(KEY_COLUMNS).value.transform("sum", **options)

    events = create_events()
    pairs = events[KEY_COLUMNS].drop_duplicates()
    with coflow.dask.configure_shuffles():
        frame, other = (dask.dataframe.from_pandas(table, 4) for table in (events, pairs))
        if step == "merge":
            frame = frame.merge(other, on=KEY_COLUMNS)
        elif step == "shuffle":
            frame = frame.shuffle(KEY_COLUMNS, ignore_index=True)
        elif step == "drop_duplicates":
            frame = frame.drop_duplicates(KEY_COLUMNS, ignore_index=True)
            events = events.drop_duplicates(KEY_COLUMNS)
        else:
            other = other.repartition(npartitions=2)
            frame = frame.shuffle(KEY_COLUMNS)
            frame = frame.merge(other, on=KEY_COLUMNS, how="left", broadcast=True)
        actual = subtract_sums(frame, meta=("value", "int64")).compute()
    assert sorted(actual) == sorted(subtract_sums(events))


def list_values(frame: Any) -> list[str]:
    return sorted(map(str, frame.astype("float64").to_numpy().tolist()))


INPUT_STEPS: dict[str, Callable[[Any], Any]] = {
    "known divisions": lambda frame: frame,
    "unknown divisions": lambda frame: frame.clear_divisions(),
    "repeated index": lambda frame: frame.reset_index(drop=True),
    "single partition": lambda frame: frame.repartition(npartitions=1),
    "drop_duplicates": lambda frame: frame.shuffle(["key"]).drop_duplicates(["key", "value"]),
}


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("step", INPUT_STEPS)
def test_transform_is_aligned_with_an_input_that_it_shuffles(step: str) -> None:
    """K2020."""

    def list_results(frame: Any, **options: Any) -> list[Any]:
        sums = frame.groupby(["key"]).value.transform("sum", **options)
        table_options = {"meta": {"group": "int64", "value": "int64"}} if options else {}
        table = frame.groupby("key").transform("max", **table_options)
        return [
            frame.value - sums,
            frame.assign(sums=sums)[["value", "sums"]],
            frame[frame.value * 8 > sums].value,
            frame[["group", "value"]] - table,
            frame.value - frame.value.groupby(frame.key % 2).transform("min", **options),
        ]

    events = create_events()
    with coflow.dask.configure_shuffles():
        frame = INPUT_STEPS[step](dask.dataframe.from_pandas(events, 4))
        results = [rows.compute() for rows in list_results(frame, meta=("value", "int64"))]
    assert list(map(list_values, results)) == list(map(list_values, list_results(events)))


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("method", ["coflow", "tasks", "p2p"])
def test_shift_and_fill_have_the_rows_and_the_order_of_pandas(method: str) -> None:
    events = create_events()
    events = events.assign(value=events.value.where(events.group > 0)).rename(columns={"group": 0})
    with coflow.dask.configure_shuffles():
        groups = dask.dataframe.from_pandas(events, 4).groupby("key")
        shifted = groups.shift(meta=events.iloc[:0, 1:], shuffle_method=method).compute()
        filled = groups.value.ffill(shuffle_method=method)
        filled, selection = filled.compute(), filled.loc[20:40].compute()
    pandas.testing.assert_series_equal(selection, filled.loc[20:40])
    pandas.testing.assert_frame_equal(shifted, events.groupby("key").shift())
    pandas.testing.assert_series_equal(filled, events.groupby("key").value.ffill())


LABEL_KINDS = ["sorted", "unsorted", "repeated", "per partition", "constant"]


def sum_in_value_order(values: Any) -> Any:
    return values.sort_values().cumsum()


# Each takes a group-by's column and Dask's options.
ROW_OPERATIONS: dict[str, Callable[..., Any]] = {
    "shift": lambda groups, **options: groups.shift(**options),
    "shift back": lambda groups, **options: groups.shift(-2, **options),
    "ffill": lambda groups, meta=None, **options: groups.ffill(**options),
    "bfill": lambda groups, meta=None, **options: groups.bfill(**options),
    "transform": lambda groups, **options: groups.transform(pandas.Series.cumsum, **options),
    "apply": lambda groups, **options: groups.apply(pandas.Series.cumsum, **options),
}


def replace_values(frame: Any, values: Any) -> Any:
    return frame.assign(value=values.to_numpy())


def find_order_difference(seed: int) -> str | None:
    """The labels of the Dask frame must not affect a chain of order-dependent operations."""
    generator, numpy_generator = random.Random(seed), numpy.random.default_rng(seed)
    positions = numpy.arange(ROW_COUNT)
    values = numpy_generator.permutation(ROW_COUNT).astype("float64")
    expected = pandas.DataFrame(
        {column: numpy_generator.integers(5, size=ROW_COUNT) for column in KEY_COLUMNS}
        | {"time": numpy_generator.permutation(ROW_COUNT), "value": values}
    )
    expected["value"] = expected.value.where(values % 4 > 0)
    label_kind = LABEL_KINDS[seed % len(LABEL_KINDS)]
    labels = {
        "sorted": positions,
        "unsorted": numpy_generator.permutation(ROW_COUNT),
        "repeated": numpy_generator.integers(9, size=ROW_COUNT),
        "per partition": positions % (ROW_COUNT // 4),
        "constant": positions * 0,
    }[label_kind]
    steps = [label_kind]
    try:
        with coflow.dask.configure_shuffles():
            actual = dask.dataframe.from_pandas(expected.set_axis(labels), 4, sort=False)
            actual = actual.clear_divisions()
            for step_index in range(generator.randint(1, 2)):
                name = generator.choice(list(ROW_OPERATIONS))
                key = generator.choice(KEY_COLUMNS)
                method = generator.choice(["coflow", "coflow", "tasks", "p2p"])
                is_series_key, is_assigned = (generator.random() < 0.4 for _ in range(2))
                is_series_key &= step_index == 0  # Dask rejects one that has two sources.
                steps.append(f"{name} {key} {method} {is_series_key=} {is_assigned=}")

                def add_step(frame: Any, **options: Any) -> Any:
                    groups = frame.groupby(
                        frame[key] % 3 if is_series_key else key, group_keys=False
                    )
                    rows = ROW_OPERATIONS[name](groups.value, **options)
                    if is_assigned:
                        return frame.assign(value=rows)
                    sums = frame.value + rows.fillna(0)
                    if not options:
                        return replace_values(frame, sums)
                    return frame.map_partitions(replace_values, sums)

                actual = add_step(actual, meta=("value", "float64"), shuffle_method=method)
                expected = add_step(expected)
                if is_assigned:  # Dask aligns by a shuffle on the labels, which reorders the rows.
                    break
            columns = ["time", "value"]
            rows = actual[columns].compute()
        if list_values(rows) == list_values(expected[columns]):
            return None
        difference = f"other rows, {len(rows)} for {len(expected)}"
    except Exception as error:
        difference = repr(error)
    return f"seed {seed}, {steps}: {difference}"


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_order_dependent_chain_ignores_the_labels(batch_index: int) -> None:
    """K2061 and K2062."""
    differences = list(filter(None, map(find_order_difference, SEEDS[batch_index::BATCH_COUNT])))
    assert not differences, "\n".join(differences)


@pytest.mark.usefixtures("dask_client")
def test_group_by_has_the_order_of_an_input_with_unsorted_labels() -> None:
    """K2061."""

    def list_results(frame: Any, is_dask: bool) -> list[Any]:
        options = {"meta": ("group", "float64")} if is_dask else {}
        split = {"split_out": 3} if is_dask else {}
        groups = frame.groupby("key").group
        return [
            frame.value * 10 + groups.shift(**options),
            frame.value * 100 + groups.cumsum(),
            groups.first(**split).reset_index(),
            groups.last(**split).reset_index(),
            groups.apply(lambda rows: rows.iloc[1], **options).reset_index(),
            frame.drop_duplicates(["key"], keep="last", **split),
        ]

    events = create_events().sort_values("value")
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 4, sort=False)
        results = [rows.compute() for rows in list_results(frame, is_dask=True)]
    assert list(map(list_values, results)) == list(map(list_values, list_results(events, False)))


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("step", ["unknown divisions", "drop_duplicates"])
def test_apply_is_aligned_by_the_labels_of_its_rows(step: str) -> None:
    """K2062."""

    def list_results(frame: Any, is_dask: bool) -> list[Any]:
        def apply(function: Any) -> Any:
            return groups.apply(function, **({"meta": ("value", "int64")} if is_dask else {}))

        groups = frame.groupby("key", group_keys=False).value
        sums = apply(sum_in_value_order)
        table = frame[["group", "value"]]
        table_groups = table.groupby(frame.key.where(frame.key > 1), group_keys=False)
        table_options = {"meta": table._meta} if is_dask else {}
        return [
            table - table_groups.apply(lambda rows: rows * 0 + rows.max(), **table_options),
            frame.value - sums,
            sums * 2 - frame.value + sums,
            frame.value.sub(apply(lambda values: values.nlargest(2)), fill_value=0),
            frame.assign(sums=sums)[["value", "sums"]],
            frame.value.where(sums > 50),
            numpy.maximum(frame.value, sums),
            apply(pandas.Series.max) - apply(pandas.Series.min),
            apply(pandas.Series.max) - groups.median(),
        ]

    events = create_events()
    with coflow.dask.configure_shuffles():
        frame = INPUT_STEPS[step](dask.dataframe.from_pandas(events, 4))
        results = [rows.compute() for rows in list_results(frame, is_dask=True)]
    assert list(map(list_values, results)) == list(map(list_values, list_results(events, False)))


@pytest.mark.usefixtures("dask_client")
def test_apply_that_reorders_repeated_labels_keeps_its_order_and_is_not_aligned() -> None:
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(create_events(), 4).reset_index(drop=True)
        groups = frame.groupby("key", group_keys=False).value
        values = groups.apply(pandas.Series.sort_values, meta=("value", "int64"))
        rows = values.compute()
        assert len((values.cumsum() - values).compute()) == ROW_COUNT
        with pytest.raises(ValueError, match="duplicate index labels"):
            (frame.value - values).compute()
    assert rows.groupby(rows.to_numpy() % 7).is_monotonic_increasing.all()


@pytest.mark.usefixtures("dask_client")
def test_transform_keeps_the_rows_of_a_partition_with_only_null_keys() -> None:
    events = create_events()
    events = events.assign(key=events.key.where(events.key > 1))
    with coflow.dask.configure_shuffles():
        groups = dask.dataframe.from_pandas(events, 4).groupby("key").value
        actual = groups.transform(lambda values: values.cumsum(), meta=("value", "f8")).compute()
    pandas.testing.assert_series_equal(actual, events.groupby("key").value.cumsum())


@pytest.mark.usefixtures("dask_client")
@pytest.mark.parametrize("how", ["outer", "right"])
@pytest.mark.parametrize("is_optimized", [False, True])
def test_null_keys_of_a_join_form_one_group(how: str, is_optimized: bool) -> None:
    """K2021."""

    def list_results(frame: Any, is_dask: bool) -> list[Any]:
        frame = frame.rename(columns={"left": "key"})
        groups = frame.groupby(["key"], dropna=False).value
        return [
            groups.sum(**({"split_out": 4} if is_dask else {})),
            groups.median(),
            frame.value - groups.transform("sum", **({"meta": ("value", "f8")} if is_dask else {})),
            frame.drop_duplicates(["key"]).key,
            frame.key.value_counts(dropna=False, **({"split_out": 4} if is_dask else {})),
        ]

    left = pandas.DataFrame({"left": range(20)})
    right = pandas.DataFrame({"right": range(10, 40), "value": range(30)})
    options = {"left_on": ["left"], "right_on": ["right"], "how": how}
    with coflow.dask.configure_shuffles():
        frames = [dask.dataframe.from_pandas(table, 4) for table in (left, right)]
        merged = frames[0].merge(frames[1], **options)
        merged = merged.optimize(fuse=False) if is_optimized else merged
        results = [rows.compute() for rows in list_results(merged, is_dask=True)]
    expected = list_results(left.merge(right, **options), is_dask=False)
    assert list(map(list_values, results)) == list(map(list_values, expected))


@pytest.mark.usefixtures("dask_client")
def test_shift_after_shuffle_has_the_sorted_order() -> None:
    events = create_events()
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 4).sort_values("value").shuffle(["key"])
        actual = frame.groupby(["key"]).value.shift(meta=("value", "float64")).compute()
    expected = events.sort_values("value").groupby(["key"]).value.shift()
    pandas.testing.assert_series_equal(actual.sort_index(), expected.sort_index())


@pytest.mark.usefixtures("dask_client")
def test_group_by_with_the_default_method_keeps_the_partitions_of_coflow() -> None:
    # Dask's hash separates the equal keys 0.0 and -0.0.
    keys = numpy.repeat([0.0, -0.0, 1.0, 2.0], ROW_COUNT)
    table = pandas.DataFrame({"key": keys, "value": range(len(keys))})
    frame = dask.dataframe.from_pandas(table, 4).shuffle(["key"], shuffle_method="coflow")
    actual, expected = (rows.groupby(["key"]).value for rows in (frame, table))
    assert sorted(actual.median().compute()) == sorted(expected.median())
    assert sorted(actual.sum(split_out=3).compute()) == sorted(expected.sum())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Dask fails with every method")
@pytest.mark.usefixtures("dask_client")
def test_repartition_after_split_out_above_the_partition_count() -> None:
    frame = dask.dataframe.from_pandas(create_events(), 2).shuffle(["key"], shuffle_method="coflow")
    maxima = frame.groupby(["key"]).max(split_out=4).repartition(npartitions=2)
    assert len(maxima.compute()) == create_events().key.nunique()


@pytest.mark.parametrize("step", ["persist", "dask.persist", "optimize", "repartition"])
@pytest.mark.usefixtures("dask_client")
def test_apply_is_aligned_with_its_input_after_another_step(step: str) -> None:
    """K2023."""
    run_step = {
        "persist": lambda rows: rows.persist(),
        "dask.persist": lambda rows: dask.persist(rows)[0],
        "optimize": lambda rows: rows.optimize(),
        "repartition": lambda rows: rows.repartition(npartitions=2),
    }[step]

    def list_results(frame: Any, run_step: Any, **options: Any) -> list[Any]:
        def apply(key: str, rows: Any = frame) -> Any:
            groups = rows.groupby(key, group_keys=False).value
            return run_step(groups.apply(sum_in_value_order, **options))

        sums = apply("key")
        return [
            frame.value - sums,
            sums * 2 - frame.value + sums,
            run_step(frame.value - sums) - frame.value,
            sums - apply("group"),
            sums - apply("key", frame.assign(key=frame.group)),
            numpy.maximum(frame.value, sums),
            frame.assign(sums=sums).sums - sums,
        ]

    events = create_events()
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 4).clear_divisions()
        results = [rows.compute() for rows in list_results(frame, run_step, meta=("value", "i8"))]
    for actual, expected in zip(results, list_results(events, lambda rows: rows), strict=True):
        pandas.testing.assert_series_equal(
            actual.sort_index(), expected.sort_index(), check_names=False
        )


@pytest.mark.usefixtures("dask_client")
def test_persisted_apply_with_repeated_labels_combines_only_with_its_own_rows() -> None:
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(create_events(), 4).reset_index(drop=True)
        groups = frame.groupby("key", group_keys=False).value
        sums = groups.apply(pandas.Series.cumsum, meta=("value", "int64")).persist()
        assert (sums - (sums * 1).persist()).compute().tolist() == [0] * ROW_COUNT
        other_groups = frame.groupby("key", group_keys=False).group
        others = other_groups.apply(pandas.Series.cumsum, meta=("value", "int64")).persist()
        assert (sums - others).count().compute() == ROW_COUNT
        maxima = groups.apply(pandas.Series.max, meta=("value", "int64")).persist()
        assert (frame.key.map(maxima, meta=("value", "i8")) - frame.value).min().compute() == 0
        with pytest.raises(ValueError, match="duplicate index labels"):
            (frame.value - sums).compute()


def filter_twice(frame: Any, predicate: Any) -> Any:
    valid = frame[frame.value % 2 == 0]
    return valid[predicate(valid.value, valid.groupby("key").value)]


def shift_after(frame: Any) -> Any:
    return frame.assign(previous=frame.groupby("key").value.shift())


def assign_gaps(frame: Any) -> Any:
    return frame.assign(value=frame.value.where(frame.value % 3 != 0))


def fill_gaps(frame: Any) -> Any:
    return frame.assign(value=frame.groupby("key").value.ffill())


TRANSFORM_QUERIES = {
    "maximum": lambda rows: filter_twice(rows, lambda x, groups: x == groups.transform("max")),
    "shift": lambda rows: filter_twice(rows, lambda x, groups: x - groups.shift() > 10),
    "cumsum": lambda rows: filter_twice(rows, lambda x, groups: groups.cumsum() < 60),
    "fill": lambda rows: shift_after(fill_gaps(assign_gaps(rows))),
    "filter": lambda rows: shift_after(
        rows[rows.value > rows.groupby("key").value.transform("min")]
    ),
    "assigned cumsum": lambda rows: shift_after(
        rows.assign(value=rows.groupby("key").value.cumsum())
    ),
}


@pytest.mark.filterwarnings("ignore:`meta` is not specified")
@pytest.mark.parametrize("name", TRANSFORM_QUERIES)
@pytest.mark.usefixtures("dask_client")
def test_filters_and_assignments_of_transforms_keep_the_rows_and_their_order(name: str) -> None:
    """K2112 and K2113."""
    query = TRANSFORM_QUERIES[name]
    events = create_events()[["key", "value"]]
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 4)
        inputs = [frame, frame.reset_index(drop=True), frame.sort_values("value")]
        results = [query(rows).compute() for rows in inputs]
    for actual, rows in zip(results, [events, events, events.sort_values("value")], strict=True):
        pandas.testing.assert_frame_equal(
            actual.reset_index(drop=True), query(rows).reset_index(drop=True)
        )


@pytest.mark.filterwarnings("ignore:`meta` is not specified")
@pytest.mark.usefixtures("dask_client")
def test_assigned_transform_can_be_computed_after_its_configuration_has_ended() -> None:
    events = assign_gaps(create_events()[["key", "value"]])
    with coflow.dask.configure_shuffles():
        frame = shift_after(fill_gaps(dask.dataframe.from_pandas(events, 4).clear_divisions()))
    pandas.testing.assert_frame_equal(frame.compute(), shift_after(fill_gaps(events)))


@pytest.mark.parametrize("persists", [False, True])
@pytest.mark.usefixtures("dask_client")
def test_column_of_a_frame_that_is_combined_with_its_transform(persists: bool) -> None:
    """K2114."""

    def list_columns(table: Any, means: Any) -> list[Any]:
        combinations = [
            table - means,
            table.sub(means),
            table.fillna(means),
            table.where(table > means, means),
            table.mask(table > means, means),
        ]
        return [rows.value for rows in combinations] + [rows[["value"]] for rows in combinations]

    events = assign_gaps(create_events()).astype("float64")
    columns = ["group", "value"]
    expected_means = events.groupby("key")[columns].transform("mean")
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 2)
        means = frame.groupby("key")[columns].transform("mean", meta=expected_means[:0])
        means = means.persist() if persists else means
        results = [rows.compute() for rows in list_columns(frame[columns], means)]
    for actual, expected in zip(results, list_columns(events[columns], expected_means)):
        pandas.testing.assert_frame_equal(pandas.DataFrame(actual), pandas.DataFrame(expected))


@pytest.mark.filterwarnings("ignore:`meta` is not specified")
@pytest.mark.parametrize("step", ["apply", "persist", "filter", "fillna"])
@pytest.mark.usefixtures("dask_client")
def test_frame_keeps_its_order_when_another_is_aligned_with_it_by_label(step: str) -> None:
    """K2116."""

    def query(frame: Any, persist: Any) -> Any:
        groups = frame.groupby("key", group_keys=False)
        if step == "apply":
            return shift_after(frame.assign(value=groups.value.apply(lambda rows: rows.ffill())))
        if step == "persist":
            return shift_after(frame.assign(value=persist(groups.value.ffill())))
        if step == "filter":
            return shift_after(frame[persist(groups.value.ffill() > 20)])
        return shift_after(frame.fillna(persist(groups[["value"]].ffill())))

    events = assign_gaps(create_events()[["key", "value"]])
    events = events.set_axis(create_events().value.to_numpy())
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.from_pandas(events, 4, sort=False)
        actual = query(frame, lambda rows: rows.persist()).compute()
    pandas.testing.assert_frame_equal(actual, query(events, lambda rows: rows))


def test_transform_has_the_divisions_that_set_index_finally_chooses() -> None:
    """K2117. Only the planning runs, which needs no cluster."""
    ids = numpy.arange(2000)
    times = numpy.random.default_rng(1).permutation(ids)
    events = dask.dataframe.from_pandas(
        pandas.DataFrame({"id": ids, "key": ids % 7, "time": times}), 4
    )
    frame = events.shuffle("id", shuffle_method="tasks").set_index("time", shuffle_method="tasks")
    sums = frame.groupby("key").id.transform("sum", meta=("id", "i8"), shuffle_method="coflow")
    plan = sums.optimize(fuse=False).expr
    (source,) = plan.find_operations(coflow.dask._transform.AssignOrigins)
    assert plan.divisions == source.divisions


def test_transform_of_repartitioned_parquet_files_can_be_planned(tmp_path: Any) -> None:
    """K2119."""
    events = create_events().assign(**{f"unused{index}": 0 for index in range(5)})
    dask.dataframe.from_pandas(events, 8).to_parquet(tmp_path)
    with coflow.dask.configure_shuffles():
        frame = dask.dataframe.read_parquet(tmp_path).repartition(npartitions=6).set_index("value")
        sums = frame.groupby("key").group.transform("sum", meta=("group", "int64"))
        assert sums.optimize().npartitions > 0

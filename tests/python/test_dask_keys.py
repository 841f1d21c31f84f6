"""Compares coflow.dask with pandas on keys of mixed types. `make test-dask` runs it."""

import dataclasses
import datetime
import decimal
import enum
import fractions
import itertools
import random
import uuid
from collections.abc import Callable, Sequence
from typing import Any

import dask
import dask.dataframe
import numpy
import pandas
import pyarrow
import pytest
from test_dask import dask_client  # noqa: F401

import coflow.dask
from coflow.dask._key_hash import compute_outputs

pytestmark = [
    pytest.mark.filterwarnings("ignore:Merging dataframes with merge column data type mismatches"),
    pytest.mark.filterwarnings("ignore:You are merging on int and float columns"),
]

KEY_COUNT = 12
Color = enum.IntEnum("Color", [f"color{index}" for index in range(KEY_COUNT)], start=0)


@dataclasses.dataclass(frozen=True)
class Point:
    x: float


def create_time(index: int) -> datetime.datetime:
    return datetime.datetime(1969, 12, 25) + datetime.timedelta(days=index)


# Each function gives several forms of one key.
OBJECT_FORMS: list[Callable[[int], list[Any]]] = [
    lambda index: [index, numpy.float64(index), decimal.Decimal(index), Color(index)],
    lambda index: [-50 - index, numpy.int8(-50 - index), -50.0 - index],
    lambda index: [index / 4, fractions.Fraction(index, 4), complex(index / 4)],
    lambda index: [False, -0.0, 0] if index % 2 else [True, numpy.True_, 1.0],
    lambda index: [10**30 + index, decimal.Decimal(10**30 + index)],
    lambda index: [f"é{index}", numpy.str_(f"é{index}")],
    lambda index: [f"a\0{index}"],
    lambda index: [bytes([255, index])],
    lambda index: [create_time(index), pandas.Timestamp(create_time(index)).as_unit("ns")],
    lambda index: [
        pandas.Timestamp(create_time(index), tz="UTC").tz_convert(zone) for zone in ("UTC", "CET")
    ],
    lambda index: [create_time(index).date(), datetime.time(index)],
    lambda index: [datetime.timedelta(seconds=-index), pandas.Timedelta(-index, "s").as_unit("s")],
    lambda index: [(index, "a"), (float(index), numpy.str_("a"))],
    lambda index: [pandas.Interval(0, index), pandas.Interval(0.0, float(index))],
    lambda index: [uuid.UUID(int=index), pandas.Period(create_time(index), "D")],
    lambda index: [Point(index), Point(float(index))],
    lambda index: [None, numpy.nan, -numpy.nan, pandas.NaT, pandas.NA],
]

# pandas can merge any two dtypes of a family. Each family has a function for its values.
DTYPE_FAMILIES: list[tuple[Callable[[int], Any], list[Any]]] = [
    (lambda index: index or -0.0, ["float32", "float64", "Float64", "double[pyarrow]", "category"]),
    (int, ["Int8", "UInt64", "int64[pyarrow]", "float64", "Sparse[float]", "category", object]),
    (str, ["str", "string[python]", pandas.ArrowDtype(pyarrow.string()), "category", object]),
    (create_time, ["M8[s]", "M8[ms]", "M8[us]", "M8[ns]", "timestamp[ms][pyarrow]", "category"]),
    (
        lambda index: pandas.Timestamp(create_time(index), tz="UTC"),
        ["datetime64[s, UTC]", "datetime64[ns, CET]"],
    ),
    (datetime.timedelta, ["m8[s]", "m8[ns]", "category"]),
]


def create_object_keys(generator: random.Random, forms: Sequence[Any]) -> Any:
    """Only some of the calls mix kinds, because pandas' own hash depends on a partition's mix."""
    forms = generator.sample(forms, generator.randint(1, len(forms)))
    keys = [generator.choice(form(index)) for form in forms for index in range(KEY_COUNT)]
    return pandas.Series(keys, dtype=object)


def create_typed_keys(create_key: Callable[[int], Any], dtype: Any) -> Any:
    return pandas.Series([*map(create_key, range(KEY_COUNT)), None], dtype=dtype)


def create_dask_frame(partitions: Sequence[Any]) -> Any:
    with dask.config.set({"dataframe.convert-string": False}):
        return dask.dataframe.from_map(lambda frame: frame, partitions, meta=partitions[0][:0])


def create_partitions(key_lists: Sequence[Any], column: str) -> list[Any]:
    return [
        pandas.DataFrame({"key": keys, column: 1000 * index + numpy.arange(len(keys))})
        for index, keys in enumerate(key_lists)
    ]


def list_matches(frame: Any) -> list[tuple[int, int]]:
    return sorted(zip(frame.a.fillna(-1), frame.b.fillna(-1)))


def check_merge(left_keys: Sequence[Any], right_keys: Sequence[Any], **options: Any) -> None:
    left, right = create_partitions(left_keys, "a"), create_partitions(right_keys, "b")
    expected = pandas.concat(left).merge(pandas.concat(right), on="key", how=options["how"])
    with coflow.dask.configure_shuffles():
        merged = create_dask_frame(left).merge(create_dask_frame(right), on="key", **options)
        assert list_matches(merged[["a", "b"]].compute()) == list_matches(expected), options


def test_equal_objects_reach_one_partition() -> None:
    for seed in range(200):
        generator = random.Random(seed)
        forms = generator.sample(OBJECT_FORMS, 3)
        partitions = [create_object_keys(generator, forms) for _ in range(3)]
        outputs = numpy.concatenate([compute_outputs([keys.array], 1009) for keys in partitions])
        codes, _ = pandas.factorize(pandas.concat(partitions).to_numpy())
        assert len(set(zip(codes, outputs))) == len(set(codes)), seed


def test_integer_beyond_the_range_of_floats_has_a_partition() -> None:
    keys = [pandas.array([key], object) for key in (-(10**400), decimal.Decimal("-1e400"))]
    assert compute_outputs(keys[:1], 1009) == compute_outputs(keys[1:], 1009)


def test_equal_keys_of_any_dtypes_reach_one_partition_and_others_are_spread() -> None:
    for create_key, dtypes in DTYPE_FAMILIES:
        expected = compute_outputs([create_typed_keys(create_key, object).array], 1009)
        assert len(set(expected)) > KEY_COUNT - 2
        for dtype in dtypes:
            keys = create_typed_keys(create_key, dtype).array
            assert compute_outputs([keys], 1009).tolist() == expected.tolist(), dtype
            assert len(compute_outputs([keys[:0], keys[:0]], 1009)) == 0


def test_nan_of_arrow_reaches_the_partition_of_nulls() -> None:
    nans = pandas.arrays.ArrowExtensionArray(pyarrow.array([numpy.nan, -numpy.nan, None]))
    nulls = pandas.array([None] * 3, "Float64")
    assert compute_outputs([nans], 1009).tolist() == compute_outputs([nulls], 1009).tolist()


@pytest.mark.usefixtures("dask_client")
def test_merge_of_mixed_objects_has_the_rows_of_pandas() -> None:
    # An outer merge sorts its keys, which pandas cannot do with these.
    for seed, how in enumerate(["inner", "left", "right"] * 6):
        generator = random.Random(seed)
        forms = generator.sample(OBJECT_FORMS, 4)
        left, right = ([create_object_keys(generator, forms) for _ in range(3)] for _ in range(2))
        check_merge(left, right, how=how, broadcast=seed % 2 == 1)


@pytest.mark.usefixtures("dask_client")
def test_merge_of_datetimes_and_a_string_has_the_rows_of_pandas() -> None:
    times = pandas.Series(map(create_time, range(KEY_COUNT)), dtype=object)
    mixed_keys = pandas.Series([*times, "unknown"], dtype=object)
    check_merge([mixed_keys] * 2, [times, mixed_keys], how="inner")


@pytest.mark.usefixtures("dask_client")
def test_merge_of_two_units_has_the_rows_of_pandas() -> None:
    left, right = (create_typed_keys(create_time, dtype) for dtype in ("M8[s]", "M8[ns]"))
    for how, broadcast in itertools.product(["inner", "left", "outer"], [False, True]):
        check_merge([left] * 3, [right] * 2, how=how, broadcast=broadcast)


@pytest.mark.usefixtures("dask_client")
def test_groups_of_mixed_objects_are_those_of_pandas() -> None:
    for seed in range(4):
        generator = random.Random(seed)
        keys = [create_object_keys(generator, OBJECT_FORMS[:9]) for _ in range(3)]
        partitions = create_partitions(keys, "a")
        with coflow.dask.configure_shuffles():
            actual = create_dask_frame(partitions).drop_duplicates("key", split_out=5).compute()
        assert sorted(actual.a) == sorted(pandas.concat(partitions).drop_duplicates("key").a)


@pytest.mark.usefixtures("dask_client")
def test_merge_by_another_method_shuffles_the_result_again() -> None:
    keys = create_typed_keys(create_time, "M8[s]")
    left, right = create_partitions([keys] * 3, "a"), create_partitions([keys] * 3, "b")
    shuffled = create_dask_frame(left).shuffle("key", shuffle_method="coflow")
    actual = shuffled.merge(create_dask_frame(right), on="key", shuffle_method="tasks").compute()
    assert list_matches(actual) == list_matches(pandas.concat(left).merge(pandas.concat(right)))


@pytest.mark.usefixtures("dask_client")
def test_column_may_have_the_name_of_the_partition_column() -> None:
    frame = pandas.DataFrame({"key": range(50), "_partitions": range(50, 100), "_partitions_": 7})
    dask_frame = dask.dataframe.from_pandas(frame, npartitions=3)
    with coflow.dask.configure_shuffles():
        for key in "key", "_partitions":
            merged = dask_frame.merge(dask_frame, on=key).compute()
            dask.dataframe.assert_eq(merged, frame.merge(frame, on=key), check_index=False)
            dask.dataframe.assert_eq(dask_frame.shuffle(key).compute(), frame)

#!/usr/bin/python3
"""D1: a shuffle keeps picklable objects and subclasses whose classes the job's script defines.

One frame has a column of an Enum, one a column of a dataclass, and one is a subclass of DataFrame.
The client can pickle all three, and Dask sends them to the workers. There is no fault. The control
uses the method "tasks".
"""

import dataclasses
import enum
import pickle

import support

ROW_COUNT = 40


class Color(enum.Enum):
    RED = 0
    BLUE = 1


@dataclasses.dataclass
class Point:
    x: int


def create_tables():
    import pandas

    global SalesFrame

    class SalesFrame(pandas.DataFrame):
        @property
        def _constructor(self):
            return SalesFrame

    keys = range(ROW_COUNT)
    return {
        "enum": pandas.DataFrame({"key": keys, "value": [Color(key % 2) for key in keys]}),
        "dataclass": pandas.DataFrame({"key": keys, "value": list(map(Point, keys))}),
        "subclass": SalesFrame({"key": keys, "value": keys}),
    }


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe

    dask.config.set({"dataframe.convert-string": False})
    failures = {}
    with support.DaskCluster(support.Cluster(arguments)).client:
        for name, table in create_tables().items():
            pickle.dumps(table)
            frame = dask.dataframe.from_pandas(table, npartitions=4)
            shuffled = frame.shuffle(
                "key", shuffle_method="tasks" if arguments.control else "coflow"
            )
            try:
                result = shuffled.compute().sort_index()
            except pickle.PicklingError as error:
                failures[name] = str(error)
                continue
            if type(result) is not type(table) or not result.equals(table):
                failures[name] = f"the result is another {type(result).__name__}"
    return not failures, f"the failed shuffles are {failures}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)

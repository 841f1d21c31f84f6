#!/usr/bin/python3
"""D1: an array that uses one output partition of a shuffle must equal that of the P2P shuffle.

The array optimizer fuses a barrier that has one dependent, so the barrier's key is not in the graph.
The control uses every output partition.
"""

import support

QUERY_TIMEOUT = 25


def check_promise(arguments):
    import dask.dataframe
    import numpy
    import pandas

    import coflow.dask

    client = support.DaskCluster(support.Cluster(arguments)).client
    random = numpy.random.default_rng(1)
    rows = pandas.DataFrame({"id": random.permutation(2000), "value": random.random(2000)})
    frame = dask.dataframe.from_pandas(rows, npartitions=4)
    stop = 2000 if arguments.control else 20
    queries = {
        f'set_index("id").loc[10:{stop}].values': lambda: frame.set_index("id").loc[10:stop].values,
        f'sort_values("id").to_dask_array(lengths=True)[:{stop}]': lambda: frame.sort_values(
            "id"
        ).to_dask_array(lengths=True)[:stop],
    }

    def count_transitions():
        return client.run_on_scheduler(lambda dask_scheduler: dask_scheduler.transition_counter)

    failures = []
    for name, build_query in queries.items():
        with dask.config.set({"dataframe.shuffle.method": "p2p"}):
            expected = client.compute(build_query()).result(60)
        first_transition = count_transitions()
        with coflow.dask.configure_shuffles():
            future = client.compute(build_query())
        try:
            outcome = (
                "equal" if numpy.array_equal(future.result(QUERY_TIMEOUT), expected) else "differs"
            )
        except TimeoutError:
            outcome = f"no result after {QUERY_TIMEOUT} s"
        except Exception as error:
            outcome = repr(error)
        print(f"{name}: {outcome}; {count_transitions() - first_transition} scheduler transitions")
        future.cancel()
        if outcome != "equal":
            failures.append(f"{name}: {outcome}")
    return not failures, "; ".join(failures) or "both results equal those of P2P"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)

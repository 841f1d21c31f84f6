"""Wraps the scheduler's methods for which a plugin has no hook, or one that comes too late."""

from collections.abc import Collection
from typing import Any

from coflow.dask._lineage import LineageTable


def intercept_graphs(scheduler: Any, lineages: LineageTable) -> None:
    """Passes each new graph to `lineages`, after its tasks exist and before any changes state."""
    add_builtin = scheduler._create_taskstate_from_graph
    create_builtin = scheduler._generate_taskstates

    def add_graph(*, client: str, **graph_options: Any) -> Any:
        def create_tasks(*, keys: set[Any], **options: Any) -> Any:
            graph_tasks, *other_results = create_builtin(keys=keys, **options)
            return lineages.handle_query(client, keys, graph_tasks), *other_results

        scheduler._generate_taskstates = create_tasks
        return add_builtin(client=client, **graph_options)

    scheduler._create_taskstate_from_graph = add_graph


def intercept_releases(scheduler: Any, lineages: LineageTable) -> None:
    release_builtin = scheduler.stream_handlers["client-releases-keys"]

    def release_keys(keys: Collection[Any], client: str, **options: Any) -> None:
        lineages.handle_dropped_futures(client, keys)
        release_builtin(keys=keys, client=client, **options)

    scheduler.stream_handlers["client-releases-keys"] = release_keys


def intercept_datasets(scheduler: Any, lineages: LineageTable) -> None:
    if (extension := scheduler.extensions.get("publish")) is None:
        return
    publish_builtin = scheduler.handlers["publish_put"]

    async def publish_datasets(
        keys: Collection[Collection[Any]], client: str, uid: str, **options: Any
    ) -> None:
        # The call can overtake the graph, which the client sends on its batched stream.
        await extension._sync_batched_send(client, uid)
        for dataset_keys in keys:
            lineages.check_dataset(client, dataset_keys)
        # The wait has consumed the event for `uid`, which `publish_builtin` also waits for.
        extension.flush_batched_send(client, uid)
        await publish_builtin(keys=keys, client=client, uid=uid, **options)

    scheduler.handlers["publish_put"] = publish_datasets


def intercept_retries(scheduler: Any, lineages: LineageTable) -> None:
    retry_builtin = scheduler.handlers["retry"]

    def retry_tasks(keys: Collection[Any], client: str) -> list[Any]:
        lineages.check_retry(keys)
        retried_keys = retry_builtin(keys=keys, client=client)
        # `Client.retry` raises KeyError for a retried dependency of which it has no future.
        held_keys = {task.key for task in scheduler.clients[client].wants_what}
        return [key for key in retried_keys if key in held_keys]

    scheduler.handlers["retry"] = retry_tasks

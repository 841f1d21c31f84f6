# K1914: A Dask shuffle fails for objects and subclasses whose class the job's script defines

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1, without a fault. A column of an Enum or of a dataclass, or a subclass of DataFrame, raises `PicklingError` ("attribute lookup Color
... failed") if its class is in `__main__`, as in a script or a notebook. The client can pickle these frames, and the method "tasks" shuffles them. 0.6.0 fails too.

**Cause.** Dask sends such a class to the workers by value, with cloudpickle. `python/coflow/dask/` then writes the template (`_frames.py`), the digest (`_digest.py`), the
segments (`_spool.py`) and a spilled bucket (`_bucket_contents.py`) with `pickle`, which looks the class up in the worker's own `__main__`.

**Fix.** They use Dask's `dumps`, which tries `pickle` and then cloudpickle. The digest has the name of a class, because its pickle by value can differ
between processes. Only frames with such a class pay for the second attempt.

**Tests.** `test_classes_that_the_workers_cannot_import_are_preserved`. Script: `connectors/dask_script_class_fails_shuffle`.

# Dask: a hash of the keys' values

**Problem.** A merge on an object key that mixed datetimes and a string dropped rows, without a fault. The suspect was the fix of K984, but the cause is the
hash that Dask takes from pandas. It is a function of the whole partition and of its dtype, and not of the key:

| Equal keys | Why their hashes differ |
|---|---|
| A datetime in two object columns | One that has only datetimes is hashed as integers, and a mixed one as text |
| `1`, `1.0` and `True` in an object column | They are hashed as text |
| One instant as `M8[s]` and as `M8[ns]` | The stored integer is hashed |
| `0.0` and `-0.0`, or `NaN` and `None` | The bits are hashed |
| A string with a NUL | A column of only strings is first factorized up to the NUL |

`drop_duplicates` and group-bys lost or repeated rows in the same way. The `KeyError` for a column named `_partitions` did come from the fix of K984.

**Options.**

- Converting the keys to one dtype before Dask's hash needs the dtypes of all partitions of both sides, and does nothing for object columns.
- Python's `hash` agrees with equality for every class, but differs between processes for strings, bytes, datetimes and `None`.
- **Chosen:** `_key_hash.py` reduces each key to a float, a count of microseconds, a string or bytes, and hashes that as pandas does. Numbers and strings thus keep Dask's
  partitions. Objects of an unknown class all reach one partition. Hashing their text would spread them, but equal objects can print differently.

Every hash shuffle of the method uses it. Two plans of Dask assume its own hash, so they change too. A broadcast join other than an inner one now broadcasts one
partition, and a merge by another method shuffles coflow's result again.

**What failed.** The first version factorized object columns before it looked for strings, and the differential test found the case of the NUL.

**Tests.** `tests/python/test_dask_keys.py` compares seeded merges and groups with pandas. Five of its six tests of queries fail on 0.6.0.

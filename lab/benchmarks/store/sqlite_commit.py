"""Usage: sqlite_commit.py PARENT_DIRECTORY. The commit latency of store_bench, with SQLite."""

import sqlite3
import sys
import tempfile
import time


def measure_commits(path: str, batch_bytes: int) -> list[float]:
    """Returns the sorted latencies in microseconds of 200 commits of 4 KiB rows."""
    database = sqlite3.connect(path)
    database.executescript(
        "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE flows(payload BLOB)"
    )
    rows = [(b"x" * 4096,)] * (batch_bytes // 4096)
    latencies = []
    for _ in range(400):
        start = time.perf_counter()
        with database:
            database.execute("DELETE FROM flows")
            database.executemany("INSERT INTO flows VALUES (?)", rows)
        latencies.append((time.perf_counter() - start) * 1e6)
    database.close()
    return sorted(latencies[200:])


def main() -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        for size in (4096, 128 << 10, 1 << 20):
            latencies = measure_commits(f"{directory}/{size}.db", size)
            print(f"sqlite {size:8} B  p50 {latencies[100]:6.0f} us  p99 {latencies[198]:6.0f} us")


if __name__ == "__main__":
    main()

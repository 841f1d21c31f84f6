# K306: a small file that was modified while it was read was sent as a mixture

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom**: A coflow completed with bytes of two versions of a file of up to 64 KiB.

**Cause**: Only larger files were checked for a modification.

**Fix**: A small file or range is read twice and the results are compared, because a modification time advances only
once in a clock tick. A whole file must also keep its size and modification time. Files of `/proc` and `/sys` are
exempt.

**Cost**: A second read of up to 64 KiB, and one `statx`.

**Tests**: `test_small_file_is_never_sent_as_a_mixture_of_versions`. The script is
`tests/reproductions/clients/small_file_is_sent_torn.py`.

# K85: A service name with incomplete UTF-8 aborted daemons

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/service_name_aborts_daemons.py`).

**Symptom** One gather ended the daemon of every shard.

**Cause** Debian's libspdlog exports an older `fmt::vformat`, which took the place of libfmt's and asserts
when `{:?}` meets such text.

**Fix** Every program and library compiles fmt from its headers, which covers all uses of `{:?}`. Log lines
and metric labels were already escaped, and the daemon's JSON replaces invalid bytes.

**Cost** A longer build.

**Tests** `test_service_name_with_incomplete_utf8_is_not_found`.

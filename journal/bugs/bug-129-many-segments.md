# K129: Over 1,000 segments block a full disk

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/many_segments_block_full_disk.py`).

**Symptom** With over 1,000 segments, releases cannot free a full disk.

**Cause** The list of segments in a segment's first frame exceeds the reserve.

**Fix** A file becomes a segment only if it has room for that list and a reserve. Segments also grow with their number.

**Cost** None measured.

**Tests** `ManySegmentsTest`.

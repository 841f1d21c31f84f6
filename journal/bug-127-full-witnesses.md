# K127: Full witnesses block a restarted receiver

Status: open

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/full_disks_block_release_after_restart.py`).

**Symptom** A restarted receiver cannot read or release while its copies fill its witnesses' disks.

**Cause** A witness ignores its owner while writes fail, and a release needs the catch-up.

**Fix** None has been attempted.

**Tests** Only the scripts above.

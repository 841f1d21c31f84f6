# K26: `30mins` meant 30 ms

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom**: `prune --older-than 30mins` and `--retention 30mins` released fresh flows.

**Cause**: The CLI replaced the text "min" with "m". The cluster file had a second parser, which removed every space and
ignored case, so "1 5s" meant 15 s and "6M" six minutes.

**Fix**: Both use one parser that matches each unit as a whole word. A size no longer joins digits across a space.

**Cost**: A cluster file that writes minutes as `M`, or has a space inside a number, is refused with the name of the
setting.

**Tests**: `CliDurationUnitTest.MatchesWholeUnitNames`.

# K104: Gathers that waited for one dead sender stopped all others of their lead

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** With 300 such gathers, a gather to a healthy host sent no request.

**Cause.** A stalled transfer kept its slot among the 256 planned gathers.

**Fix.** A gather whose unfinished shards are all silent gives up its slot until one responds.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.GathersOfADeadSenderDoNotBlockTheirLead`. Script: `gather/dead_sender_blocks_lead`.

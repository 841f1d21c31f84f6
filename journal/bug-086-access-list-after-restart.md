# K86: a restart restored an older access list

Status: partly fixed

**Found by** the independent, model-run tests of gathers and of the clients.

**Symptom**: A denied user got replies after a restart of the daemon.

**Cause**: The newest registration was the one that reconnected last.

**Fix**: The request id of a registration holds the time of its first registration, and the daemon orders by it. A
trailing field was no option, because a 0.5.0 daemon closes the connection for one.

**Cost**: Until the newest process has reconnected (it retries every 40 ms, unless it is stopped), the list of an older
one applies, as it does when the newest exits. A client library of 0.5.0 sends no time.

**Tests**: `SenderTranscriptTest.RenewalOfAnOlderRegistrationKeepsTheNewerAccessList` and
`ClientTest.RenewsAServiceWithTheTimeOfItsFirstRegistration`.

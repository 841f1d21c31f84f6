# K1070: Gathers behind overloaded rack uplinks miss more often than in 0.6.0

Status: open

**Found by** a comparison of two builds on fresh seeds.

**Symptom.** In the simulator, `racks` has 1.0, 4.5 and 4.9 points fewer gathers on time with seeds 41 to 43.

**Cause.** Unknown. Seed 42 has 76.6% in 0.6.0, and 76.2% with the retry budget and the outlier table. It has 72.0% with the fabric estimator and the later
limits on retries, which were not separated. The estimator alone had gained 2.1 points with seeds 1 to 3.

**Tests.** Script: `gather/racks_lose_against_release`. Also, `lab/targets/compare_builds.py build-release-0.6.0/build/bin/coflow build/bin/coflow core/racks --seeds 41 42 43` exits with 1.

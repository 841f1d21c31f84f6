# Slow hosts on 250 machines

## The question

On one machine, hosts are slow only where a test makes them so, and a round trip takes microseconds. Release 0.6.0 passed most such tests, and still missed
3 to 4 times as many gathers as bare UDP on 2,000 hosts. Do the budgets, the outlier table and the new admission close that gap when every machine loses a varying
share of its CPU time, and what causes the misses that remain? A gather of 250 shards meets almost every slow host of a small cluster, so that needs all 2,000.

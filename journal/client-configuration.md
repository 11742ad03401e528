# The client's configuration at full size

## Questions, written before each run

1. *4,008 workers with the shape of `20b`.* Which phase of a step takes the time when 24 stages of 171 replicas exchange 960 tiles each, and what do churn, flags, a failover and a partition cost then?
   One machine cannot answer that: 210 such workers saturate 8 cores throughout a round, at 2 core-seconds each, so 4,008 need about 450 cores. The wait for the slowest of 24 stages, and a flag's effect on all of them, need all stages.

# Where the time goes

## Questions, written before each run

1. *Calibration, three stages of 417 on 80 cores.* What do a worker and a supervisor cost at the full width and the full rate of microbatches, with sketches and 40 tiles a stage?
   That sizes the next run. 120 such workers already overload three shared cores, and 1,251 do not fit on one machine.
2. *10,008 workers.* Which phase of a step takes the time when the workers are busy, and which process of the lab saturates first?

# The speed of 0.11.0 at full size

Four crowded cores can't hold 40 million rules, so these are the questions for other machines.

1. On one machine of 32 cores: where does the time of `cloud` go in 0.10.0, by a profile of each process, and what do the changes of 0.11.0 gain against 0.9.0?
2. On separate machines: what bounds the rate of small commits, and the refill after a site's loss of power, before and after those changes?

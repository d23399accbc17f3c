# Where the time goes at full size

The question for a machine of its own: why does `cloud` collapse during the agents' upgrade, and what stalls `release`? A crowded machine can't say, and earlier runs kept no profile.

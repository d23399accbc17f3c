# The controllers' upgrade at 500 commits a second

The question for a machine of its own was why the p99 is 10 s in that upgrade, and what a wide commit's two rounds are spent on. A crowded machine can't say.

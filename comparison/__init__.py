"""Runs the same changes, faults and packets on hitless and on OVN. See journal/runs/against-ovn.md."""

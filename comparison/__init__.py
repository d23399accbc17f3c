"""Runs the same changes, faults and packets on hitless and on OVN. See CONTRIBUTING.md."""

"""Tests the ML2 driver: Debian's Neutron drives a lab on Open vSwitch, and Linux hosts send the packets."""

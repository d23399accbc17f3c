"""The faults of the short and the long audit, in order."""

import time

from . import policy


def short(faults):
    faults.kill_all_controllers()
    faults.upgrade_agents()
    faults.zombie(10, meanwhile=lambda: faults.reboot_switch("spine-1"))
    faults.kill_agents()
    faults.isolate_leader(2)
    faults.kill_leader(disk="old")


def long(faults):
    faults.restart_by_hand()
    short(faults)
    faults.kill_leader(disk="empty")
    faults.zombie(2)
    faults.isolate_leader(5, stranded=["leaf-1"])
    faults.zombie(10, meanwhile=lambda: faults.cut_control(12))
    faults.cut_control(4)
    _pause_switches(faults)
    faults.upgrade_controllers()
    faults.zombie(90, meanwhile=lambda: _trouble_for_switches(faults))
    faults.isolate_leader(10)
    faults.kill_leader(disk="kept")
    faults.kill_all_controllers()


def _pause_switches(faults):
    for _ in range(3):
        faults.pause_switch(2)
        time.sleep(2)


def _trouble_for_switches(faults):
    faults.cut_control(12)
    _pause_switches(faults)
    for leaf in policy.LEAVES:
        faults.reboot_switch(leaf)
        time.sleep(3)
    faults.kill_agents()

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
    faults.slow_disk("leader", 300)
    faults.cut_between("follower")
    faults.cut_from_switch("follower")
    faults.hang_switch()


def long(faults):
    faults.copy_agents_disks()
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
    _trouble_for_agents(faults)
    _cut_links(faults)
    faults.reboot_switch("leaf-2", disk="old")
    _partial_faults(faults)


def _partial_faults(faults):
    faults.slow_disk("follower", 300)
    faults.slow_disk("leader", 1000)
    faults.slow_disk("follower", 1000)
    faults.cut_between("leader")
    faults.cut_from_switch("leader")
    faults.hang_switch()


def _trouble_for_agents(faults):
    faults.pause_agents(["leaf-1", "spine-2"], 5)
    for disk, leaf in (("old", "leaf-2"), ("empty", "leaf-3")):
        faults.lose_agents_disks(disk)
        faults.strand_forgetful_agent(leaf, disk)


def _cut_links(faults):
    with faults.link_cut("leaf-1", "spine-2"):
        faults.zombie(2)
    with faults.link_cut("leaf-3", "spine-1"), faults.link_cut("leaf-3", "spine-2"):
        faults.cut_control(4, "leaf-3")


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

"""Makes the plan's bridges, cables and hosts in the Open vSwitch that runs here."""

from pathlib import Path

from .. import plan
from ..processes import hitless, run
from .hosts import Host, host_of


def wire(datapath_type: str, tenants: tuple[plan.Tenant, ...] = plan.TENANTS) -> dict[plan.Tenant, list[Host]]:
    """Outside the guest the kernel may have no VLANs, so one more bridge tags each host's frames."""
    tags = datapath_type == "system"
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    settings = f"datapath_type={datapath_type} fail_mode=secure protocols=OpenFlow14"
    setup = [f"-- add-br {name} -- set bridge {name} {settings}" for name in plan.SWITCHES]
    for ends in plan.LINKS:
        one, other = (f"{end.switch}p{end.port}" for end in ends)
        run(*f"ip link add {one} up type veth peer name {other}".split())
        run(*f"ip link set {other} up".split())
        setup += [_plug(end.switch, f"{end.switch}p{end.port}", end.port) for end in ends]
    leaves = range(len(plan.LEAVES))
    hosts = {tenant: [host_of(tenant, leaf, tags) for leaf in leaves] for tenant in tenants}
    run("ovs-vsctl", *" ".join(setup).split())
    for tenant, own in hosts.items():
        for host in own:
            if tags:
                run("ovs-vsctl", *_plug(plan.LEAVES[host.leaf], host.cable, tenant.port).split())
            else:
                _plug_through_a_tagger(host, tenant, settings)
    return hosts


def _plug_through_a_tagger(host: Host, tenant: plan.Tenant, settings: str) -> None:
    tagger, up, down = (f"{host.cable}{end}" for end in ("t", "u", "d"))
    setup = [
        f"-- add-br {tagger} -- set bridge {tagger} {settings}",
        _plug(tagger, host.cable, 1),
        f"{_plug(tagger, up, 2)} type=patch options:peer={down}",
        f"{_plug(plan.LEAVES[host.leaf], down, tenant.port)} type=patch options:peer={up}",
    ]
    run("ovs-vsctl", *" ".join(setup).split())
    tag = f"in_port=1,actions=push_vlan:0x8100,mod_vlan_vid:{tenant.vlan},2"
    for flow in (tag, f"in_port=2,dl_vlan={tenant.vlan},actions=pop_vlan,1"):
        run("ovs-ofctl", "-O", "OpenFlow14", "add-flow", tagger, flow)


def agents(build: Path, certificates: Path, controllers: str) -> list[str]:
    """The command of one process for all switches. It takes them over from any that runs."""
    command = [*hitless(build, "400m"), "agent", f"--certificates={certificates}"]
    for name in plan.SWITCHES:
        command.append(f"--switch={name}=unix:/run/openvswitch/{name}.mgmt")
        command.append(f"--controller-of={name}={controllers}")
    return [*command, "--data-dir=/run/agent"]


def _plug(bridge: str, device: str, port: int) -> str:
    return f"-- add-port {bridge} {device} -- set interface {device} ofport_request={port}"

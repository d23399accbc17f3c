"""The section [hitless] of Neutron's settings."""

from typing import Any

from oslo_config import cfg

_OPTIONS = [
    cfg.ListOpt("controllers", help="Every controller's API, as HOST:PORT."),
    cfg.StrOpt("ca_file", default="/etc/hitless/pki/ca.pem", help="The certificate of the cluster's authority."),
    cfg.StrOpt("token_file", default="/etc/hitless/neutron.token", help="An operator's token. It is read for each call."),
    cfg.StrOpt(
        "tenant_prefix",
        default="neutron-",
        regex=r"^[a-z0-9][a-z0-9-]{0,26}$",
        help="A network's tenant is called this and the network's id. No two clouds on one cluster may share it.",
    ),
    cfg.StrOpt("bridge", default="br0", help="The bridge into which Nova plugs machines."),
    cfg.StrOpt("datapath_type", default="system", choices=["system", "netdev"], help="That bridge's datapath."),
    cfg.IntOpt("timeout", default=30, min=1, max=3600, help="How many seconds the driver waits for the cluster."),
    cfg.IntOpt("sweep_interval", default=30, min=1, help="How many seconds apart all networks are compared."),
]


def read() -> Any:
    cfg.CONF.register_opts(_OPTIONS, "hitless")
    options = cfg.CONF.hitless
    if not options.controllers:
        raise cfg.RequiredOptError("controllers", cfg.OptGroup("hitless"))
    for file in options.ca_file, options.token_file:
        open(file).close()
    return options

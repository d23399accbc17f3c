terraform {
  required_providers {
    openstack = { source = "example.org/test/openstack" }
  }
}

provider "openstack" {
  auth_url     = "http://127.0.0.1:5000/v3"
  token        = "none"
  allow_reauth = false
}

resource "openstack_networking_network_v2" "main" {
  name = "planned"
}

resource "openstack_networking_subnet_v2" "tier" {
  count      = 2
  network_id = openstack_networking_network_v2.main.id
  cidr       = "10.0.${count.index + 1}.0/24"
}

resource "openstack_networking_secgroup_v2" "tier" {
  count = 2
  name  = ["planned-web", "planned-db"][count.index]
}

resource "openstack_networking_secgroup_rule_v2" "sql" {
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "tcp"
  port_range_min    = 5432
  port_range_max    = 5432
  remote_group_id   = openstack_networking_secgroup_v2.tier[0].id
  security_group_id = openstack_networking_secgroup_v2.tier[1].id
}

resource "openstack_networking_port_v2" "machine" {
  count              = 2
  name               = ["planned-web", "planned-db"][count.index]
  network_id         = openstack_networking_network_v2.main.id
  security_group_ids = [openstack_networking_secgroup_v2.tier[count.index].id]
  fixed_ip { subnet_id = openstack_networking_subnet_v2.tier[count.index].id }
  binding { host_id = "leaf-${count.index + 1}" }
}

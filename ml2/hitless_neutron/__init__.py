"""A mechanism driver for Neutron's ML2 plugin. Each of Neutron's networks is one tenant of hitless."""

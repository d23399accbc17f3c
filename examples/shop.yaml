# A shop: two web servers, a database that only they may use, and an office that may look at the site.
tenant: shop

# A host takes TCP only in frames that have its own mac. The office's is that of its router.
endpoints:
  web-1:  {switch: leaf-1, port: 1, vlan: 10, address: 10.0.1.1, mac: "02:00:00:00:01:01"}
  web-2:  {switch: leaf-2, port: 1, vlan: 10, address: 10.0.1.2, mac: "02:00:00:00:01:02"}
  db:     {switch: leaf-3, port: 1, vlan: 10, address: 10.0.2.1, mac: "02:00:00:00:02:01"}
  office: {switch: leaf-4, port: 1, vlan: 10, address: 10.0.9.0/24, mac: "02:00:00:00:09:01"}

# The first rule that covers a packet decides. What no rule covers is denied.
rules:
  - deny:  {from: office, to: db}
  - allow: {from: web-*, to: db, protocol: tcp, ports: 5432, replies: true}
  - allow: {from: office, to: web-*, protocol: tcp, ports: [80, 443], replies: true}
  - allow: {from: any, to: any, protocol: icmp}

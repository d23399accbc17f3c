# Three tiers behind a gateway, written with groups. A new machine needs one line, and no new rule.
tenant: tiers

groups:
  office: [198.51.100.0/24]
  quarantine: []

endpoints:
  web-1:    {switch: leaf-1, port: 1, vlan: 70, mac: "02:00:00:00:07:11", address: 10.0.1.1, groups: [web]}
  web-2:    {switch: leaf-2, port: 1, vlan: 70, mac: "02:00:00:00:07:12", address: 10.0.1.2, groups: [web]}
  app-1:    {switch: leaf-2, port: 1, vlan: 71, mac: "02:00:00:00:07:21", address: 10.0.2.1, groups: [app]}
  db-1:     {switch: leaf-3, port: 1, vlan: 70, mac: "02:00:00:00:07:31", address: 10.0.3.1, groups: [db]}
  internet: {switch: leaf-4, port: 1, vlan: 70, mac: "02:00:00:00:07:01", address: 0.0.0.0/0}

rules:
  - deny:  {from: quarantine, to: any}
  - allow: {from: {in: office, except: 198.51.100.240/28}, to: any, protocol: tcp, ports: 22, replies: true}
  - allow: {from: any, to: web, protocol: tcp, ports: [80, 443], replies: true}
  - allow: {from: web, to: app, protocol: tcp, ports: 30000-32767, replies: true}
  - allow: {from: app, to: db, protocol: tcp, ports: 5432, replies: true}
  - allow: {from: office, to: any, protocol: icmp, icmpTypes: echo-request, replies: true}

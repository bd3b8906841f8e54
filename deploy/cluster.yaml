# Five machines in three zones, with the standard shards. docs/cluster-file.md has every setting.
name: production
machines:
  - {name: store-1, address: 10.0.1.1, zone: a}
  - {name: store-2, address: 10.0.2.1, zone: b}
  - {name: store-3, address: 10.0.3.1, zone: c}
  - {name: store-4, address: 10.0.1.2, zone: a}
  - {name: store-5, address: 10.0.2.2, zone: b}
tls:
  dir: certs

# Five stores and three apiservers in three zones, with the standard shards. docs/cluster-file.md has every setting.
name: production
machines:
  - {name: store-1, address: 10.0.1.1, zone: a}
  - {name: store-2, address: 10.0.2.1, zone: b}
  - {name: store-3, address: 10.0.3.1, zone: c}
  - {name: store-4, address: 10.0.1.2, zone: a}
  - {name: store-5, address: 10.0.2.2, zone: b}
  - {name: api-1, address: 10.0.1.10, zone: a, apiserver: true, runs: routers}
  - {name: api-2, address: 10.0.2.10, zone: b, apiserver: true, runs: routers}
  - {name: api-3, address: 10.0.3.10, zone: c, apiserver: true, runs: routers}
tls:
  dir: certs

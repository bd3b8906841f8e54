port: 20000
shards:
  - name: default
    replicas: 1
id: u7p4tlaw4mdbmpoekiseolsndu
placement:
  default-1: local:20006
  host/local: local:20008
  main-a: local:20004
  main-a/default: local:20002
  main-a/unified: local:20000
  main-b: local:20005
  main-b/default: local:20003
  main-b/unified: local:20001

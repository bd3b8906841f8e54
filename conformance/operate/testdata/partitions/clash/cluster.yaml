port: 15800
shards:
  - name: events
    replicas: 1
    partitions: 3
  - name: pods
    replicas: 1
    partitions: 2
    partition_by: key
  - name: default
    replicas: 1
  - name: moved
    class: bulk
    prefixes: [/registry/events/ns7/moved/]
    replicas: 1
    split: done
    from: events-p2
id: hx7qvl3xhyl7ng6hwlux2qid4x
generation: 2
placement:
  default-1: local:15828
  events-a: local:15814
  events-a/events-p0: local:15802
  events-a/events-p1: local:15803
  events-a/events-p2: local:15804
  events-b: local:15815
  events-b/events-p0: local:15805
  events-b/events-p1: local:15806
  events-b/events-p2: local:15807
  events-p0-1: local:15818
  events-p1-1: local:15820
  events-p2-1: local:15822
  host/local: local:15830
  main-a: local:15816
  main-a/default: local:15810
  main-a/pods-p0: local:15808
  main-a/pods-p1: local:15809
  main-a/unified: local:15800
  main-b: local:15817
  main-b/default: local:15813
  main-b/pods-p0: local:15811
  main-b/pods-p1: local:15812
  main-b/unified: local:15801
  moved-1: local:15835
  moved-a: local:15833
  moved-a/moved: local:15831
  moved-b: local:15834
  moved-b/moved: local:15832
  pods-p0-1: local:15824
  pods-p1-1: local:15826

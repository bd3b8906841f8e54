#!/bin/bash
# Times `keyspace apply` of a new budget on a cluster of many machines, each on a loopback address of its own, and prints what the idle supervisors cost.
# Usage: scripts/time-apply.sh [MACHINES]. It needs Linux. KEYSPACE names the program, and PORT the first port of each machine.
# The default plan has about two replicas for each machine. On a few cores, STRIPES=1 leaves little but the supervisors.
set -euo pipefail
keyspace=${KEYSPACE:-bin/keyspace} machines=${1:-300} dir=$(mktemp -d) hosts=()
file=$dir/cluster.yaml stripes=${STRIPES:+stripes: $STRIPES}
trap 'kill "${hosts[@]}"; wait; rm -rf "$dir"' EXIT

{
	echo "port: ${PORT:-2379}"
	echo "shards: [leases, {name: pods, budget: 100MiB, $stripes}, nodes, {name: events, $stripes}]"
	echo "machines:"
	for ((i = 0; i < machines; i++)); do
		echo "  - {name: m$i, address: 127.1.$((i / 200)).$((i % 200 + 1)), zone: z$((i % 3))}"
	done
} >"$file"
"$keyspace" plan "$file" >/dev/null
cp "$file" "$dir/own.yaml"
for ((i = 0; i < machines; i++)); do
	GOMAXPROCS=2 "$keyspace" host --config "$dir/own.yaml" --machine "m$i" --dir "$dir/m$i" --init 2>"$dir/m$i.log" &
	hosts+=($!)
done
for ((tries = 0; tries < 100; tries++)); do
	sleep 2
	"$keyspace" status --config "$file" --json >"$dir/status"
	grep -q '"healthy": false\|"role": "down"\|"up": false' "$dir/status" || break
done
sleep 10

ticks() { for pid in "${hosts[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
before=$(ticks)
sleep 10
echo "idle supervisors: $(($(ticks) - before)) millicores in all"

for budget in 101 102 103; do
	sed -i "s/budget: [0-9]*MiB/budget: ${budget}MiB/" "$file"
	began=$(date +%s%N)
	"$keyspace" apply --config "$file" >/dev/null
	echo "apply: $((($(date +%s%N) - began) / 1000000)) ms"
	sleep 2
done

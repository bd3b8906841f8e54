#!/bin/bash
# Times `keyspace status`, and `keyspace apply` of a new budget on a cluster of many machines, each on a loopback address of its own, and prints what the idle supervisors cost.
# Usage: scripts/time-apply.sh [MACHINES]. It needs Linux. KEYSPACE names the program, and PORT the first port of each machine.
# The default plan has about two replicas for each machine. On a few cores, STRIPES=1 leaves little but the supervisors.
# TLS=1 turns TLS on. With DEATHS=N and HEAL_AFTER, it ends by freezing N machines that have replicas, and times their healing.
set -euo pipefail
keyspace=${KEYSPACE:-bin/keyspace} machines=${1:-300} dir=$(mktemp -d) hosts=()
file=$dir/cluster.yaml stripes=${STRIPES:+stripes: $STRIPES}
trap 'kill "${hosts[@]}" 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
tls=(${TLS:+--cert "$dir/tls/admin-operator.crt" --key "$dir/tls/admin-operator.key"})
ask() { "$keyspace" "$@" --config "$file" "${tls[@]}"; }
is_whole() { ask status --json >"$dir/status" && ! grep -q '"healthy": false\|"role": "down"\|"up": false\|"leaving"' "$dir/status"; }

{
	echo "heal_after: ${HEAL_AFTER:-5m}"
	[[ ${TLS:-} ]] && echo "tls: {dir: $dir/tls}"
	echo "port: ${PORT:-2379}"
	echo "shards: [leases, {name: pods, budget: 100MiB, $stripes}, nodes, {name: events, $stripes}]"
	echo "machines:"
	for ((i = 0; i < machines; i++)); do
		echo "  - {name: m$i, address: 127.1.$((i / 200)).$((i % 200 + 1)), zone: z$((i % 3))}"
	done
} >"$file"
"$keyspace" plan "$file" >/dev/null
[[ ${TLS:-} ]] && "$keyspace" certs --config "$file" --out "$dir/tls" >/dev/null
cp "$file" "$dir/own.yaml"
for ((i = 0; i < machines; i++)); do
	GOMAXPROCS=2 "$keyspace" host --config "$dir/own.yaml" --machine "m$i" --dir "$dir/m$i" --init 2>"$dir/m$i.log" &
	hosts+=($!)
done
for ((tries = 0; tries < 100; tries++)); do
	sleep 2
	is_whole && break
done
sleep 10

ticks() { for pid in "${hosts[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
before=$(ticks)
sleep 10
echo "idle supervisors: $(($(ticks) - before)) millicores in all"

since() { echo "$((($(date +%s%N) - began) / 1000000)) ms"; }
for _ in 1 2 3; do
	began=$(date +%s%N)
	ask status --json >"$dir/status"
	echo "status: $(since), $(grep -c '"role"' "$dir/status") replicas, $(grep -c '"role": "down"' "$dir/status" || true) down"
done

for budget in 101 102 103; do
	sed -i "s/budget: [0-9]*MiB/budget: ${budget}MiB/" "$file"
	began=$(date +%s%N)
	ask apply >/dev/null
	echo "apply: $(since)"
	sleep 2
done

[[ ${DEATHS:-} ]] || exit 0
# All are in one zone, so that each group keeps its majority.
dead=$(jq -r '[.shards[] | .replicas[] | .machine] | unique[]' "$dir/status" | awk 'substr($0, 2) % 3 == 0' | shuf -n "$DEATHS")
frozen=()
for name in $dead; do
	mapfile -t -O "${#frozen[@]}" frozen < <(echo "${hosts[${name#m}]}"; pgrep -P "${hosts[${name#m}]}")
done
kill -STOP "${frozen[@]}"
began=$(date +%s%N)
for ((tries = 0; tries < 60; tries++)); do
	sleep 1
	is_whole && break
done
echo "$(wc -w <<<"$dead") deaths: $(since), $(grep -c '"role": "down"' "$dir/status" || true) replicas still down"
disown "${frozen[@]}" 2>/dev/null || true
kill -KILL "${frozen[@]}"

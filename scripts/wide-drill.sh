#!/usr/bin/env bash
# Prints what a striped event shard costs, idle and under a load, with every replica and router a process on this machine.
#
#   scripts/wide-drill.sh STRIPES ROUTERS [EVENTS-PER-SECOND...]
#
# It needs Linux, root, ip, ss and jq. The cluster has a network namespace of its own, so that its packets can be counted.
# Its disks are in memory, so syncs cost nothing.
set -euo pipefail

: "${KEYSPACE:=bin/keyspace}" # the generator
: "${STORE:=$KEYSPACE}"
: "${SECONDS_EACH:=4}" # for which each load is measured
: "${IDLE_AFTER:=10}"  # seconds, by when stripes doze
: "${DURING:=true}"    # a command to run meanwhile, which is given the cluster's directory
all=$(taskset -pc $$ | sed 's/.* //')
: "${STORE_CORES:=$all $all $all}" # a list of cores for each store
: "${ROUTER_CORES:=$all}" "${LOAD_CORES:=$all}" "${DRILL_FLAGS:=}"
[[ ${OWN_NETWORK:-} ]] || OWN_NETWORK=1 exec unshare --net --mount "$0" "$@"
ip link set lo up

stripes=$1 routers=$2 dir=$(mktemp -d) hosts=()
mount -t tmpfs -o size=4T tmpfs "$dir" # so that no replica finds its share of the disk small
trap 'kill "${hosts[@]}"; wait; umount "$dir"; rmdir "$dir"' EXIT

read -ra cores <<<"$ROUTER_CORES $STORE_CORES"
stores=$(seq -s, -f m%g 1 $((${#cores[@]} - 1)))
cat >"$dir/cluster.yaml" <<EOF
shards: [{name: leases, replicas: 1, machines: [m0]}, {name: default, replicas: 1, machines: [m0]}, {name: events, stripes: $stripes, machines: [$stores]}]
lanes: [{name: main, shards: [leases, default], unified: true, routers: 1, machines: [m0]}, {name: flood, shards: [events], routers: $routers, machines: [m0]}]
tls: {dir: certs}
machines:
$(for i in "${!cores[@]}"; do echo "  - {name: m$i, address: 127.0.0.$((i + 1)), memory: 256GiB}"; done)
EOF
"$STORE" plan "$dir/cluster.yaml" >/dev/null
"$STORE" certs --config "$dir/cluster.yaml" --out "$dir/certs" >/dev/null
for i in "${!cores[@]}"; do
	taskset -c "${cores[i]}" "$STORE" host --config "$dir/cluster.yaml" --machine "m$i" --dir "$dir/m$i" --init >"$dir/m$i.log" 2>&1 &
	hosts+=($!)
done
admin=(--cert "$dir/certs/admin-operator.crt" --key "$dir/certs/admin-operator.key")
status() { "$STORE" status --config "$dir/cluster.yaml" "${admin[@]}" --json >"$dir/status.json" 2>/dev/null && jq -e 'all(.shards[]; .healthy)' "$dir/status.json" >/dev/null; }
await_health() {
	for _ in {1..30}; do status && return || sleep 1; done
	tail -n 3 "$dir"/m[01].log >&2
	"$STORE" status --config "$dir/cluster.yaml" "${admin[@]}" | tail -n 5 >&2
	exit 1
}
await_health
sleep 5 # for leaders to spread

# usage prints a line for each process: its part, its ticks of CPU and its private KiB.
usage() {
	jq -r '(.shards[] | select(.name == "events") | (.replicas[] | "\(.id) \(.role)s"), (.order[]? | "\(.id) order-\(.role)")),
		(.routers[] | select(.id | startswith("flood")) | "\(.id) routers")' "$dir/status.json" |
		awk 'NR == FNR { part[$1] = $2; next }
			{ for (i = 2; i <= NF; i++) if ($i in part) { read("stat", f); read("statm", m); print part[$i], f[14] + f[15], (m[2] - m[3]) * 4 } }
			function read(name, fields) { name = "/proc/" $1 "/" name; getline line <name; close(name); split(line, fields) }' \
			- <(IFS=, && pgrep -a -P "${hosts[*]}")
	awk '$1 == "lo:" { print "packets", $3 }' /proc/net/dev
	echo "time $EPOCHREALTIME"
}

measure() { # NAME
	usage >"$dir/before"
	$DURING "$dir" "$1" &
	sleep "$SECONDS_EACH"
	usage | awk -v name="$stripes stripes, $routers routers, $1" -v sockets="$(ss -Htn state established | wc -l)" '
		{ used[$1] += NR == FNR ? -$2 : $2 } NR > FNR { kib[$1] += $3 }
		END {
			printf "%s: %d connections, %d packets/s; cores (MiB):", name, sockets / 2, used["packets"] / used["time"]
			for (i = split("routers order-follower order-leader followers leaders", parts); i > 0; i--) {
				printf " %s %.2f (%d)", parts[i], used[parts[i]] / 100 / used["time"], kib[parts[i]] / 1024
				all += used[parts[i]] / 100 / used["time"]
			}
			printf ", all %.2f\n", all
		}' "$dir/before" -
	wait $!
}

await_health
sleep "$IDLE_AFTER"
measure idle
for rate in "${@:3}"; do
	rm -f "$dir/drill.log"
	taskset -c "$LOAD_CORES" "$KEYSPACE" drill $DRILL_FLAGS --cacert "$dir/certs/ca.crt" "${admin[@]}" --cluster "$dir/cluster.yaml" --scenario events-and-leases --nodes 100 --apiservers 0 --event-rate "$rate" --keep \
		--duration $((SECONDS_EACH + 2))s --json "$dir/report.json" >"$dir/drill.log" 2>&1 &
	drill=$!
	until grep -qs " 3s " "$dir/drill.log" || ! kill -0 $drill; do sleep 0.2; done
	measure "$rate/s"
	wait $drill || cat "$dir/drill.log"
	jq -c '{wrong, get_p50_ms: .flows["event gets"].write_p50_ms} + (.flows.events | {offered, stored, refused, unknown, delivered, write_p50_ms, write_p99_ms, delivery_p99_ms})' "$dir/report.json"
done

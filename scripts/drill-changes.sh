#!/bin/bash
# Plays the bad rollout on eight machines with replicas and two with routers, each on a loopback address of its own, while the cluster changes.
# Usage: scripts/drill-changes.sh CHANGE [DRILL FLAGS]. It needs Linux and jq. KEYSPACE names the program, and PORT the first port of each machine.
#
#   none      nothing happens
#   deaths    three machines die, each once the last has been replaced
#   upgrade   the cluster rolls to the program in NEXT, and is finalized
#   copy      after the flood, a machine is emptied and rebuilt, which times the copying of its data, and then it dies
set -euo pipefail
keyspace=${KEYSPACE:-bin/keyspace} change=$1 dir=$(mktemp -d) heal_after=5
file=$dir/cluster.yaml
declare -A hosts
shift
trap 'kill "${hosts[@]}"; wait; rm -rf "$dir"' EXIT

now() { date +%s%3N; }
status() { "$keyspace" status --config "$file" --json | jq -er "$@"; }
leader() { status --arg shard "$1" 'first(.shards[] | select(.name == $shard) | .replicas[] | select(.role == "leader")).machine'; }
whole() {
	until status '[.shards[] | .replicas[], .order[]? | (.role == "leader" or .role == "follower") and (.leaving | not)] + [.routers[].up] | all' >/dev/null; do
		sleep 0.3
	done
}
start() {
	setsid "$dir/$1.program" host --config "$file" --dir "$dir/$1" --machine "$@" 2>>"$dir/$1.log" &
	hosts[$1]=$!
}
stop() {
	kill "${hosts[$1]}"
	wait "${hosts[$1]}"
}
die() {
	local pids began
	pids=$("$keyspace" status --dir "$dir/$1" --json | jq '.shards[] | .replicas[], .order[]? | .pid | select(. > 0)')
	began=$(now)
	# shellcheck disable=SC2086
	kill -KILL "${hosts[$1]}" $pids
	wait "${hosts[$1]}" 2>/dev/null || unset "hosts[$1]"
	sleep $heal_after
	whole
	echo "$1 died, and every group was whole $(($(now) - began - heal_after * 1000)) ms after heal_after"
}

{
	echo "port: ${PORT:-2379}"
	echo "heal_after: ${heal_after}s"
	echo "shards: [{name: leases, replicas: 3}, {name: events, stripes: 1}, pods, nodes]"
	echo "machines:"
	for i in {0..9}; do
		echo "  - {name: m$i, address: 127.1.0.$((i + 1)), zone: z$((i % 3)), memory: ${MEMORY:-32GiB}, runs: $( ((i < 8)) && echo replicas || echo routers)}"
	done
} >"$file"
"$keyspace" plan "$file" >/dev/null
for m in m{0..9}; do
	install "$keyspace" "$dir/$m.program"
	start "$m" --init
done
whole

"$keyspace" drill --cluster "$file" --keep "$@" &
drill=$!
until status '.shards[] | select(.name == "events") | .replicas[0].keys > 10000' >/dev/null; do sleep 1; done
began=$(now)
case $change in
deaths)
	die "$(leader leases)"
	die "$(status .catalog.leader)"
	die "$(leader events)"
	;;
upgrade)
	for m in m{0..9}; do install "$NEXT" "$dir/$m.program"; done
	"$NEXT" restart --config "$file" >/dev/null
	"$NEXT" finalize --config "$file"
	;;
esac
echo "the change ended $(($(now) - began)) ms after it began"
wait $drill || verdict=$?
if [[ $change == copy ]]; then
	m=$(leader events)
	status --arg m "$m" '"\($m) holds \([.shards[].replicas[] | select(.machine == $m).bytes] | add) bytes"'
	stop "$m"
	rm -r "${dir:?}/$m"
	began=$(now)
	start "$m"
	whole
	echo "$m was rebuilt in $(($(now) - began)) ms"
	die "$m"
fi
grep -h 'the controller takes a step' "$dir"/*.log | sort | cut -d' ' -f1,8- || true
exit "${verdict:-0}"

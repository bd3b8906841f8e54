#!/usr/bin/env bash
# Times a continuous backup of a cluster on this machine.
#
#   scripts/time-archive.sh [cost] [lag] [restore]
#
# The settings are the variables below. It needs Linux, jq and, for the full size, 32 cores.
set -euo pipefail

: "${KEYSPACE:=bin/keyspace}" "${PORT:=23790}" "${SCALE:=1}" "${OBJECTS:=10000000}"
: "${STORE_CPUS:=0-11}" "${BACKUP_CPUS:=12-13}" "${LOAD_CPUS:=14-31}"

data=$(mktemp -d)
stop() { kill $(jobs -p) 2>/dev/null || true; wait; }
trap 'stop; rm -rf "$data"' EXIT
echo 'tls: {dir: certs}' >"$data/cluster.yaml"
"$KEYSPACE" certs --config "$data/cluster.yaml" --out "$data/certs" >/dev/null

up() { # FLAG...
	stop
	rm -rf "$data/cluster"
	taskset -c "$STORE_CPUS" "$KEYSPACE" up --config "$data/cluster.yaml" --dir "$data/cluster" --port "$PORT" "$@" &>"$data/up.log" &
	until "$KEYSPACE" status --dir "$data/cluster" --json 2>/dev/null | jq -e 'all(.shards[]; .healthy)' >/dev/null; do
		kill -0 $! || { cat "$data/up.log" && exit 1; }
		sleep 0.1
	done
}

follow() {
	rm -rf "$data/archive"
	taskset -c "$BACKUP_CPUS" "$KEYSPACE" backup --follow "$data/archive" --dir "$data/cluster" &>"$data/follow.log" &
}

drill() { # FLAG...
	rm -f "$data/report.json"
	taskset -c "$LOAD_CPUS" "$KEYSPACE" drill --dir "$data/cluster" --keep --scale "$SCALE" --duration 10s --seed "$RANDOM" \
		--cacert "$data/certs/ca.crt" --cert "$data/certs/client-kube-apiserver.crt" --key "$data/certs/client-kube-apiserver.key" \
		--json "$data/report.json" "$@" &>"$data/drill.log" || [[ -f $data/report.json ]] || { cat "$data/drill.log" && exit 1; }
}

cost() {
	for backup in true follow; do
		up && $backup
		drill --scenario whole-rollout --apiservers 2
		jq -r --arg backup "${backup/true/none}" '"cost, backup \($backup): \(.events_stored_and_delivered_per_s | round) events/s, \(.cpu_per_event_us | round) µs each, lease p99 \(.flows.leases.write_p99_ms) ms"' "$data/report.json"
	done
}

# A file's name has its own moment first and the one before it last. The archive was furthest behind just before each was saved.
lag() {
	up && follow
	drill --scenario pod-job
	find "$data/archive/pods" -name '*.changes' -printf '%T@ %f\n' | jq -Rrs '
		[scan("(\\S+) .*_(\\w+)(\\.\\d+)Z.changes") | (.[0] | tonumber) - (.[1] | strptime("%Y%m%dT%H%M%S") | mktime) - ("0" + .[2] | tonumber)]
		| "lag: at most \(max * 1000 | round) ms behind, in \(length) files"'
}

restore() {
	echo 'shards: [{name: default}]' >>"$data/cluster.yaml" # which then has all the memory
	up
	drill --scale 0.001 --duration 1s --other-objects "$OBJECTS"
	follow
	until "$KEYSPACE" verify "$data/archive" &>/dev/null; do sleep 1; done
	stop
	echo "restore: $OBJECTS objects in $(du -sm "$data/archive" | cut -f1) MiB"
	TIMEFORMAT='restore, reading: %1R s'
	time "$KEYSPACE" verify "$data/archive" &>/dev/null
	TIMEFORMAT='restore, extract: %1R s'
	time "$KEYSPACE" extract "$data/archive" "$data/backup" &>/dev/null
	TIMEFORMAT='restore, until healthy: %1R s'
	time up --restore "$data/backup"
}

(($#)) || set -- cost lag restore
for part; do $part; done

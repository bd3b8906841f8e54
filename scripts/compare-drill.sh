#!/usr/bin/env bash
# Plays the full-size drill against each store in turn, on this machine, with the
# store on one set of cores and the generator on another. Linux only.
#
#   scripts/compare-drill.sh [STORE...]     keyspace, etcd, etcd-split (default: all three)
#
# The settings are the variables below. It prints a line for each run, and leaves the
# reports in $OUT. It needs jq, taskset, and etcd 3.7 for the last two stores.
set -euo pipefail

cores=$(nproc)
: "${KEYSPACE:=bin/keyspace}"             # the drill
: "${STORE_KEYSPACE:=$KEYSPACE}"          # the store; set it to measure another build
: "${ETCD:=etcd}"
: "${STORE_CORES:=0-$((cores * 3 / 4 - 1))}"
: "${DRILL_CORES:=$((cores * 3 / 4))-$((cores - 1))}"
: "${DRILL_FLAGS:=--scale 1 --duration 60s}"
: "${RUNS:=3}"
: "${PORT:=23790}"                        # the first of 200
: "${OUT:=bin/compare-drill}"

pids=()
data=

stop_store() {
	if ((${#pids[@]})); then
		kill "${pids[@]}" 2>/dev/null || true
		wait "${pids[@]}" || true
	fi
	pids=()
	rm -rf "$data"
}
trap stop_store EXIT

start() { # LOG COMMAND...
	taskset -c "$STORE_CORES" "${@:2}" >>"$1" 2>&1 &
	pids+=($!)
}

# start_etcd runs three members with default settings, but for the largest quota that
# etcd recommends, so that it is not what stops the flood. It sets endpoints.
start_etcd() { # LOG FIRST_PORT
	local members=() clients=() i
	for i in 0 1 2; do
		members+=("m$i=http://127.0.0.1:$(($2 + 10 + i))")
		clients+=("http://127.0.0.1:$(($2 + i))")
	done
	for i in 0 1 2; do
		start "$1" "$ETCD" --name "m$i" --data-dir "$data/$2-$i" --log-level error --quota-backend-bytes $((8 << 30)) \
			--initial-cluster "$(IFS=,; echo "${members[*]}")" \
			--listen-peer-urls "${members[i]#*=}" --initial-advertise-peer-urls "${members[i]#*=}" \
			--listen-client-urls "${clients[i]}" --advertise-client-urls "${clients[i]}"
	done
	endpoints=$(IFS=,; echo "${clients[*]}")
}

play() { # STORE NAME
	local target
	data=$(mktemp -d)
	: >"$2.log"
	case $1 in
	keyspace)
		start "$2.log" "$STORE_KEYSPACE" up --dir "$data/cluster" --port "$PORT"
		target=(--dir "$data/cluster")
		;;
	etcd)
		start_etcd "$2.log" "$PORT"
		target=(--endpoints "$endpoints")
		;;
	etcd-split)
		start_etcd "$2.log" "$PORT"
		target=(--endpoints "$endpoints")
		start_etcd "$2.log" $((PORT + 100))
		target+=(--shard-endpoints "events=$endpoints")
		;;
	*)
		echo "unknown store $1: choose from keyspace, etcd and etcd-split" >&2
		exit 2
		;;
	esac
	sleep 5 # for the first elections
	rm -f "$2.json"
	# shellcheck disable=SC2086 # DRILL_FLAGS is a list of words
	taskset -c "$DRILL_CORES" "$KEYSPACE" drill "${target[@]}" --store-pids "$(IFS=,; echo "${pids[*]}")" --keep \
		--seed "$run" --json "$2.json" --html "$2.html" $DRILL_FLAGS >"$2.txt" 2>&1 || true # a store may fail the drill
	stop_store
	if [[ ! -f $2.json ]]; then
		tail "$2.txt" "$2.log" >&2
		exit 1
	fi
}

row() { printf '%-13s %8s %8s %8s %8s %9s %8s %8s %5s %6s %6s %6s %5s %8s %5s %s\n' "$@"; }

mkdir -p "$OUT"
(($#)) || set -- keyspace etcd etcd-split
echo "Store on cores $STORE_CORES, generator on $DRILL_CORES. Times are p99s, in ms."
row store events/s stored/s write delivery lease-ok% write delivery dead quiet% cores GB gen withheld gate verdict
for run in $(seq "$RUNS"); do
	for store; do
		play "$store" "$OUT/$store-$run"
		# shellcheck disable=SC2046 # one word for each column
		row "$store-$run" $(jq -r 'def tenths: . * 10 | round / 10;
			[(.events_stored_and_delivered_per_s | floor), (.flows.events.stored / .plan.flood_ns * 1e9 | floor),
			(.flows.events | .write_p99_ms, .delivery_p99_ms | tenths),
			(.flows.leases | (.success * 1e5 | floor / 1e3), (.write_p99_ms, .delivery_p99_ms | tenths)),
			.counts["nodes declared dead"] // 0, (.flows["quiet tenant"].success * 100 | tenths),
			(.store_cores, ([.seconds[] | [.store[]?.resident_bytes] | add] | max / 1e9), .generator_cores, .withheld_cores | tenths),
			(if .gate_held then "held" else "no" end), (if .passed then "pass" else "FAIL" end)] | @tsv' "$OUT/$store-$run.json")
	done
done

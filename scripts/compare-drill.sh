#!/usr/bin/env bash
# Plays loads against stores in turn, all with one load generator, and prints a line for each run.
#
#   scripts/compare-drill.sh [LOAD...]     the loads are listed in flags_of (default: rollout)
#
# The settings are the variables below. It leaves the reports in $OUT. It needs jq, and what
# `keyspace drill rig` needs: Linux, root, ip, tc and nft, and 32 cores for the full size.
set -euo pipefail

: "${KEYSPACE:=bin/keyspace}"        # the generator
: "${STORES:=$KEYSPACE etcd-split}"  # each is the path of a keyspace program, or etcd or etcd-split
: "${ETCD:=bin/etcd}"
: "${SEEDS:=1 2 3}"                  # a run for each
: "${DRILL_FLAGS:=}"                 # more flags for every run
: "${PORT:=23790}"                   # the first of 200, for the loads that are not on the rig
: "${OUT:=bin/compare-drill}"

flags_of() { # LOAD
	case $1 in
	rollout) echo --scenario whole-rollout ;;
	stripes) echo --shard events:stripes=3 ;;
	encrypted) echo --encrypted ;;
	1.38) echo --calls 1.38 ;;
	creates) echo --calls writes-only ;;
	no-pods) echo --scenario events-and-leases ;;
	flat-out) echo --scenario events-and-leases --flood 2 ;;
	256k-nodes) echo --scenario events-and-leases --nodes 256000 ;;
	tenth) echo --scenario events-and-leases --flood 0.1 --apiservers 2 ;;
	leases) echo --scenario events-and-leases --flood 0 --apiservers 0 ;;
	killed | paused) echo --scenario "event-leader-$1" ;;
	pod-job) echo --scenario pod-job --pod-rate 6667 ;;
	restart) echo --scenario apiservers-restarted ;;
	six-cores) echo --event-rate 100000 ;;
	six-cores-x6) echo --event-rate 600000 ;;
	stock-six) echo --event-rate 60000 ;;
	stock-twelve) echo --event-rate 75000 ;;
	stock-ordinary) echo --event-rate 2200 --nodes 6000 --pods-per-node 2 --pod-rate 100 --read-rate 20 ;;
	lossy-routers | sick-apiserver) echo --scenario "$1" ;;
	*)
		echo "there is no load named $1" >&2
		return 2
		;;
	esac
}

on_rig() { # STORE FLAG...
	local target=(--keyspace "$1")
	case $1 in
	etcd) target=(--etcd "$ETCD") ;;
	etcd-split) target=(--etcd "$ETCD" --split) ;;
	esac
	"$KEYSPACE" drill rig "${target[@]}" "${@:2}"
}

# start_keyspace and start_etcd start a store in $data on $cores, and set target to the drill's flags for it.
start_keyspace() { # PROGRAM
	taskset -c "$cores" "$1" up --config "$data/cluster.yaml" --dir "$data/cluster" --port "$PORT" &
	sleep 5 # for the first elections
	mapfile -t target < <("$1" status --dir "$data/cluster" --json | jq -r '
		"--endpoints=\(.endpoints | join(","))", "--store-pids=\([.shards[].replicas[].pid, .routers[].pid] | join(","))",
		(.shards[] | select(.name != "default") | "--shard-endpoints=\(.name)=\(.endpoints | join(","))")')
}

start_etcd() {
	local url=https://127.0.0.1 peer=("$data"/certs/peer-*.crt) tls=() side i
	for side in -- --peer-; do
		tls+=("${side}client-cert-auth" "${side}trusted-ca-file=$data/certs/ca.crt" "${side}cert-file=$peer" "${side}key-file=${peer%.crt}.key")
	done
	for i in 0 1 2; do
		taskset -c "$cores" "$ETCD" --name "etcd-$i" --data-dir "$data/etcd-$i" --log-level error --quota-backend-bytes $((8 << 30)) "${tls[@]}" \
			--{listen,advertise}-client-urls="$url:$((PORT + i))" --{listen,initial-advertise}-peer-urls="$url:$((PORT + 10 + i))" \
			--initial-cluster "etcd-0=$url:$((PORT + 10)),etcd-1=$url:$((PORT + 11)),etcd-2=$url:$((PORT + 12))" &
		target+=("--endpoints=$url:$((PORT + i))" "--store-pids=$!")
	done
	sleep 5
}

# on_cores gives the whole of a store that many cores, routers included, and the generator the rest.
on_cores() ( # COUNT STORE FLAG...
	data=$(mktemp -d) cores=0-$(($1 - 1)) target=()
	trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$data"' EXIT
	echo 'tls: {dir: certs}' >"$data/cluster.yaml"
	case $2 in
	etcd) "$KEYSPACE" certs --config "$data/cluster.yaml" --out "$data/certs" && start_etcd ;;
	etcd-split) echo 'this load is for one etcd, not etcd-split' && false ;;
	*) "$2" certs --config "$data/cluster.yaml" --out "$data/certs" && start_keyspace "$2" ;;
	esac || exit
	taskset -c "$1-$(($(nproc) - 1))" "$KEYSPACE" drill "${target[@]}" --keep --cacert "$data/certs/ca.crt" \
		--cert "$data/certs/client-kube-apiserver.crt" --key "$data/certs/client-kube-apiserver.key" --scale 1 "${@:3}"
)

play() { # LOAD STORE FLAG...
	case $1 in
	six-cores*) on_cores 6 "$2" --scenario events-and-leases --apiservers 0 "${@:3}" ;;
	stock-twelve) on_cores 12 "$2" --scenario stock-rollout "${@:3}" ;;
	stock-*) on_cores 6 "$2" --scenario stock-rollout "${@:3}" ;;
	*) on_rig "${@:2}" ;;
	esac
}

figures() { # REPORT
	jq -r 'def short: if . == null then "-" elif . >= 100 then round else . * 10 | round / 10 end;
		def percent: if . == null then "-" else . * 1e4 | floor / 100 end;
		.flows as $f | [(.events_stored_and_delivered_per_s, ($f.events.stored // 0) / .plan.flood_ns * 1e9,
			100 * (.counts["events stored by a get and a swap"] // 0) / ([$f.events.stored, 1] | max),
			$f["event gets"].write_p99_ms, ($f["gets and swaps"] // $f.events | .write_p50_ms, .write_p99_ms, .delivery_p99_ms), .cpu_per_event_us, $f["quiet tenant"].write_p99_ms | short),
		($f.pods.success | percent), ($f["restarted apiservers"].write_max_ms // $f["apiservers\u0027 pods"].delivery_p99_ms | short),
		($f.leases.success | percent), ($f.leases.write_p99_ms, $f.leases.delivery_p99_ms, .lease_cores,
			.store_cores, .generator_cores, $f.events.generator_lateness_p99_ms, .withheld_cores, .counts["wrong answers"] // 0 | short),
		(if .gate_held then "held" else "no" end), (if .passed then "pass" else "FAIL" end)] | @tsv' "$1"
}

(($#)) || set -- rollout
for load; do flags_of "$load" >/dev/null; done
mkdir -p "$OUT"
tr ' ' '\t' <<<'load store seed events/s stored/s patched% get median write delivery µs quiet pods% pod-watch leases% write delivery cores store gen late withheld wrong gate verdict'
for load; do
	for seed in $SEEDS; do
		for store in $STORES; do
			report=$OUT/$load-${store//\//_}-$seed
			rm -f "$report.json"
			# shellcheck disable=SC2046,SC2086 # these are lists of words
			play "$load" "$store" $(flags_of "$load") --seed "$seed" --json "$report.json" --html "$report.html" $DRILL_FLAGS >"$report.txt" 2>&1 || true # a store may fail the drill
			if [[ -f $report.json ]]; then
				printf '%s\t%s\t%s\t%s\n' "$load" "$store" "$seed" "$(figures "$report.json")"
			else
				printf '%s\t%s\t%s\tcould not be played: %s\n' "$load" "$store" "$seed" "$(tail -n 1 "$report.txt")"
				status=1
			fi
		done
	done
done
exit "${status:-0}"

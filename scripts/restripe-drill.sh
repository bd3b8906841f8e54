#!/usr/bin/env bash
# Changes the event shard's stripes in the middle of a flood, on three supervisors of this machine, and prints how writes fared.
#
#   scripts/restripe-drill.sh FROM TO EVENTS-PER-SECOND     with FROM equal to TO, it shows the same flood with no change
#
# It needs jq.
set -euo pipefail

: "${KEYSPACE:=bin/keyspace}"
: "${PORT:=23790}" # the first of 200
: "${DURATION:=45s}"
: "${AFTER:=true}" # a command that is given the cluster's directory
from=$1 to=$2 rate=$3 dir=$(mktemp -d) hosts=()
trap 'kill "${hosts[@]}"; wait; rm -r "$dir"' EXIT

cat >"$dir/cluster.yaml" <<EOF
port: $PORT
shards: [leases, {name: events, stripes: $from}]
machines: [{name: a, address: 127.0.0.1}, {name: b, address: 127.0.0.1}, {name: c, address: 127.0.0.1}]
EOF
"$KEYSPACE" plan "$dir/cluster.yaml" >/dev/null
for machine in a b c; do
	"$KEYSPACE" host --config "$dir/cluster.yaml" --machine $machine --dir "$dir/$machine" --init >"$dir/$machine.log" 2>&1 &
	hosts+=($!)
done
sleep 5

"$KEYSPACE" drill --cluster "$dir/cluster.yaml" --scale 0.02 --event-rate "$rate" --duration "$DURATION" --json "$dir/report.json" &
drill=$!
sleep 10 # the flood begins after about 6 s
sed -i "s/events, stripes: $from/events, stripes: $to/" "$dir/cluster.yaml"
"$KEYSPACE" apply --config "$dir/cluster.yaml" | grep -v ' will '
kill -0 $drill || echo "the flood ended before the change did"
wait $drill || true
$AFTER "$dir"
jq -c '{passed, errors, wrong} + (.flows | {events, leases} | map_values({offered, stored, refused, unknown, delivered, write_p99_ms, write_max_ms}))' "$dir/report.json"

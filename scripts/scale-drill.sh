#!/usr/bin/env bash
# Floods one-core stores with more events than they can take, and prints how many they store in a second.
#
#   scripts/scale-drill.sh [STORES:STRIPES:EVENTS-PER-SECOND...]
#
# It needs what wide-drill.sh does, and 32 cores for 12 stores. Routers and the generator get the same cores in every run.
set -euo pipefail

: "${ROUTERS:=4}" "${ROUTER_CORES:=12-24}" "${LOAD_CORES:=25-31}" "${SECONDS_EACH:=6}"
export ROUTER_CORES LOAD_CORES SECONDS_EACH
(($#)) || set -- 3:1:135000 12:4:380000
for size; do
	IFS=: read -r stores stripes rate <<<"$size"
	STORE_CORES=$(seq -s ' ' 0 $((stores - 1))) IDLE_AFTER=0 "$(dirname "$0")/wide-drill.sh" "$stripes" "$ROUTERS" "$rate" |
		jq -Rr "(fromjson | \"$stores stores: \(.stored / ($SECONDS_EACH + 2) | round) stored/s \(tojson)\")? // select(contains(\"idle\") | not)"
done

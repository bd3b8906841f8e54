# Sourced by the sabotage scripts, from the repository's root.
# With FIT=1 they only check that each patch still changes its file.
fit=${FIT:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
overlay=$scratch/overlay.json
missed=0

# remove WHAT FILE SED-SCRIPT writes $overlay, with which go builds a patched copy of FILE.
remove() {
	sed "$3" "$2" >"$scratch/patched.go"
	if cmp -s "$2" "$scratch/patched.go"; then
		echo "the patch that removes $1 no longer fits $2" >&2
		exit 2
	fi
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$2" "$scratch/patched.go" >"$overlay"
}

# judge WHAT OBJECTION looks for the objection in $scratch/output.
judge() {
	if caught=$(grep -m 1 -o "$2.*" "$scratch/output"); then
		printf 'without %s: %.170s\n' "$1" "$caught"
	else
		echo "without $1: NOT CAUGHT"
		missed=1
	fi
}

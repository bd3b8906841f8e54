# Sourced by the sabotage scripts, from the repository's root.
# With FIT=1 they only check that each patch still changes its file.
fit=${FIT:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
overlay=$scratch/overlay.json
missed=0

# remove WHAT FILE SUBSTITUTION... writes $overlay, with which go builds a patched copy of FILE.
remove() {
	what=$1 file=$2
	shift 2
	cp "$file" "$scratch/patched.go"
	for substitution; do
		mv "$scratch/patched.go" "$scratch/before.go"
		sed "$substitution" "$scratch/before.go" >"$scratch/patched.go"
		if cmp -s "$scratch/before.go" "$scratch/patched.go"; then
			echo "the patch that removes $what no longer fits $file" >&2
			exit 2
		fi
	done
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$file" "$scratch/patched.go" >"$overlay"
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

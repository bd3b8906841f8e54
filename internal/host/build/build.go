// Package build says which build of Keyspace a program or a process is.
package build

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"example.com/keyspace.git/internal/wire/version"
)

// release is set by `make dist`. Other builds take their version from the checkout.
var release string

const askTimeout = 2 * time.Second

// Header is in every reply of an admin server, with String.
const Header = "Keyspace-Build"

// An Info names a build. The zero Info is one that is too old to say.
type Info struct {
	Version string `json:"version"`
	// Protocol is what its processes speak. Those of two protocols refuse each other.
	Protocol int `json:"protocol"`
}

// This returns the running program's Info.
func This() Info {
	name := release
	if info, ok := debug.ReadBuildInfo(); ok {
		name = cmp.Or(name, info.Main.Version)
	}
	return Info{cmp.Or(name, "unknown"), int(version.Newest)}
}

// String is what `keyspace version` prints.
func String() string {
	this := This()
	return fmt.Sprintf("keyspace %s %s %s/%s protocol %d", this.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH, this.Protocol)
}

// Parse reads what String returned, in this build or another.
func Parse(text string) (info Info) {
	var skipped string
	_, _ = fmt.Sscanf(text, "keyspace %s %s %s protocol %d", &info.Version, &skipped, &skipped, &info.Protocol) // older builds end sooner
	return info
}

// Of runs a program file to ask for its Info.
func Of(program string) (Info, error) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, "version").Output()
	if err != nil {
		return Info{}, fmt.Errorf("%s does not run: %w", program, err)
	}
	if !strings.HasPrefix(string(out), "keyspace ") {
		return Info{}, fmt.Errorf("%s is not Keyspace", program)
	}
	return Parse(string(out)), nil
}

// Name describes the build for a person.
func (i Info) Name() string {
	if i.Protocol == 0 {
		return cmp.Or(i.Version, "an older build")
	}
	return fmt.Sprintf("%s (protocol %d)", i.Version, i.Protocol)
}

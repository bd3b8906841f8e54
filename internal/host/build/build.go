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
	// Protocol is the newest cluster version that it speaks, and OldestProtocol the oldest, if that is another.
	Protocol       version.Number `json:"protocol"`
	OldestProtocol version.Number `json:"oldest_protocol,omitempty"`
}

// This returns the running program's Info.
func This() Info {
	name := release
	if info, ok := debug.ReadBuildInfo(); ok {
		name = cmp.Or(name, info.Main.Version)
	}
	this := Info{Version: cmp.Or(name, "unknown"), Protocol: version.Newest}
	if version.Oldest != version.Newest {
		this.OldestProtocol = version.Oldest
	}
	return this
}

// Speaks returns the build's cluster versions.
func (i Info) Speaks() version.Span {
	return version.Span{Oldest: cmp.Or(i.OldestProtocol, i.Protocol), Newest: i.Protocol}
}

// TalksTo reports whether processes of two builds can connect.
func (i Info) TalksTo(other Info) bool {
	_, ok := i.Speaks().Common(other.Speaks())
	return ok
}

func (i Info) protocols() string {
	if i.OldestProtocol == 0 {
		return fmt.Sprintf("protocol %d", i.Protocol)
	}
	return fmt.Sprintf("protocol %d and %d", i.Protocol, i.OldestProtocol)
}

// String is what `keyspace version` prints.
func String() string {
	this := This()
	return fmt.Sprintf("keyspace %s %s %s/%s %s", this.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH, this.protocols())
}

// Parse reads what String returned, in this build or another.
func Parse(text string) (info Info) {
	var skipped string
	_, _ = fmt.Sscanf(text, "keyspace %s %s %s protocol %d and %d", &info.Version, &skipped, &skipped, &info.Protocol, &info.OldestProtocol) // it may end sooner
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
	return fmt.Sprintf("%s (%s)", i.Version, i.protocols())
}

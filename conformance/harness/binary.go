package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var (
	plainBinary  = sync.OnceValues(func() (string, error) { return build("") })
	faultsBinary = sync.OnceValues(func() (string, error) { return build("faults") })
)

// Binary returns the keyspace program, built from this checkout, with its
// fault switches if faults is set. KEYSPACE_BINARY names another build to test.
func Binary(t testing.TB, faults bool) string {
	t.Helper()
	if name := os.Getenv("KEYSPACE_BINARY"); name != "" {
		return name
	}
	binary := plainBinary
	if faults {
		binary = faultsBinary
	}
	name, err := binary()
	if err != nil {
		t.Fatal(err)
	}
	return name
}

var gatewayBinary = sync.OnceValues(func() (string, error) {
	return makeProgram("gateway", func(root, name string) error {
		return runIn(root, "go", "build", "-buildvcs=false", "-o", name, "./cmd/keyspace-gateway")
	})
})

// GatewayBinary returns the keyspace-gateway program, built from this checkout. KEYSPACE_GATEWAY_BINARY names another build to test.
func GatewayBinary(t testing.TB) string {
	t.Helper()
	if name := os.Getenv("KEYSPACE_GATEWAY_BINARY"); name != "" {
		return name
	}
	name, err := gatewayBinary()
	if err != nil {
		t.Fatal(err)
	}
	return name
}

// GatewayComparedUpTo returns a keyspace-gateway to which every release of Kubernetes after the given one is new.
func GatewayComparedUpTo(t testing.TB, release string) string {
	t.Helper()
	name, err := makeProgram("gateway-"+release, func(root, name string) error {
		link := "-X example.com/keyspace.git/internal/gateway/clearance.newestCompared=" + release
		return runIn(root, "go", "build", "-buildvcs=false", "-ldflags", link, "-o", name, "./cmd/keyspace-gateway")
	})
	if err != nil {
		t.Fatal(err)
	}
	return name
}

// build relies on the go command to leave the program alone while it is current.
func build(tags string) (string, error) {
	return makeProgram(tags, func(root, name string) error {
		return runIn(root, "go", "build", "-buildvcs=false", "-tags", tags, "-o", name, "./cmd/keyspace")
	})
}

// checkout returns the root of the repository.
var checkout = sync.OnceValues(func() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "example.com/keyspace.git").Output()
	if err != nil {
		return "", fmt.Errorf("find the keyspace module: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
})

// makeProgram has compile put a program in a folder of the checkout's bin. The lock is for test packages that run at once.
// Programs are built by the test's own release of Go, which is not the same in all modules.
func makeProgram(folder string, compile func(root, name string) error) (string, error) {
	root, err := checkout()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test", runtime.Version(), folder)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	name := filepath.Join(dir, "keyspace")
	return name, compile(root, name)
}

func runIn(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("build keyspace: %w\n%s", err, out)
	}
	return nil
}

package operate

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// Go takes only "localhost" in lower case for a name that needs no proxy.
func TestCommandsIgnoreAProxyForTheInternet(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.replace(`(?s)\nmachines:.*`, "\nmachines: [{name: a, address: LOCALHOST}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("a", "--init", "--insecure")
	f.waitReady()
	for _, args := range [][]string{{"status"}, {"purge-events", "shop"}} {
		cmd := exec.Command(f.Executable, append(args, "--config", f.ConfigFile)...)
		closed := fmt.Sprint("http://127.0.0.1:", f.Port+198)
		cmd.Env = append(os.Environ(), "HTTPS_PROXY="+closed, "HTTP_PROXY="+closed, "NO_PROXY=", "no_proxy=")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", args[0], err, out)
		}
	}
}

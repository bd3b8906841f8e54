package etcdapi

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestEtcdctl(t *testing.T) {
	if _, err := exec.LookPath("etcdctl"); err != nil {
		t.Skip("skipped: etcdctl is not on the PATH")
	}
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for shard, key := range map[string]string{"": podKey, "events": eventKey} {
		endpoints := cluster.Endpoints(shard)
		t.Run("port of "+shard, func(t *testing.T) {
			command := func(args string) *exec.Cmd {
				return exec.CommandContext(within(t), "etcdctl",
					strings.Fields("--command-timeout=1m --dial-timeout=1m --endpoints="+strings.Join(endpoints, ",")+" "+strings.ReplaceAll(args, "KEY", key))...)
			}
			run := func(args, input string, want ...string) string {
				t.Helper()
				cmd := command(args)
				cmd.Stdin = strings.NewReader(strings.ReplaceAll(input, "KEY", key))
				out, err := cmd.CombinedOutput()
				if err != nil {
					t.Fatalf("etcdctl %s: %v\n%s", args, err, out)
				}
				expectWords(t, string(out), want...)
				return string(out)
			}
			run("put KEY one", "", "OK")
			run("get KEY", "", key+"\none\n")
			run("txn", "value(\"KEY\") = \"one\"\n\nput KEY two\n\nget KEY\n\n", "SUCCESS")
			run("get --prefix KEY --keys-only", "", key)

			watch := command("watch KEY --rev=3")
			out, err := watch.StdoutPipe()
			must(t, err)
			must(t, watch.Start())
			var seen []string
			for lines := bufio.NewScanner(out); len(seen) < 3 && lines.Scan(); {
				seen = append(seen, lines.Text())
			}
			_, _ = watch.Process.Kill(), watch.Wait()
			expectWords(t, strings.Join(seen, " "), "PUT "+key+" two")

			run("del KEY", "", "1")
			id := strings.Fields(run("lease grant 600", "", "TTL(600s)"))[1]
			run("put KEY three --lease="+id, "", "OK")
			run("lease keep-alive --once "+id, "", "keepalived with TTL(600)")
			run("lease timetolive --keys "+id, "", key)
			run("lease list", "", id)
			run("lease revoke "+id, "", "revoked")
			run("get KEY --count-only -w fields", "", `"Count" : 0`)
			run("lock KEY echo held", "", "held")
			run("compact 1", "", "compacted revision 1")
			run("endpoint health --cluster", "", endpoints[0]+" is healthy", endpoints[1]+" is healthy")
			run("endpoint status", "", endpoints...)
			run("endpoint hashkv", "", endpoints...)
			run("member list", "", endpoints...)
			run("alarm list", "")
			run("defrag", "", "Finished")
		})
	}
}

package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// disableAuth is the manual's first step back after an import. A killed import's stand-by may take it at the same time.
func disableAuth(t *testing.T, endpoint string) {
	t.Helper()
	disable := func() error {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Username: "root", Password: "keyspace-import", Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		defer client.Close()
		_, err = client.AuthDisable(t.Context())
		return err
	}
	if disable() != nil {
		must(0, disable())(t)
	}
}

// importAndRestart imports an etcd, and then starts it again as a service manager would.
func importAndRestart(t *testing.T, cluster *harness.Cluster, endpoint string) (output string) {
	t.Helper()
	var restart func()
	output, err := command{args: []string{"import", "--from", endpoint, "--cut-over"}, atStop: func() {
		restart = harness.StopEtcd(endpoint, syscall.SIGKILL)
	}}.run(t, cluster)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	restart()
	return output
}

func expectNoUsers(t *testing.T, etcd *clientv3.Client) {
	t.Helper()
	if left := slices.Concat(must(etcd.UserList(t.Context()))(t).Users, must(etcd.RoleList(t.Context()))(t).Roles); len(left) > 0 {
		t.Errorf("etcd has the users and roles %q", left)
	}
}

func TestAnEtcdThatIsStartedAgainAfterAnImportServesNoOldKey(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	leased(t, cluster.Dial(nil, endpoint), 1, 600, "/a")
	importAndRestart(t, cluster, endpoint)
	must(cluster.Client("").Revoke(t.Context(), 1))(t)
	succeed(t, cluster, "import", "--from", endpoint) // which must not let the clients in

	old := cluster.Dial(nil, endpoint)
	_, get := old.Get(t.Context(), "/a")
	_, serializable := old.Get(t.Context(), "/a", clientv3.WithSerializable())
	_, keepAlive := old.KeepAliveOnce(t.Context(), 1)
	watched := <-old.Watch(t.Context(), "/a", clientv3.WithRev(1))
	for call, err := range map[string]error{"get": get, "serializable get": serializable, "keep-alive": keepAlive, "watch": watched.Err()} {
		if !strings.Contains(fmt.Sprint(err), rpctypes.ErrUserEmpty.Error()) {
			t.Errorf("a %s gave %v", call, err)
		}
	}

	if disableAuth(t, endpoint); single(old).writable(t) {
		t.Error("both stores take writes")
	}
	must(old.UserDelete(t.Context(), "root"))(t)
	must(old.RoleDelete(t.Context(), "keyspace-import"))(t)
	must(old.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}))(t)
	if expectNoUsers(t, old); must(old.Delete(t.Context(), "/a"))(t).Deleted != 1 {
		t.Error("the way back lost the key")
	}
}

func TestAnEtcdWithItsOwnUsersServesNoOldKeyAfterAnImport(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	must(old.Put(t.Context(), "/a", "old"))(t)
	must(old.UserAdd(t.Context(), "root", "theirs"))(t)
	failing, _ := failInFreeze(t, cluster, endpoint)
	refuse(t, cluster, "called off", "import", "--from", failing, "--cut-over")
	if output := importAndRestart(t, cluster, endpoint); !strings.Contains(output, "users of its own") {
		t.Errorf("the import did not tell:\n%s", output)
	}
	if roles := must(old.UserGet(t.Context(), "root"))(t).Roles; len(roles) > 0 {
		t.Errorf("the import gave their user the roles %q", roles)
	}
	var stale error
	if got, err := old.Get(t.Context(), "/a"); err == nil {
		stale = fmt.Errorf("it served %v", got.Kvs)
	}
	knownbug.Shows(t, "an etcd with users of its own that is started again after an import serves old keys", stale)
}

func TestALockoutThatComesAfterItsCallOffLocksNobodyOut(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	late := make(chan etcdCall, 1)
	member := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("AuthEnable") {
			late <- c
			return nil, errors.New("no answer")
		}
		return c.send(ctx)
	})
	refuse(t, cluster, "called off", "import", "--from", member, "--cut-over")
	_, _ = (<-late).send(t.Context()) // its effect counts
	old := cluster.Dial(nil, endpoint)
	must(old.Put(t.Context(), "/a", "x"))(t)
	expectNoUsers(t, old)
}

func TestARerunEndsTheLockoutOfAnImportWhoseMachineIsLost(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Authenticate") { // as only the stand-by does
			return nil, rpctypes.ErrGRPCTimeout
		}
		return c.send(ctx)
	})
	killAt(t, cluster, link, func(c etcdCall) bool { return c.is("AuthEnable") && must(c.send(t.Context()))(t) != nil }, "import", "--from")
	if _, err := old.Get(t.Context(), "/a"); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Fatalf("the command was not killed in its lockout: %v", err)
	}
	succeed(t, cluster, "import", "--from", endpoint)
	must(old.Put(t.Context(), "/a", "x"))(t)
	expectNoUsers(t, old)
}

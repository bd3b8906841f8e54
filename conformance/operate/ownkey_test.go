package operate

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/link"
)

func TestAPeerPassesOnlyForItsOwnMachine(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	g.foundWithSpare()
	g.apply()
	run(t, g.Cluster, "check", "--dir", filepath.Join(g.Dir, "a")) // for which replicas call each other as routers do
	cluster := g.file()
	to, from, router := cluster.Default().Replicas[0], cluster.Default().Replicas[1], cluster.Routers[0]
	spare := credentials(t, g.certs, "peer-d")
	for _, p := range cluster.Processes() {
		get(spare, p.AdminAddress, "/process") // which has it read the file
	}
	for _, hello := range []link.Hello{
		{Purpose: link.Raft, From: from.RaftID, FromAddress: from.Address},
		{Purpose: link.Snapshots, From: from.RaftID, FromAddress: from.Address},
		{Purpose: link.Writes, FromAddress: fmt.Sprintf("0 %q %q", router.ID, router.Machine.Name)},
	} {
		hello.Cluster, hello.Shard, hello.To = cluster.ID, "default", to.RaftID
		if _, err := link.Dial(patient(t), to.Address, spare, hello); err == nil || !strings.Contains(err.Error(), "machine d does not pass") {
			t.Errorf("with the key of d, %+v gave %v", hello, err)
		}
	}

	g.stop(to.Machine.Name)
	listener, err := tls.Listen("tcp", to.Address, spare)
	check(t, err)
	defer listener.Close()
	for range 20 { // its peers and a router all dial
		conn, err := listener.Accept()
		check(t, err)
		if conn.(*tls.Conn).HandshakeContext(patient(t)) == nil {
			t.Fatal("the key of d was taken for that of", to.Machine.Name)
		}
		_ = conn.Close()
	}
}

func TestAMachineDoesNotStartWithAnothersCertificate(t *testing.T) {
	t.Parallel()
	g := planWithTLS(t)
	for _, kind := range []string{".crt", ".key"} {
		write(t, filepath.Join(g.certs, "peer-c"+kind), read(t, filepath.Join(g.certs, "peer-a"+kind)))
	}
	refused(t, g.Cluster, "give c its own", "host", "--config", g.ConfigFile, "--dir", filepath.Join(g.Dir, "c"), "--machine", "c", "--init")
}

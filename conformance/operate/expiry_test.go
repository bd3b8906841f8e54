package operate

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
)

func authorityIn(t *testing.T, certs string) tls.Certificate {
	authority, err := tls.LoadX509KeyPair(filepath.Join(certs, "ca.crt"), filepath.Join(certs, "ca.key"))
	check(t, err)
	return authority
}

// peerUntil returns the credentials of a peer whose certificate ends at a given time.
func peerUntil(t *testing.T, certs string, end time.Time) *tls.Config {
	authority := authorityIn(t, certs)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "brief", OrganizationalUnit: []string{"keyspace-peer"}}, NotAfter: end}
	der, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	check(t, err)
	config := credentials(t, certs, "peer-local")
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	return config
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	c, certs := startTLS(t)
	cluster, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	endpoint, replica := c.Endpoints("")[0], cluster.Replica("leases-1")
	end := time.Now().Add(10 * time.Second).Truncate(time.Second)
	config, ended := peerUntil(t, certs, end), make(chan string, 3)

	watch, err := pb.NewWatchClient(c.Dial(config, endpoint).ActiveConnection()).Watch(t.Context(), grpc.WaitForReady(true))
	check(t, err)
	admin, err := tls.Dial("tcp", replica.AdminAddress, config)
	check(t, err)
	defer admin.Close()
	fmt.Fprint(admin, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
	_, err = http.ReadResponse(bufio.NewReader(admin), nil) //nolint:bodyclose // the connection is closed
	check(t, err)
	reads, err := link.Dial(t.Context(), replica.Address, config, link.Hello{Cluster: cluster.ID, Shard: "leases", To: replica.RaftID, Purpose: link.Reads})
	check(t, err)
	defer reads.Close()

	open := map[string]func() error{
		"etcd":  func() error { _, err := watch.Recv(); return err },
		"admin": func() error { _, err := io.Copy(io.Discard, admin); return errors.Join(err, io.EOF) },
		"link":  func() error { _, _, err := reads.Receive(); return err },
	}
	for port, receive := range open {
		go func() {
			for receive() == nil {
			}
			ended <- port
		}()
	}
	for late := time.After(time.Until(end) + harness.Patience/2); len(open) > 0; {
		select {
		case port := <-ended:
			if delete(open, port); time.Now().Before(end) {
				t.Errorf("the connection to the %s port ended before its certificate", port)
			}
		case <-late:
			t.Fatalf("connections have outlived their certificate: %v", open)
		}
	}
}

func TestTheEndOfAnAuthorityIsAnnounced(t *testing.T) {
	t.Parallel()
	c, certs := startTLS(t)
	authority, end := authorityIn(t, certs), time.Now().Add(24*time.Hour).Truncate(time.Second)
	authority.Leaf.NotAfter = end
	der, err := x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
	check(t, err)
	write(t, filepath.Join(certs, "ca.crt"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials(t, certs, "monitor-prometheus")}}
	want, page := fmt.Sprint("keyspace_certificate_expiry_timestamp_seconds ", float64(end.Unix())), "https://"+c.Status().Routers[0].Admin+"/metrics"
	for ctx, metrics := patient(t), []byte(nil); !strings.Contains(string(metrics), want); time.Sleep(100 * time.Millisecond) {
		check(t, ctx.Err())
		response, err := client.Get(page)
		check(t, err)
		metrics, err = io.ReadAll(response.Body)
		check(t, errors.Join(err, response.Body.Close()))
	}

	expectWords(t, run(t, c, "certs", "--config", c.ConfigFile, "--out", certs, "--renew"), "the authority ends on")
	if got := credentials(t, certs, "peer-local").Certificates[0].Leaf.NotAfter; !got.Equal(end) {
		t.Errorf("a renewed certificate ends at %v, and its authority at %v", got, end)
	}
}

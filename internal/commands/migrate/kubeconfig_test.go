package migrate

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAKubeconfigReachesItsApiserverOrSaysWhyNot(t *testing.T) {
	const token = "the-secret"
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+token {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	dir := t.TempDir()
	write := func(name, content string) string {
		file := filepath.Join(dir, name)
		err := os.WriteFile(file, []byte(content), 0o600)
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	write("ca.crt", string(authority))
	write("token", token+"\n")
	at := fmt.Sprintf("server: %q", server.URL)
	trusted, user := at+", certificate-authority: ca.crt", "token: "+token
	for _, c := range []struct{ cluster, user, failure string }{
		{trusted, user, ""},
		{at + ", certificate-authority-data: " + base64.StdEncoding.EncodeToString(authority), "tokenFile: token", ""},
		{at + ", insecure-skip-tls-verify: true", user, ""},
		{at, user, "unknown authority"},
		{trusted + ", tls-server-name: other.invalid", user, "other.invalid"},
		{trusted, "", "401"},
		{trusted, "tokenFile: absent", "no such file"},
		{trusted, "client-certificate: ca.crt", "its credentials"},
		{trusted, "exec: {command: login}", "credential plugin"},
		{trusted, "token: [" + token + "]", "not a kubeconfig"},
		{strings.Replace(at, "https", "http", 1), user, "without TLS"},
		{"", user, "names no server"},
	} {
		const config = "current-context: b\ncontexts: [{name: b, context: {cluster: b, user: b}}, {name: a, context: {cluster: a, user: a}}]\n" +
			"clusters: [{name: b, cluster: {%s}}, {name: a, cluster: {}}]\nusers: [{name: b, user: {%s}}, {name: a, user: {token: other}}]"
		client, err := readKubeconfig(write("kubeconfig", fmt.Sprintf(config, c.cluster, c.user)))
		if err == nil {
			_, err = client.fetch(t.Context(), "/apis", "")
		}
		if (err == nil) != (c.failure == "") || !strings.Contains(fmt.Sprint(err), c.failure) || strings.Contains(fmt.Sprint(err), token) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

package archive

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/commands/backup"
)

func TestAVersionedBucketNeedsARuleThatExpiresOldVersions(t *testing.T) {
	const expires = "<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>"
	rule := func(status, filter, action string) string {
		return fmt.Sprintf("<LifecycleConfiguration><Rule><Status>%s</Status><Filter>%s</Filter>%s</Rule></LifecycleConfiguration>", status, filter, action)
	}
	failure := func(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
	for name, c := range map[string]struct {
		version, rules string
		frees          bool
	}{
		"no versions":           {"", failure("AccessDenied"), true},
		"a rule for all":        {"v1", rule("Enabled", "", expires), true},
		"a rule for the prefix": {"v1", rule("Enabled", "<Prefix>archive/</Prefix>", expires), true},
		"no rule":               {"v1", failure("NoSuchLifecycleConfiguration"), false},
		"hidden rules":          {"v1", failure("AccessDenied"), false},
		"a rule that is off":    {"v1", rule("Disabled", "", expires), false},
		"another prefix":        {"v1", rule("Enabled", "<Prefix>archive/pods/</Prefix>", expires), false},
		"a rule for a tag":      {"v1", rule("Enabled", "<Tag><Key>a</Key><Value>b</Value></Tag>", expires), false},
		"another action":        {"v1", rule("Enabled", "", "<Expiration><Days>7</Days></Expiration>"), false},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.Method == http.MethodPut {
					w.Header().Set("X-Amz-Version-Id", c.version)
					return
				}
				if strings.HasPrefix(c.rules, "<Error>") {
					w.WriteHeader(http.StatusForbidden)
				}
				fmt.Fprint(w, c.rules)
			}))
			defer server.Close()
			for variable, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
				t.Setenv(variable, value)
			}
			storage, err := openBucket("s3://backups/archive")
			if err == nil {
				err = storage.Save(t.Context(), "file", backup.Writing(nil))
			}
			if err != nil {
				t.Fatal(err)
			}
			err = storage.CheckRemovals(t.Context())
			if (err == nil) != c.frees || err != nil && !strings.Contains(err.Error(), `prefix "archive/" with NoncurrentVersionExpiration`) {
				t.Errorf("got %v", err)
			}
		})
	}
}

package kubernetes

import (
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/version"

	"example.com/keyspace.git/conformance/harness"
)

// TestDirectThroughAnUpgradeOfKubernetes has apiservers that emulate the release before their own, as in the first step of an upgrade.
// To an "older" gateway, which was compared only up to that release, they are of the next one.
func TestDirectThroughAnUpgradeOfKubernetes(t *testing.T) {
	needKubernetes(t)
	release := installedRelease(t)
	if !release.AtLeast(version.MajorMinor(1, 33)) {
		t.Skip("skipped: an apiserver tells its own release from the emulated one only from 1.33 on")
	}
	t.Parallel()
	before := release.SubtractMinor(1).String()
	current, older, accept := harness.GatewayBinary(t), harness.GatewayComparedUpTo(t, before), "--direct-accept-release="+release.String()
	d := startDirectTestOn(t, harness.Start(t, harness.Options{}), "--emulated-version="+before) // which waits for direct writes
	d.run(t, "create clusterrole series --verb create,patch --resource events.events.k8s.io")
	d.run(t, "create clusterrolebinding series --clusterrole series --group system:nodes")
	eventually(t, patience, "the role to count", func() bool {
		return d.command(d.plane.apiservers[0], d.admin, "auth can-i patch events.events.k8s.io --as system:node:any --as-group system:nodes").Run() == nil
	})
	gatewayFlags := d.gateway.args

	// check runs the command with the running gateway's flags, whose ports are taken. It expects so many lines to match.
	check := func(t *testing.T, program, apiserver string, flags []string, passes bool, lines int, pattern string) {
		t.Helper()
		out, err := exec.Command(program, slices.Concat([]string{"check", apiserver}, gatewayFlags, flags)...).CombinedOutput()
		if (err == nil) != passes || len(regexp.MustCompile("(?m)"+pattern).FindAll(out, -1)) != lines {
			t.Errorf("got %v, and want %d lines with %q:\n%s", err, lines, pattern, out)
		}
	}
	const allWrites, direct = 6, ` direct$`
	first := d.plane.apiservers[0]

	t.Run("Check", func(t *testing.T) {
		check(t, current, first, nil, true, allWrites, direct)
		check(t, older, first, nil, false, allWrites, "forwarded: .*"+accept)
		check(t, older, first, []string{accept}, true, allWrites, direct)
		check(t, older, first, []string{"--direct-accept-release=" + release.AddMinor(1).String()}, false, 1, "so it can accept "+release.String())
		check(t, current, "https://127.0.0.1:"+freePort(t), nil, false, 1, "could not use this apiserver")
		leases, err := d.plane.client(0, adminToken).CoordinationV1().Leases(core.NamespaceNodeLease).List(t.Context(), metav1.ListOptions{})
		must(t, err)
		if len(leases.Items) != 1 {
			t.Errorf("a made-up node has left its Lease: %v", leases.Items)
		}
	})

	t.Run("AnOlderGateway", func(t *testing.T) {
		must(t, d.gateway.Kill())
		d.plane.gatewayProgram = older
		d.startGateway()
		d.gateway.awaitLog(t, accept)
		d.awaitWays(t, "forwarded", "forwarded")
		must(t, d.gateway.Kill())
		d.plane.gatewayFlags = append(d.plane.gatewayFlags, accept)
		d.startGateway()
		d.awaitWays(t, "direct", "direct")
	})

	// The policy stands in for a rule that a new release has built in. It covers only the probes' namespace, so the gateway has no objection to the policy itself.
	t.Run("ANewRuleForNodes", func(t *testing.T) {
		const api = "apiVersion: admissionregistration.k8s.io/v1, metadata: {name: NAME}, "
		policy := strings.NewReplacer("NAME", "own-events", "'false'", `"!('system:nodes' in request.userInfo.groups) || request.userInfo.username.endsWith(object.source.host)"`).
			Replace(denyEvents(api, "namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: kube-public}}"))
		d.run(t, "create --validate=false -f "+d.file("own-events.yaml", policy))
		eventually(t, patience, "the policy to count", func() bool {
			event := newEvent(metav1.NamespacePublic)
			event.Source.Host = "other"
			_, err := d.plane.client(0, kubeletToken).CoreV1().Events(event.Namespace).Create(t.Context(), event, metav1.CreateOptions{})
			return strings.Contains(fmt.Sprint(err), "own-events")
		})
		check(t, older, first, []string{accept}, false, 2, `^(create|patch) events +forwarded: .*as a made-up node: .*422`)
	})
}

func installedRelease(t *testing.T) *version.Version {
	out, err := exec.Command("kube-apiserver", "--version").Output()
	must(t, err)
	release, err := version.ParseMajorMinor(strings.Fields(string(out))[1]) // as in "Kubernetes v1.34.3"
	must(t, err)
	return release
}

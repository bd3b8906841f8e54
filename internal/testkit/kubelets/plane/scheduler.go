package plane

import (
	"fmt"
	"os"
)

// The scheduler is tuned as for a large cluster. Its default spreading looks at every pod of the cluster for each one that it places.
const schedulerConfig = `apiVersion: kubescheduler.config.k8s.io/v1
kind: KubeSchedulerConfiguration
clientConnection: {kubeconfig: %q, qps: %d, burst: %d}
leaderElection: {leaderElect: %t}
percentageOfNodesToScore: 1
profiles: [{plugins: {multiPoint: {disabled: [{name: PodTopologySpread}]}%s}}]
`

// withoutScores has the scheduler take the first node that fits, and go on from there for the next pod. Otherwise it looks for 1% of all nodes.
// A part's pods fit only its own, so among 30 parts it would try 18,000 of 60,000 nodes, and place 46 pods a second in place of 800.
const withoutScores = `, preScore: {disabled: [{name: "*"}]}, score: {disabled: [{name: "*"}]}`

// schedulerCommand also writes the scheduler's file, which has this machine's path of the kit.
func (k *Kit) schedulerCommand(elected bool, morePlugins string) ([]string, error) {
	file := k.path("scheduler.yaml")
	config := fmt.Appendf(nil, schedulerConfig, k.kubeconfigOf(schedulerUser), controllerCalls, 2*controllerCalls, elected, morePlugins)
	return []string{"kube-scheduler", "--config=" + file, "--secure-port=0"}, os.WriteFile(file, config, 0o600)
}

package plan

// Calls says whose requests a drill makes.
type Calls string

const (
	// Kubernetes134 is what kube-apiserver sends from 1.34 to 1.37. The update of an Event or of a pod's
	// status is a linearizable get and then a swap. Each apiserver watches every resource but Events.
	Kubernetes134 Calls = "1.34"
	// Kubernetes138 differs for every resource but Events. Watches leave out previous values, and a swap
	// reads nothing if it fails. A get asks only for the store's revision, and waits for the watch to reach it.
	Kubernetes138 Calls = "1.38"
	// WritesOnly has no gets and no apiservers. Most Events are new, and each node watches its own pods on the store.
	WritesOnly Calls = "writes-only"
)

// PatchShare is the share of a crash loop's Event writes that repeat an earlier Event, and so update it.
const PatchShare = 0.9

// Cached lists the resources that an apiserver keeps in memory, and so watches.
func Cached() []Resource { return []Resource{Leases, Pods, Nodes, ConfigMaps} }

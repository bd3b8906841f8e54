package objects

// A Kind is the size and the text of one sort of object. A value is the head,
// then as much of the repeated text as its size needs.
type Kind struct {
	minBytes, maxBytes int
	head, repeated     string
}

// In a Kind's text, each of these stands for eight random characters.
const (
	freshWord   = '#' // drawn for each value, as UIDs, names and times are
	variantWord = '%' // shared by the values of one application, as image names are
)

// Lease is a node's liveness lease.
func Lease() Kind {
	return Kind{
		minBytes: 540, maxBytes: 540,
		head: "k8s\x00\n\x1f\n\x16coordination.k8s.io/v1\x12\x05Lease\x12\n###\x12\x00\x1a\x0fkube-node-lease\"\x00*$#####2\x008\x00B#" +
			"j\n\x04Node\x1a###\"$#####*\x02v1\x8a\x01\n\x07kubelet\x12\x06Update\x1a\x16coordination.k8s.io/v1\"#2\x08FieldsV1:" +
			`{"f:metadata":{"f:ownerReferences":{".":{},"k:{\"uid\":\"####\"}":{}}},` +
			`"f:spec":{"f:holderIdentity":{},"f:leaseDurationSeconds":{},"f:renewTime":{}}}`,
		repeated: "B\x00\x12###\x10(\"#",
	}
}

// Event is what a kubelet reports about a crash-looping pod.
func Event() Kind {
	return Kind{
		minBytes: 610, maxBytes: 780,
		head: "k8s\x00\n\x0b\n\x02v1\x12\x05Event\x12\n%-##.##\x12\x00\x1a%\"\x00*$#####2\x008\x00B#" +
			"\x8a\x01\n\x07kubelet\x12\x06Update\x1a\x02v1\"#2\x08FieldsV1:" +
			`{"f:count":{},"f:firstTimestamp":{},"f:involvedObject":{},"f:lastTimestamp":{},"f:message":{},"f:reason":{},` +
			`"f:reportingComponent":{},"f:source":{"f:component":{},"f:host":{}},"f:type":{}}` +
			"\x12\n\x03Pod\x12%\x1a%-##\"$#####*\x02v12#:spec.containers{%}\x1a\x07BackOff*\n\x07kubelet\x12###2#:#J\x07Warning\"",
		repeated: "Back-off restarting failed container % in pod %-##_%(#####) ",
	}
}

// Pod is a running pod with two containers.
func Pod() Kind {
	return Kind{
		minBytes: 6800, maxBytes: 7200,
		head: "k8s\x00\n\t\n\x02v1\x12\x03Pod\x12\n%-##\x12%-\x1a%\"\x00*$#####2\x008\x00B#Z\n\x11pod-template-hash\x12%" +
			"j\n\nReplicaSet\x1a%-%\"$%%%%%*\x07apps/v1\x8a\x01\n\x17kube-controller-manager\x12\x06Update\x1a\x02v1\"#2\x08FieldsV1:",
		repeated: `"k:{\"name\":\"%\"}":{".":{},"f:env":{"k:{\"name\":\"%%\"}":{".":{},"f:name":{},"f:value":{}}},"f:image":{},` +
			`"f:livenessProbe":{"f:httpGet":{},"f:periodSeconds":{}},"f:resources":{"f:limits":{"f:cpu":{},"f:memory":{}}}}` +
			"\x12%/%@sha256:%%%%%%%%:\n##\x12####J\n\x10kube-api-access-#\x1a/var/run/secrets/kubernetes.io/serviceaccount" +
			"\x12\n\x05Ready\x12\x04True\"#B\x0dcontainerd://########\x12#2##",
	}
}

// Node is a node's status, with its list of images.
func Node() Kind {
	return Kind{
		minBytes: 6000, maxBytes: 6400,
		head: "k8s\x00\n\n\n\x02v1\x12\x04Node\x12\n###\x12\x00\x1a\x00\"\x00*$#####2\x008\x00B#Z\n\x16kubernetes.io/hostname\x12###" +
			"\x8a\x01\n\x07kubelet\x12\x06Update\x1a\x02v1\"#2\x08FieldsV1:" +
			`{"f:status":{"f:allocatable":{"f:cpu":{},"f:memory":{}},"f:conditions":{"k:{\"type\":\"Ready\"}":{"f:lastHeartbeatTime":{}}}}}` +
			"\"\n\x05Ready\x12\x04True\x1a#\"#*\x0cKubeletReady2\x1fkubelet is posting ready status:\n####\x12#####\x1a#####",
		repeated: "B\n%.%/%/%@sha256:########\n%.%/%/%:v%\x10#",
	}
}

package plane

import (
	"context"
	"net"
	"slices"
	"time"

	"k8s.io/client-go/kubernetes"
)

// dialLimit is how long a machine that is cut off holds up a dial.
const dialLimit = 5 * time.Second

// dialAnyAPIServer tries the given apiserver, and then the shared ones from the last on, since a fault strikes the first. All have one certificate.
func (s Servers) dialAnyAPIServer(ctx context.Context, network, preferred string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialLimit}
	connection, err := dialer.DialContext(ctx, network, preferred)
	for _, other := range slices.Backward(s.ForNodes()) {
		if err != nil && other.String() != preferred {
			connection, err = dialer.DialContext(ctx, network, other.String())
		}
	}
	return connection, err
}

// Observer is an Admin that turns to another apiserver while its own takes no connection.
func (k *Kit) Observer(apiserver Address) (*kubernetes.Clientset, error) {
	config := clientConfig(apiserver, k.adminTLS())
	config.Dial = k.dialAnyAPIServer
	return kubernetes.NewForConfig(config)
}

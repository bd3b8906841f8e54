package fleet

import (
	"net/http"

	"k8s.io/apimachinery/pkg/runtime"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/transport"
)

// Credentials are a program's certificate or its token, with the authority that it trusts.
type Credentials struct {
	TLS   rest.TLSClientConfig
	Token string
}

// An Identity has the credentials of a node's programs.
type Identity struct {
	Kubelet                Credentials
	ProxyToken, AgentToken string // if the node has pods
}

func (i Identity) ofPod(token string) Credentials {
	return Credentials{rest.TLSClientConfig{CAFile: i.Kubelet.TLS.CAFile, ServerName: i.Kubelet.TLS.ServerName}, token}
}

// A callRate is a client's own limit on its calls.
type callRate struct {
	perSecond float32
	burst     int
}

// The programs' defaults. A kubelet has no limit on its Lease and its Node's status.
var (
	noLimit     = callRate{perSecond: -1}
	kubeletRate = callRate{50, 100}
	proxyRate   = callRate{5, 10}
)

// A connection is that of one program on a node.
type connection struct {
	config rest.Config
	client *http.Client
	close  func()
}

func (c *Crew) connect(program string, as Credentials) (*connection, error) {
	secured, err := rest.TLSConfigFor(&rest.Config{TLSClientConfig: as.TLS})
	if err != nil {
		return nil, err
	}
	config := rest.Config{Host: "https://" + c.Fronts[0].Address, QPS: noLimit.perSecond, ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf}}
	if c.JSON {
		config.ContentType = runtime.ContentTypeJSON
	}
	if c.HTTP1 {
		secured.NextProtos = []string{"http/1.1"}
	}
	sockets := utilnet.SetTransportDefaults(&http.Transport{TLSClientConfig: secured, DialContext: c.balancer.dial})
	client := &http.Client{Transport: transport.NewUserAgentRoundTripper(program+"/drill", notingTransport{sockets})}
	if as.Token != "" {
		client.Transport = transport.NewBearerAuthRoundTripper(as.Token, client.Transport)
	}
	return &connection{config, client, sockets.CloseIdleConnections}, nil
}

func (c *connection) core(rate callRate) (*coreclient.CoreV1Client, error) {
	config := c.config
	config.QPS, config.Burst = rate.perSecond, rate.burst
	return coreclient.NewForConfigAndClient(&config, c.client)
}

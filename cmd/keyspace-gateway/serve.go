package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/keyspace.git/internal/gateway"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/host/adminserver"
	"example.com/keyspace.git/internal/host/pulse"
	"example.com/keyspace.git/internal/host/share"
)

// A collection visits every connection and watch, and delays Leases while it lasts. This makes them rare, where memory allows.
const gcPercent = 400

// mostHugeBytes holds the heap of 30,000 nodes.
const mostHugeBytes = 4 << 30

type serveOptions struct {
	gateway.Options
	listen, metricsListen string
	tlsMinVersion         string
	tlsCipherSuites       []string
	direct                directFlags
}

func serveCommand() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:   "keyspace-gateway",
		Short: "Forward nodes' requests to the apiservers, so that no flood of Events delays their Leases",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)); !pulse.Watched() {
				return supervise(cmd.Context(), o.Log)
			}
			return o.run(cmd)
		},
	}
	o.addFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	return cmd
}

// addFlags also serves the check command, so that it can be given a gateway's whole command line.
func (o *serveOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	required := func(value *string, name, usage string) {
		flags.StringVar(value, name, "", usage)
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	flags.StringVar(&o.listen, "listen", "", "the address that nodes connect to, such as :6444")
	required(&o.Files.Kubeconfig, "kubeconfig", "names an apiserver, its authority, and the user as whom the gateway asks its own questions")
	required(&o.Files.Cert, "tls-cert-file", "the certificate that nodes are shown")
	required(&o.Files.Key, "tls-private-key-file", "the key of --tls-cert-file")
	required(&o.Files.ClientCA, "client-ca-file", "the authorities of callers' certificates: the apiservers' own --client-ca-file")
	required(&o.Files.ProxyCert, "proxy-client-cert-file", "the certificate by which apiservers know the gateway for a front proxy")
	required(&o.Files.ProxyKey, "proxy-client-key-file", "the key of --proxy-client-cert-file")
	flags.StringVar(&o.tlsMinVersion, "tls-min-version", "VersionTLS12", "the oldest TLS that callers may use: VersionTLS12 or VersionTLS13")
	flags.StringSliceVar(&o.tlsCipherSuites, "tls-cipher-suites", nil, "the ciphers of TLS 1.2, named as for kube-apiserver (default: those with ECDHE, and GCM or ChaCha20)")
	flags.StringSliceVar(&o.APIServers, "apiservers", nil, "the URLs of the apiservers (default: the kubeconfig's server)")
	flags.StringSliceVar(&o.LeaseAPIServers, "lease-apiservers", nil, "the URLs of apiservers that are kept for nodes' Leases")
	flags.StringVar(&o.metricsListen, "metrics-listen", "", "an address at which to serve /metrics, /livez and /readyz, without TLS")
	flags.DurationVar(&o.ShutdownDelay, "shutdown-delay-duration", 5*time.Second, "how long to go on serving after a signal, while /readyz fails, so that load balancers can notice")
	o.direct.add(cmd)
}

func (o *serveOptions) run(cmd *cobra.Command) error {
	if _, _, err := net.SplitHostPort(o.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	limitLibraryLog(o.Log)
	memory, err := share.MachineMemory()
	if err != nil {
		return fmt.Errorf("find how much memory there is: %w", err)
	}
	if o.TLS, err = front.ParseTLSPolicy(o.tlsMinVersion, o.tlsCipherSuites); err != nil {
		return err
	}
	if o.Direct, err = o.direct.options(); err != nil {
		return err
	}
	if o.Direct != nil {
		o.Audit, err = auditlog.Open(&o.direct.audit)
		if err != nil {
			return fmt.Errorf("open the audit log: %w", err)
		}
		defer o.Audit.Close()
	}
	o.Memory = min(memory/10*9, debug.SetMemoryLimit(-1)) // which is GOMEMLIMIT
	debug.SetMemoryLimit(o.Memory)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	useHugePages(min(o.Memory/4, mostHugeBytes))
	o.Pulse = pulse.InheritedSaying()
	// A signal to the whole group comes a second time from the parent, and must not cut the shutdown short.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)

	var address net.Addr
	listen := func() (net.Listener, error) {
		listener, err := net.Listen("tcp", o.listen)
		if err == nil {
			address = listener.Addr()
		}
		return listener, err
	}
	g, err := gateway.Start(listen, o.Options)
	if err != nil {
		return err
	}
	if o.metricsListen != "" {
		routes, registry := adminserver.Routes()
		g.Register(registry)
		routes.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
		routes.HandleFunc("GET /readyz", g.Readyz)
		server, err := adminserver.Serve(o.metricsListen, routes, nil, o.Log)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		defer server.Close()
	}
	o.Log.Info("serving", "address", address, "pid", os.Getpid())
	<-cmd.Context().Done()
	g.Shutdown()
	return nil
}

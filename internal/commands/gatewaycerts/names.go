package gatewaycerts

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// apiserverCertificate is kubeadm's name for the certificate that an apiserver shows.
const apiserverCertificate = "apiserver.crt"

// serviceNames are those by which pods call the kubernetes Service, if the cluster has the usual domain.
var serviceNames = []string{"kubernetes", "kubernetes.default", "kubernetes.default.svc", "kubernetes.default.svc.cluster.local"}

// servingNames returns the names and addresses for the certificate that callers are shown. Most pods check the Service's address,
// which differs between clusters. The apiserver's certificate has it, so a renewal that takes it from there cannot forget it.
func (o Options) servingNames() ([]string, error) {
	names := slices.Concat(o.Hosts, serviceNames)
	if !o.lacks(apiserverCertificate) {
		file := filepath.Join(o.PKI, apiserverCertificate)
		more, err := namesIn(file)
		if err != nil {
			return nil, fmt.Errorf("read the apiserver's names from %s: %w", file, err)
		}
		names = append(names, more...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func namesIn(file string) ([]string, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, errors.New("it is not in PEM form")
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	names := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		names = append(names, address.String())
	}
	return names, nil
}

// Package newest tests Keyspace with the libraries of a release of Kubernetes that is newer than those it is built from.
// They need the release of Go that Keyspace's own releases are built with, so `make test-newest` runs these tests with that.
//
// No kube-apiserver of that release takes part.
package newest

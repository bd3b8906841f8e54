# Needs only Go and make. `make test-all` also needs the C compiler that Go's race detector uses.

MODULES := . conformance conformance/kubernetes
# Releases are built with this Go, whose TLS takes ML-DSA keys. conformance/newest needs it too. The go command downloads it.
# deploy/Containerfile names the same release. `make build` and `make test` use the installed Go.
RELEASE_GO := go1.27.5
NEWEST := cd conformance/newest && export GOTOOLCHAIN=$(RELEASE_GO) &&
VERSION ?= $(shell git describe --tags --always --dirty)
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
LINT_VERSION := v2.15.0
LINT = $(CURDIR)/bin/lint-$(LINT_VERSION)/golangci-lint
# The linter reads no later Go than the one that has built it.
NEWEST_LINT = $(CURDIR)/bin/lint-$(LINT_VERSION)-$(RELEASE_GO)/golangci-lint

# $(call each,COMMAND) runs COMMAND in each of the MODULES, and fails if any run does.
each = status=0; for module in $(MODULES); do (cd $$module && $(1)) || status=1; done; exit $$status

.PHONY: build compare peak test test-all test-programs newest-programs test-conformance test-operate test-simulations test-packages test-kubernetes test-newest test-faults test-long test-machines test-promise vet lint lint-newest cross dist manual clean

build:
	go build -o bin/ ./cmd/...

# Times Keyspace beside etcd. COMPARE takes flags, such as -tls or -only peak.
compare: build bin/etcd
	go -C conformance build -o ../bin/compare ./compare
	bin/compare $(COMPARE)

# Holds one shard flat out with each kind of write, beside lease renewals. It is sized for 32 cores.
peak: build
	go -C conformance build -o ../bin/compare ./compare
	bin/compare -sustain 60s -routers 6 -cores 24 $(COMPARE)

# The conformance tests run the program as a subprocess, whose changes go test's cache cannot see.
# There the race detector sees only the clients. Those of the fault tests keep to a fixed rate, which
# it makes too much for two cores, so it checks them in one test.
TEST := go test -count=1 -timeout 30m
# With fewer than four cores, packages that run clusters take turns, since the loads of two would starve each other.
IN_TURN := $(if $(filter 1 2 3,$(shell nproc 2>/dev/null)),-p 1)

# The packages' own tests, and then real clusters: beside etcd, and killed under load. Two cores take under ten minutes.
# The test of `go install` compiles every dependency again, which takes two cores minutes, so only test-packages runs it.
test:
	$(TEST) -skip TestGoInstall ./...
	cd conformance && $(TEST) ./differential && $(TEST) ./faults -run EverythingIsKilled

# Its parts starve each other if they share cores. .ci/run has them side by side on cores of their own.
test-all: test-programs test-simulations test-packages test-kubernetes test-newest test-faults test-conformance test-operate

# Builds what the conformance tests run, which they would otherwise do beside each other's clusters.
test-programs:
	cd conformance && $(TEST) ./harness

# The same for test-newest, whose programs are built with the RELEASE_GO.
newest-programs:
	$(NEWEST) $(TEST) -run MLDSA . example.com/keyspace.git/internal/gateway/objects

# Several packages run at once, so each has fewer clusters than there are cores.
test-conformance:
	cd conformance && $(TEST) $(or $(IN_TURN),-parallel 8) -race $$(go list ./... | grep -vE '/(faults|harness|operate)$$')

test-operate:
	cd conformance && $(TEST) -race ./operate

# These can keep every core busy, on simulated clocks. Beside them, tests on real clocks starve.
SIMULATIONS := internal/testkit/simulation internal/cluster/admission internal/cluster/controller
test-simulations:
	$(TEST) -race $(SIMULATIONS:%=./%)

test-packages:
	$(TEST) $(or $(IN_TURN),-p 4) -race $$(go list ./... | grep -v $(SIMULATIONS:%=-e '/%$$'))

test-kubernetes:
	cd conformance/kubernetes && $(TEST) -race ./...

# The storage suite and the gateway's comparisons, with the libraries of Kubernetes 1.38.
test-newest:
	$(NEWEST) $(TEST) . example.com/keyspace.git/internal/gateway/objects

test-faults:
	cd conformance && $(TEST) ./faults && $(TEST) -race ./faults -run EverythingIsKilled

# Every fault test that needs no network of its own, those of test-faults too, and then a few on servers that are built with the race detector.
RACES := $(CURDIR)/bin/test/races
test-long:
	cd conformance && $(TEST) ./faults -long -parallel 8
	cd conformance && $(TEST) -race ./faults -run EverythingIsKilled
	rm -rf $(RACES) && go build -race -tags faults -o $(RACES)/keyspace ./cmd/keyspace
	cd conformance && KEYSPACE_BINARY=$(RACES)/keyspace GORACE=log_path=$(RACES)/found \
		$(TEST) ./faults ./etcdapi -parallel 4 -run 'EverythingIsKilled|RoutersFail|LockServiceExcludes|LeasesOnTheUnifiedPort'
	@! cat $(RACES)/found.* 2>/dev/null

# Five machines with TLS, in network namespaces. It needs ip, tc and nft.
test-machines:
	cd conformance && $(TEST) ./faults -long -run Machines -exec 'unshare -rn'

# The lease promise at its own 100 ms, through real apiservers and at a router. It needs 32 idle cores.
test-promise:
	cd conformance/kubernetes && $(TEST) . -v -run 'TestPromise$$' -full
	cd conformance && $(TEST) ./drill -v -run LeasesKeepTheirPromise -idle

vet:
	@$(call each,go vet ./... && go vet -tags faults ./...)
	@$(NEWEST) go vet ./...
	@FIT=1 internal/testkit/simulation/sabotage.sh && FIT=1 conformance/faults/sabotage.sh

lint: $(LINT) lint-newest
	@$(call each,$(LINT) run --allow-parallel-runners ./...)

lint-newest: $(NEWEST_LINT)
	@$(NEWEST) $(NEWEST_LINT) run --allow-parallel-runners ./...

$(NEWEST_LINT): export GOTOOLCHAIN = $(RELEASE_GO)
$(LINT) $(NEWEST_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

cross:
	GOOS=darwin GOARCH=arm64 go vet ./...

dist: $(PLATFORMS:%=dist/%)
	cd dist && shasum -a 256 keyspace-$(VERSION)-*.tar.gz > keyspace-$(VERSION).sha256

dist/%: NAME = keyspace-$(VERSION)-$*
dist/%:
	mkdir -p dist/$(NAME)
	GOTOOLCHAIN=$(RELEASE_GO) CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) \
		go build -trimpath -ldflags '-X example.com/keyspace.git/internal/host/build.release=$(VERSION)' -o dist/$(NAME)/ ./cmd/...
	@$(MAKE) --no-print-directory manual MANUAL_DIR=dist/$(NAME)
	tar -C dist -czf dist/$(NAME).tar.gz $(NAME)
	rm -r dist/$(NAME)

# The manual, and all that it links to.
MANUAL := LICENSE README.md CHANGELOG.md docs deploy journal $(wildcard conformance/*.md) internal/README.md internal/wire/shardapi/permits.go
MANUAL_DIR := dist/manual
manual:
	mkdir -p '$(MANUAL_DIR)'
	tar -cf - $(MANUAL) | tar -xf - -C '$(MANUAL_DIR)'

clean:
	rm -rf bin dist

# The full-size drill against Keyspace and against etcd, three runs each. See docs/performance.md.
.PHONY: compare-drill
compare-drill: build bin/etcd
	ETCD=bin/etcd scripts/compare-drill.sh

bin/etcd: conformance/go.mod
	go -C conformance build -o ../bin/etcd go.etcd.io/etcd/server/v3

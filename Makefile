GO      ?= go
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo dev)
GOOS    ?= $(shell $(GO) env GOOS)
GOARCH  ?= $(shell $(GO) env GOARCH)
RELEASE  = freshet-$(VERSION)-$(GOOS)-$(GOARCH)
COMPILE  = CGO_ENABLED=0 $(GO) build -trimpath -ldflags '-X github.com/freshet/freshet/internal/node/admin.release=$(VERSION)'

# Some programs are modules of their own, to keep their dependencies out of the library's.
MODULES = . baseline test/audit test/chart test/clients

LINT_VERSION = v2.16.0
GOLANGCI_LINT ?= $(shell command -v golangci-lint || echo $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION))

.PHONY: build binary postgres test test-quick test-releases test-chart test-clients test-baseline compare audit demo lint dist clean

# Builds bin/freshet. Only the sandbox needs PostgreSQL, so the lack of one is no failure here.
build: binary
	@scripts/get-postgres bin/freshet || true

binary:
	$(COMPILE) -o bin/freshet ./cmd/freshet

# Finds or installs PostgreSQL 16 or newer.
postgres: binary
	@scripts/get-postgres bin/freshet

# Many tests have servers of their own, so together the packages run about one test for each core.
PACKAGES_AT_ONCE ?= $(shell n=$$(nproc); echo $$((n < 3 ? n : 3)))
TESTS_AT_ONCE ?= $(shell n=$$(nproc); echo $$((n < 6 ? 2 : n / 3)))
# An end-to-end test runs up to a dozen processes.
CLUSTERS_AT_ONCE ?= $(shell n=$$(nproc); echo $$((n < 4 ? 2 : n / 2)))

# TESTFLAGS=-race adds the race detector, under which the simulator tries a twentieth of its seeds, so it then runs twice.
# The simulator and the last two packages fill the machine, or need it to keep time, so they take turns.
test: postgres
	$(GO) test -p $(PACKAGES_AT_ONCE) -parallel $(TESTS_AT_ONCE) -timeout 60m $(TESTFLAGS) $$($(GO) list ./... | grep -Ev '/(lab/sim|lab/bench|test/e2e)$$')
	$(GO) test -C test/audit $(TESTFLAGS) ./...
	$(GO) test -timeout 60m $(TESTFLAGS) ./internal/lab/sim
ifneq ($(filter -race,$(TESTFLAGS)),)
	$(GO) test -timeout 60m $(filter-out -race,$(TESTFLAGS)) ./internal/lab/sim
endif
	$(GO) test -p 1 -parallel $(CLUSTERS_AT_ONCE) -timeout 60m $(TESTFLAGS) ./internal/lab/bench ./test/e2e
	$(GO) test -timeout 60m -tags freshet_flaws ./internal/lab/sim -run 'Without|Flaw'

# The rules of a read and of a proof, and a few seeds of each simulated fault. Needs no PostgreSQL.
test-quick:
	$(GO) test -short $(addprefix ./internal/,model/... config/... cache/... keeper/... client/... lab/sim/...)

# Tests the set-up's SQL on the older releases of PostgreSQL. Needs micromamba, mamba or conda.
test-releases: test-release-16 test-release-17

test-release-%:
	scripts/with-postgres $* $(GO) test -count=1 -timeout 60m -parallel $(CLUSTERS_AT_ONCE) $(TESTFLAGS) ./internal/postgres/setup

# Checks the Helm chart, and runs its pods as processes. Go's cache of results would not notice a change to the chart.
test-chart: postgres
	scripts/with-helm $(GO) -C test/chart test -count=1 $(TESTFLAGS) .

# Runs stock Redis clients against a sandbox. Needs npm and micromamba.
test-clients: postgres
	test/clients/run

# Tests the caches that `make compare` runs beside Freshet.
test-baseline: postgres
	scripts/with-peers $(GO) -C baseline test $(TESTFLAGS) ./...

# Runs Freshet, memcached and Valkey in turn, and prints a table for each workload. For the choices:
# make compare ARGS=--help
ARGS ?= workloads/tramline.yaml $(addprefix workloads/faults/,failover.yaml lag.yaml node-kill.yaml)
compare: postgres
	CGO_ENABLED=0 $(GO) -C baseline build -o ../bin/ ./cmd/...
	scripts/with-peers bin/compare $(ARGS)

# Checks the promises from outside, under faults. AUDITFLAGS='-seed 7' varies it.
audit: postgres
	$(GO) test -C test/audit ./...
	$(GO) run -C test/audit . run -freshet '$(CURDIR)/bin/freshet' $(AUDITFLAGS)

# SHARDS, NODES and SCALE override the size.
demo: postgres
	@scripts/demo bin/freshet

lint:
	for module in $(MODULES); do \
		(cd $$module && $(GO) mod tidy -diff && $(GO) vet ./... && $(GOLANGCI_LINT) run) || exit; \
	done
	$(GO) vet -tags freshet_flaws ./...
	GOOS=windows $(GO) build .
	GOOS=darwin $(GO) build -o /dev/null ./cmd/freshet

# Packs a static binary for GOOS and GOARCH with its manual.
dist:
	rm -rf dist/$(RELEASE)
	GOOS=$(GOOS) GOARCH=$(GOARCH) $(COMPILE) -o dist/$(RELEASE)/freshet ./cmd/freshet
	cp -R $(wildcard LICENSE README.md CHANGELOG.md docs journal deploy examples workloads) dist/$(RELEASE)
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	rm -rf dist/$(RELEASE)

clean:
	rm -rf bin dist

GO      ?= go
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo dev)
GOOS    ?= $(shell $(GO) env GOOS)
GOARCH  ?= $(shell $(GO) env GOARCH)
RELEASE  = freshet-$(VERSION)-$(GOOS)-$(GOARCH)
COMPILE  = CGO_ENABLED=0 $(GO) build -trimpath -ldflags '-X github.com/freshet/freshet/internal/node/admin.release=$(VERSION)'

# Some programs are modules of their own, to keep their dependencies out of the library's.
MODULES = . baseline test/audit test/chart test/clients
# Each client in another language has a program that installs its dependencies, lints it and tests it. `check lint` only lints.
CLIENT_CHECKS = $(wildcard clients/*/check)
OLDER_POSTGRES = 16 17

LINT_VERSION = v2.16.0
GOLANGCI_LINT ?= $(shell command -v golangci-lint || echo $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION))

.PHONY: build binary postgres compiled tools compare compare-hits audit demo lint lint-when-idle dist clean $(CLIENT_CHECKS)
.PHONY: test test-all test-shared test-alone test-race test-quick test-servers test-all-servers test-simulations
.PHONY: test-packages test-e2e test-simulator test-simulator-race test-flaws
.PHONY: test-surroundings test-bench test-releases test-chart test-clients test-baseline

# Builds bin/freshet. Only the sandbox needs PostgreSQL, so the lack of one is no failure here.
build: binary
	@scripts/get-postgres bin/freshet || true

binary:
	$(COMPILE) -o bin/freshet ./cmd/freshet

# Finds or installs PostgreSQL 16 or newer.
postgres: binary
	@scripts/get-postgres bin/freshet

CORES := $(shell nproc 2>/dev/null || echo 2)
# Tests of real servers mostly wait. These limits leave about a third of the cores to the simulator, since a stalled server fails its test.
PACKAGES_AT_ONCE ?= $(shell echo $$(($(CORES) < 4 ? 2 : 2 + $(CORES) / 4)))
TESTS_AT_ONCE ?= $(shell echo $$(($(CORES) < 4 ? 2 : 3 + $(CORES) / 6)))
# An end-to-end test runs up to a dozen processes, which use half a core, or under the race detector a whole one.
CLUSTERS_AT_ONCE ?= $(shell echo $$(($(CORES) < 4 ? 2 : $(CORES) * $(if $(filter -race,$(TESTFLAGS)),5,9) / 8)))
JOBS_AT_ONCE ?= $(shell echo $$(($(CORES) < 4 ? 1 : 1 + $(CORES) / 4)))

# Both run every target that they are given, and fail if any does. Side by side, a command's output is printed when it ends.
AGAIN = $(MAKE) --no-print-directory --old-file=postgres
side-by-side = $(AGAIN) --keep-going --jobs=$(1) --output-sync=line $(2)
in-turn = failed=0; for target in $(1); do \
	began=$$(date +%s); $(AGAIN) $$target || failed=1; echo "=== $$target took $$(($$(date +%s) - began)) s"; done; exit $$failed

# RACE=-race adds the race detector to all but the end-to-end tests, the simulator and the bench, for which there is test-race.
RACE ?=
# Go's cache of results would not notice a change to a program that a test builds or starts. A hang prints its stacks at the timeout.
TIMEOUT ?= $(if $(CI),40m,120m)
GO_TEST = $(GO) test -count=1 -timeout $(TIMEOUT) $(if $(CI),-exec '$(CURDIR)/scripts/in-own-session')
# Runs a command in the processor time that the tests of real servers leave.
WHEN_IDLE = $(if $(shell command -v chrt),chrt --idle 0,nice -n 19)
# The simulator fills every core, but its clock is virtual.
SIMULATE = $(WHEN_IDLE) $(GO) test -timeout $(if $(CI),60m,120m)

# Checks safety and counts. No test asserts speed.
test: compiled
	+@$(call side-by-side,2,test-servers test-simulations)

# CI adds the linters with BESIDE=lint-when-idle.
test-all: postgres
	+@$(call side-by-side,2,compiled tools)
	+@$(call in-turn,test-shared test-alone)

# What computes runs beside what waits.
test-shared:
	+@$(call side-by-side,3,test-all-servers test-simulations $(BESIDE))

test-servers: postgres
	+@$(call in-turn,test-packages test-e2e)

test-all-servers: postgres
	+@$(call in-turn,test-packages test-e2e test-surroundings)

test-simulations:
	+@$(call in-turn,test-simulator test-flaws)

# These need spare cores.
test-alone: postgres
	+@$(call in-turn,test-bench)

# What is too slow under the race detector for 8 cores. It takes 15 to 25 minutes on 32.
test-race: postgres
	+@$(call side-by-side,2,test-e2e test-simulator-race) TESTFLAGS='-race $(TESTFLAGS)'
	+@$(AGAIN) test-bench TESTFLAGS='-race $(TESTFLAGS)'

# Fills Go's cache with what the tests will build, so that no compiler takes the cores from a running server.
compiled: postgres
	$(GO) list -export -deps -test $(RACE) ./... >/dev/null
	$(GO) list -export -deps -test ./cmd/freshet ./test/e2e ./internal/postgres/setup >/dev/null
	$(GO) list -export -deps -trimpath ./cmd/freshet >/dev/null

# Installs what test-all needs, in turn, since the installers share a cache. Needs npm, and micromamba, mamba or conda.
tools: postgres
	for release in $(OLDER_POSTGRES); do scripts/with-postgres $$release true || exit; done
	scripts/with-helm true
	test/clients/run -run '^$$'

# The slowest packages come first.
SLOWEST = $(addprefix ./,internal/postgres/setup internal/cluster internal/client/dispatch internal/cache test/goclient internal/cache/fresh \
	internal/client/web internal/keeper internal/postgres/probe internal/edge internal/postgres/fill internal/lab/sandbox rollout)
test-packages: postgres
	$(GO_TEST) -p $(PACKAGES_AT_ONCE) -parallel $(TESTS_AT_ONCE) $(RACE) $(TESTFLAGS) \
		$$($(GO) list $(SLOWEST) ./... | grep -Ev '/(lab/sim|lab/bench|test/e2e)$$')
	$(GO) test -C test/audit $(RACE) $(TESTFLAGS) ./...

test-e2e: postgres
	$(GO_TEST) -parallel $(CLUSTERS_AT_ONCE) $(TESTFLAGS) ./test/e2e

test-simulator:
	$(SIMULATE) $(filter-out -race,$(TESTFLAGS)) ./internal/lab/sim

# Under the race detector the simulator tries a twentieth of its seeds.
test-simulator-race:
	$(SIMULATE) -race $(filter-out -race,$(TESTFLAGS)) ./internal/lab/sim

# Shows that the tests catch the absence of each rule. It runs every test that only the tag freshet_flaws compiles.
FLAW_FILES = $(shell grep -rl --include='*_test.go' '^//go:build.*freshet_flaws' internal)
FLAW_TESTS = $(shell sed -n 's/^func \(Test[[:alnum:]_]*\).*/\1/p' $(FLAW_FILES) | paste -sd'|' -)
test-flaws:
	$(SIMULATE) -tags freshet_flaws -run '^($(FLAW_TESTS))$$' ./internal/lab/sim
	$(GO) test -tags freshet_flaws -run '^($(FLAW_TESTS))$$' $(filter-out ./internal/lab/sim/,$(sort $(addprefix ./,$(dir $(FLAW_FILES)))))

test-surroundings: postgres
	+@$(call side-by-side,$(JOBS_AT_ONCE),test-releases $(CLIENT_CHECKS) test-clients test-chart)

# Short runs of the bench. They assert no speed, but a run that keeps time shows the most, so they get the machine to themselves.
test-bench: postgres
	$(GO_TEST) -parallel $(CLUSTERS_AT_ONCE) $(TESTFLAGS) ./internal/lab/bench

# The rules of a read and of a proof, and a few seeds of each simulated fault. Needs no PostgreSQL.
test-quick:
	$(GO) test -short $(addprefix ./internal/,model/... config/... cache/... keeper/... client/... lab/sim/...)

# Tests the set-up's SQL on the older releases of PostgreSQL. Needs micromamba, mamba or conda.
test-releases: $(addprefix test-release-,$(OLDER_POSTGRES))

test-release-%:
	scripts/with-postgres $* $(GO_TEST) -parallel $(TESTS_AT_ONCE) $(filter-out -race,$(TESTFLAGS)) ./internal/postgres/setup

# Checks the Helm chart, and runs its pods as processes.
test-chart: postgres
	cd test/chart && ../../scripts/with-helm $(GO_TEST) $(RACE) $(TESTFLAGS) .

# Runs stock Redis clients against a sandbox. Needs npm and micromamba.
test-clients: postgres
	test/clients/run

$(CLIENT_CHECKS): postgres
	$@

# Tests the caches that `make compare` runs beside Freshet.
test-baseline: postgres
	scripts/with-peers $(GO) -C baseline test $(TESTFLAGS) ./...

# Runs Freshet, memcached and Valkey in turn, and prints a table for each workload. For the choices:
# make compare ARGS=--help
ARGS ?= workloads/tramline.yaml $(addprefix workloads/faults/,failover.yaml lag.yaml node-kill.yaml)
compare: postgres
	CGO_ENABLED=0 $(GO) -C baseline build -o ../bin/ ./cmd/...
	scripts/with-peers bin/compare $(ARGS)

# Compares hits alone: their CPU time on one core, and their waits beside a feed. For the choices: HITSFLAGS=--help
compare-hits: postgres
	CGO_ENABLED=0 $(GO) -C baseline build -o ../bin/ ./cmd/hits
	scripts/with-peers bin/hits $(HITSFLAGS)

# Checks the promises from outside, under faults. AUDITFLAGS='-seed 7' varies it.
audit: postgres
	$(GO) test -C test/audit ./...
	$(GO) run -C test/audit . run -freshet '$(CURDIR)/bin/freshet' $(AUDITFLAGS)

# SHARDS, NODES and SCALE override the size.
demo: postgres
	@scripts/demo bin/freshet

lint:
	failed=0; for module in $(MODULES); do \
		(cd $$module && $(GO) mod tidy -diff && $(GO) vet ./... && $(GOLANGCI_LINT) run) || failed=1; \
	done; exit $$failed
	$(GO) vet -tags freshet_flaws ./...
	GOOS=windows $(GO) build .
	GOOS=darwin $(GO) build -o /dev/null ./cmd/freshet
	for check in $(CLIENT_CHECKS); do $$check lint || exit; done

# For use beside the tests.
lint-when-idle:
	$(WHEN_IDLE) $(MAKE) --no-print-directory lint

# Packs a static binary for GOOS and GOARCH with its manual.
dist:
	rm -rf dist/$(RELEASE)
	GOOS=$(GOOS) GOARCH=$(GOARCH) $(COMPILE) -o dist/$(RELEASE)/freshet ./cmd/freshet
	cp -R $(wildcard LICENSE README.md CHANGELOG.md docs journal deploy examples workloads) dist/$(RELEASE)
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	rm -rf dist/$(RELEASE)

clean:
	rm -rf bin dist

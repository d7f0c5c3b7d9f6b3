.PHONY: build release cold chaos verify verify-clock demo sim sim-seeds sim-heavy sim-replay mutants fuzz save-format compile-tests test test-short test-changed race open-bugs open-checks stress test-programs lint vuln generate typescript help

# Go alone builds everything, and Pebble keeps its cache on the Go heap, which the node paces.
export CGO_ENABLED ?= 0

# With -trimpath, all checkouts share one build cache.
export GOFLAGS += -trimpath
# Tests make the costly checks of internal/base/invariant too.
compile-tests test test-short test-changed race stress sim-seeds sim-heavy sim-replay mutants fuzz: GOFLAGS += -tags=keelson_invariants
# Property tests draw the same cases each time, except under "make stress". 0 draws new ones.
test test-short test-changed race: export RAPID_SEED ?= 1

# Some tests use cgo. Debian's gcc only recommends the C library's headers, whose package also has gencat.
C_COMPILER = gcc:gcc gencat:libc6-dev

build: ## Write the programs to bin/
	go build -o bin/ ./cmd/... ./internal/lab/cmd/faultynode ./internal/lab/cmd/coldfill ./internal/lab/cmd/stress

release: ## Write the packages of the checked-out commit to release/: programs for Linux and macOS, the SDKs, and checksums
	tools/python >/dev/null
	rm -rf release
	@echo 'This compiles for four platforms, which can take many minutes.'
	go run ./tools/release release

demo: ## Run bookings on a local cluster, kill a leader and a worker, and audit every answer
	go build -o bin/ ./cmd/keelson ./cmd/tidewell
	bin/tidewell demo

SUITE = go run ./internal/lab/cmd/suite
# Programs that are built side by side would each compile the packages that they share, and
# a test that waits for a build would use up its time.
COMPILE_TESTS = go list -export -deps -test
compile-tests: build
	$(COMPILE_TESTS) ./... >/dev/null

test: compile-tests test-programs ## Run every test, after installing the programs that they drive
	$(SUITE) ./...

# These are the slowest tests of the packages that test-short runs.
SLOW_TESTS = CommandsPrintWhatThePagesSay|RandomRuns|ARoundOfCostlyClients|ManyWideClaims|TestChaos|AtEvery(Step|Write)|InAJointTable|ThatCHasCalled
SHORT_PACKAGES = . ./internal/client/sdktest ./api ./docs ./internal/rules ./internal/lab/cmd/mutants ./internal/core/partition ./internal/core/replica ./internal/core/view/... ./internal/storage/store ./internal/storage/raftlog
test-short: ## Run the quick tests of the core and the Go SDK, and a few seeds; it needs only Go
	$(COMPILE_TESTS) $(SHORT_PACKAGES) >/dev/null
	$(SUITE) -skip '$(SLOW_TESTS)' $(SHORT_PACKAGES)
	$(MAKE) sim-seeds SIM_SEEDS=$$(getconf _NPROCESSORS_ONLN)

SINCE ?= @{upstream}
test-changed: test-programs ## Run the tests of the packages that differ from the branch SINCE, and of all that import those
	packages=$$(go run ./tools/changed '$(SINCE)') && if [ -n "$$packages" ]; then \
		$(COMPILE_TESTS) $$packages >/dev/null && $(SUITE) $$packages; fi

# These fill histories by the megabyte. The detector slows that so much that, beside other tests, their workers lose leases.
TOO_LARGE_FOR_RACE = TestAFullHistoryBlocksItsRunUntil|TestTheAdviceToContinueAsNewIsReplayed|TestParallelWaitsForSignalsThatOverrun
RACE_PACKAGES = . ./internal/client/... ./internal/wire/transport
race: ## Run the tests of the Go SDK and what is under it with the race detector
	tools/need $(C_COMPILER)
	CGO_ENABLED=1 go list -race -export -deps -test $(RACE_PACKAGES) >/dev/null
	CGO_ENABLED=1 $(SUITE) -race -skip '$(TOO_LARGE_FOR_RACE)' $(RACE_PACKAGES)
	CGO_ENABLED=1 go test -race -count=1 -parallel=1 -run '$(TOO_LARGE_FOR_RACE)' ./internal/client/sdktest

open-bugs: test-programs ## Run the tests of the known issues, which are expected to fail
	go run ./internal/lab/cmd/openbugs

open-checks: test-programs ## Show the other open bugs on real processes, as root; each is expected to say BROKEN (BUGS has ids)
	tools/need nft:nftables jq:jq
	-JOBS=8 internal/lab/cmd/openbugs/testdata/run $(BUGS)

STRESS_RUNS ?= 20
STRESS_SUITES ?= 4
STRESS_CORES ?= 4
STRESS_TESTS ?= ./...
stress: test-programs ## Repeat the tests on a crowded machine (STRESS_RUNS, STRESS_SUITES side by side, STRESS_CORES each, STRESS_TESTS)
	tools/stress $(STRESS_RUNS) $(STRESS_SUITES) $(STRESS_CORES) $(STRESS_TESTS)

test-programs: typescript
	tools/need chromium:chromium prometheus:prometheus $(C_COMPILER)
	tools/python
	tools/python --newest
	tools/seaweedfs

COLD ?= fifth stall faults
cold: build ## Run the scaled workloads whose state is larger than the caches, and count their reads (COLD has their names, COLD_FLAGS more flags)
	for name in $(COLD); do bin/tidewell bench workloads/cold-$$name.json --nodes 3 --partitions 1 --drain 5m $(COLD_FLAGS) || exit; done

CHAOS_SECONDS ?= 300
CHAOS_SEED ?= 0
chaos: ## Check every promise on real processes under random faults (CHAOS_SECONDS, CHAOS_SEED)
	go build -o bin/ ./internal/lab/cmd/chaos ./internal/lab/cmd/faultynode
	bin/chaos --seconds $(CHAOS_SECONDS) --seed $(CHAOS_SEED)

VERIFY ?= --secure
verify: ## Check every promise from outside, through the public API alone (VERIFY has the flags of "verify run")
	go build -o bin/ ./cmd/keelson ./verify
	bin/verify run "$$(mktemp -d)/record" $(VERIFY)

VERIFY_CLOCK ?= --wrong-clock=-1h
verify-clock: ## The same with one node's time of day wrong, in a build whose time package can be told so
	go build -o bin/ ./verify
	bin/verify clock-overlay "$$(go env GOROOT)" bin/clock
	go build -overlay bin/clock/overlay.json -o bin/clock/ ./cmd/keelson
	bin/verify run "$$(mktemp -d)/record" --keelson bin/clock/keelson $(VERIFY_CLOCK)

SIM_SEED ?= 1
SIM_SEEDS ?= 1000
# SIM_TIGHT=1 reaches the code for full entries and queues, which has found one bug. It is off because a seed then takes about 19 s
# of CPU in place of 14. Turn it on after a change to a limit or a queue; CI runs both. See journal/design/simulator.md.
SIMULATE = $(if $(SIM_TIGHT),go run ./internal/lab/cmd/mutants tight,go test ./internal/lab/simulation -count=1) -test.v -test.timeout=0
sim: sim-seeds sim-heavy ## Check every promise on simulated clusters: SIM_SEEDS runs from SIM_SEED on, with tiny limits if SIM_TIGHT=1

sim-seeds:
	$(SIMULATE) -test.run='^TestSeeds$$' -first=$(SIM_SEED) -seeds=$(SIM_SEEDS)

# These seeds fill the budgets of entries, so they always have the real limits. Each takes about a minute of CPU.
sim-heavy:
	go test ./internal/lab/simulation -count=1 -timeout=0 -run=LargeValuesAndTrees -first=$(SIM_SEED) -heavy-seeds=$$(($(SIM_SEEDS) / 100 + 1))

sim-replay: ## Tell the story of the simulated run SIM_SEED, down to each request
	$(SIMULATE) -test.run='^TestSeed$$' -seed=$(SIM_SEED) -requests

mutants: ## Plant bugs, one at a time, and show that the simulator catches each
	go run ./internal/lab/cmd/mutants

FUZZ_SEED ?= 1
FUZZ_SEEDS ?= 500
fuzz: ## Send random commands through the views: FUZZ_SEEDS trials from FUZZ_SEED on (FUZZ has more flags: -steps, -large, -trace)
	go test ./internal/lab/fuzz -count=1 -timeout=0 -first=$(FUZZ_SEED) -seeds=$(FUZZ_SEEDS) $(FUZZ)

typescript: ## Install what sdk/typescript needs, and compile it
	tools/typescript

save-format: ## Save logs and snapshots of the newest format for the tests: once for each format
	go test ./internal/base/format -count=1 -run='^TestTheScript' -save

lint: ## Run the linters
	go tool -modfile=tools/lint/go.mod golangci-lint run
	tools/typescript install
	npm --prefix sdk/typescript run --silent lint
	tools/python -m ruff check --no-cache sdk/python
	tools/python -m ruff format --no-cache --check sdk/python
	cd sdk/python && ../../tools/python -m mypy --cache-dir /dev/null

vuln: ## Look for known vulnerabilities in the code that is called; it fetches their database
	go run golang.org/x/vuln/cmd/govulncheck@v1.10.0 ./...

generate: ## Rebuild what comes from .proto files, and the references in docs/
	go tool -modfile=tools/buf/go.mod buf generate
	tools/typescript install
	go tool -modfile=tools/buf/go.mod buf generate --template sdk/typescript/buf.gen.yaml
	go tool -modfile=tools/buf/go.mod buf build --as-file-descriptor-set --exclude-source-info \
		--type keelson.v1.ThinRequest --type keelson.v1.ThinResponse --output sdk/python/src/keelson/api.binpb
	go test ./internal/cli -run Reference -update

help: ## List these targets
	@grep -E '^[a-z-]+:.*##' Makefile | sed 's/:.*## /\t/' | expand -t 12

.PHONY: build chaos demo test lint generate help

build: ## Write the programs to bin/
	go build -o bin/ ./cmd/... ./internal/lab/faultynode

demo: ## Run bookings on a local cluster, kill a leader and a worker, and audit every answer
	go build -o bin/ ./cmd/keelson ./cmd/tidewell
	bin/tidewell demo

test: ## Run every test
	go test ./...

CHAOS_SECONDS ?= 300
CHAOS_SEED ?= 0
chaos: ## Check every promise on real processes under random faults (CHAOS_SECONDS, CHAOS_SEED)
	go build -o bin/ ./internal/lab/chaosrun ./internal/lab/faultynode
	bin/chaosrun --seconds $(CHAOS_SECONDS) --seed $(CHAOS_SEED)

lint: ## Run the linter
	go tool -modfile=tools/lint/go.mod golangci-lint run

generate: ## Rebuild the code that comes from .proto files
	go tool -modfile=tools/buf/go.mod buf generate

help: ## List these targets
	@grep -E '^[a-z-]+:.*##' Makefile | sed 's/:.*## /\t/' | expand -t 12

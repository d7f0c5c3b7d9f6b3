.PHONY: build demo test lint generate help

build: ## Write the programs to bin/
	go build -o bin/ ./cmd/... ./internal/lab/faultynode

demo: ## Run bookings on a local cluster, kill a leader and a worker, and audit every answer
	go build -o bin/ ./cmd/keelson ./cmd/tidewell
	bin/tidewell demo

test: ## Run every test
	go test ./...

lint: ## Run the linter
	go tool -modfile=tools/lint/go.mod golangci-lint run

generate: ## Rebuild the code that comes from .proto files
	go tool -modfile=tools/buf/go.mod buf generate

help: ## List these targets
	@grep -E '^[a-z-]+:.*##' Makefile | sed 's/:.*## /\t/' | expand -t 12

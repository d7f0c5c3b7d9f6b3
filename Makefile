.PHONY: build test lint generate help

build: ## Write the programs to bin/
	go build -o bin/ ./cmd/... ./internal/lab/faultynode

test: ## Run every test
	go test ./...

lint: ## Run the linter
	go tool -modfile=tools/lint/go.mod golangci-lint run

generate: ## Rebuild the code that comes from .proto files
	go tool -modfile=tools/buf/go.mod buf generate

help: ## List these targets
	@grep -E '^[a-z-]+:.*##' Makefile | sed 's/:.*## /\t/' | expand -t 12

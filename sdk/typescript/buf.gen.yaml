# Run from the repository's root, by `make generate`.
version: v2
clean: true
inputs:
  - directory: .
    paths: [api/command.proto]
plugins:
  - local: sdk/typescript/node_modules/.bin/protoc-gen-es
    out: sdk/typescript/src/gen
    include_imports: true
    opt: [target=ts, import_extension=js]

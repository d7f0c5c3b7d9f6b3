version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size]
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [paths=source_relative, simple]
  - local: [go, run, ./tools/openapi]
    out: .
    strategy: all
  - local: [go, run, ./tools/flat]
    out: .
    strategy: all

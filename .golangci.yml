version: "2"
linters:
  enable: [errorlint, misspell, revive, unconvert, usestdlibvars]
  settings:
    revive:
      rules: [{name: exported}]
  exclusions:
    presets: [std-error-handling]
    rules:
      # What users can import has a doc comment on every exported name.
      - {linters: [revive], path: ^(internal|examples)/}
formatters:
  enable: [gofmt]

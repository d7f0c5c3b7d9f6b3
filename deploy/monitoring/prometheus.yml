# Prometheus for one secured cluster. Paths are relative to this file. docs/operations.md has the steps.
# Give each further cluster a job of its own, with "keelson" in its name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelson
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization: {credentials_file: keelson.token}
    static_configs:
      - targets: [db1:7420, db2:7420, db3:7420]

  # If you keep an archive, uncomment this for its shipper. The job must have "archive" in its name, and not "keelson".
  #- job_name: archive
  #  static_configs:
  #    - targets: [backup1:7421]

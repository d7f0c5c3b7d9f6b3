# Three secured nodes on one machine. deploy/README.md has the steps.
name: keelson

x-image: &image
  image: keelson
  pull_policy: never
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-node: &node
  <<: *image
  command:
    - node
    - --dir=/var/lib/keelson
    - --certs=/etc/keelson/certs
    - --witness-dir=/run/keelson
    - --listen=0.0.0.0:7420
    - --join=db1:7420,db2:7420,db3:7420
  tmpfs: ["/run/keelson:uid=65532,gid=65532,mode=0700"]
  restart: unless-stopped # on-failure would leave the node down after a clean reboot.
  stop_grace_period: 30s

# Each node sees only its own folder of the certificates, and so not the CA's key.
x-certs: &certs {type: volume, source: certs, target: /etc/keelson/certs, read_only: true}

services:
  db1:
    <<: *node
    ports: ["127.0.0.1:7421:7420"]
    volumes: ["db1:/var/lib/keelson", {<<: *certs, volume: {subpath: db1}}]
  db2:
    <<: *node
    ports: ["127.0.0.1:7422:7420"]
    volumes: ["db2:/var/lib/keelson", {<<: *certs, volume: {subpath: db2}}]
  db3:
    <<: *node
    ports: ["127.0.0.1:7423:7420"]
    volumes: ["db3:/var/lib/keelson", {<<: *certs, volume: {subpath: db3}}]

  # The operator's command line: docker compose run --rm keelson cluster status
  keelson:
    <<: *image
    profiles: [tools]
    environment: {KEELSON_ADDR: "db1:7420,db2:7420,db3:7420", KEELSON_CERTS: /certs/operator}
    volumes: ["certs:/certs"]

volumes: {certs: {}, db1: {}, db2: {}, db3: {}}

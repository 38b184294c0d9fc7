# A pool of three boxes and their witness on one machine, each node in a container of its own:
#
#     export PPOOL_PASSWORD=$(openssl rand -hex 32)
#     docker compose -f deploy/compose.yml up --build --detach
#     redis-cli -a $PPOOL_PASSWORD set seat mine
#     docker compose -f deploy/compose.yml exec gateway ppool status
#
# All boxes share one machine, so this is for trying the pool, and survives no loss of that machine.
#
# How far it is tested: the commands below were run once as plain processes, from nothing and again after a stop.
# The image has never been built and no container started, because the authors' machines have no Docker daemon.

name: ppool

x-node: &node
  image: ppool
  pull_policy: never
  restart: unless-stopped
  # As process 1, a node would ignore SIGTERM.
  init: true
  logging: {driver: local}
  volumes: ["config:/etc/ppool"]
  depends_on: {format: {condition: service_completed_successfully}}

x-box: &box
  <<: *node
  depends_on: {configure: {condition: service_completed_successfully}}

services:
  # Writes the pool file, with a new secret, unless there is one.
  configure:
    image: ppool
    build: ..
    volumes: ["config:/etc/ppool"]
    entrypoint: [sh, -c]
    command: ["test -e /etc/ppool/pool.toml || ppool init --write-only box1:7100@a box2:7100@b box3:7100@c --witness witness:7100@d"]

  box1:
    <<: *box
    command: box --file /var/lib/ppool/box1.region --size 1G --listen 0.0.0.0:7100 --advertise box1:7100
    volumes: ["config:/etc/ppool", "box1:/var/lib/ppool"]
  box2:
    <<: *box
    command: box --file /var/lib/ppool/box2.region --size 1G --listen 0.0.0.0:7100 --advertise box2:7100
    volumes: ["config:/etc/ppool", "box2:/var/lib/ppool"]
  box3:
    <<: *box
    command: box --file /var/lib/ppool/box3.region --size 1G --listen 0.0.0.0:7100 --advertise box3:7100
    volumes: ["config:/etc/ppool", "box3:/var/lib/ppool"]
  # Holds no keys. It tells whether a box's disk is old while another box is out.
  witness:
    <<: *box
    command: box --file /var/lib/ppool/witness.region --size 1M --threads 1 --listen 0.0.0.0:7100 --advertise witness:7100
    volumes: ["config:/etc/ppool", "witness:/var/lib/ppool"]

  # Formats the boxes, the first time only. The marker spares later starts the wait for every box, and may be lost.
  format:
    <<: *node
    restart: "no"
    depends_on: [box1, box2, box3, witness]
    entrypoint: [sh, -c]
    command: ["test -e /etc/ppool/formatted || (ppool init --unless-formatted && touch /etc/ppool/formatted)"]

  meta:
    <<: *node
    command: meta --metrics 0.0.0.0:9400
  mender:
    <<: *node
    command: mender --metrics 0.0.0.0:9400
  gateway:
    <<: *node
    command: gateway --listen 0.0.0.0:6379 --threads 2 --metrics 0.0.0.0:9400
    environment: {PPOOL_PASSWORD: "${PPOOL_PASSWORD:?choose a password for the gateway}"}
    ports: ["127.0.0.1:6379:6379"]
    stop_grace_period: 15s

volumes: {config: {}, box1: {}, box2: {}, box3: {}, witness: {}}

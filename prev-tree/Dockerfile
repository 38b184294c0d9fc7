# One image for every role. deploy/compose.yml makes a pool of it, and says how far both have been tested.
# Run it with --init: as process 1, a box, meta or mender ignores SIGTERM.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package ppool

FROM debian:bookworm-slim
RUN useradd --system ppool && install -d -o ppool -m 0700 /etc/ppool /var/lib/ppool
COPY --from=build /source/target/release/ppool /usr/local/bin/ppool
USER ppool
WORKDIR /var/lib/ppool
ENV PPOOL_POOL=/etc/ppool/pool.toml
ENTRYPOINT ["ppool"]

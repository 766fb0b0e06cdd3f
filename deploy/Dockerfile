# From the repository's root: docker build -f deploy/Dockerfile -t larkspur .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --locked --release --bin larkspur

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 700 larkspur \
    && install -d -o larkspur -m 750 /var/lib/larkspur
COPY --from=build /src/target/release/larkspur /usr/local/bin/
USER 700
WORKDIR /var/lib/larkspur
ENV LARKSPUR_LOG_FORMAT=json
# Peers, clients, and the operator.
EXPOSE 7100 7200 7300
ENTRYPOINT ["larkspur"]
CMD ["member", "--config", "/etc/larkspur/member.toml"]

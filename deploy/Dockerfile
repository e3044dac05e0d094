# From the repository's root:
#
#   docker build -f deploy/Dockerfile --build-arg VERSION="$(git describe --always --tags)" -t cairn .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY bucket bucket
COPY client client
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -o /out/cairn \
        -ldflags "-X github.com/cairn-kv/cairn/internal/base/version.release=$VERSION" ./cmd/cairn \
    && mkdir /out/data /out/root && mkdir -m 1777 /out/root/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/cairn /usr/local/bin/cairn
COPY --from=build --chown=65532:65532 /out/data /var/lib/cairn
COPY --from=build /out/root/ /
COPY LICENSE /
USER 65532:65532
ENV CAIRN_DATA_DIR=/var/lib/cairn
VOLUME /var/lib/cairn
EXPOSE 2379 2380 2381
ENTRYPOINT ["/usr/local/bin/cairn"]

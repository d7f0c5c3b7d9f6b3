# From the repository's root: docker build -f deploy/Dockerfile -t keelson .
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/keelson ./cmd/keelson
# A new volume takes the owner of the folder that it is mounted on.
RUN install -d -o 65532 -g 65532 -m 700 /image/var/lib/keelson /image/certs
# A bucket needs the public CAs, and a restore from an archive a place for its replay.
RUN install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && install -d -m 1777 /image/tmp

FROM scratch
COPY --from=build /image /
USER 65532:65532
EXPOSE 7420
ENTRYPOINT ["/keelson"]

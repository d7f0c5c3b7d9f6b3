# From the repository's root: docker build -f deploy/Dockerfile -t keelson .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /keelson ./cmd/keelson

FROM alpine:3.22
# curl is for health checks. A new volume takes the owner of the folder that it is mounted on.
RUN apk add --no-cache curl && install -d -o 65532 -g 65532 -m 700 /var/lib/keelson /certs
COPY --from=build /keelson /usr/local/bin/keelson
USER 65532:65532
EXPOSE 7420
ENTRYPOINT ["keelson"]

# docker build --build-arg VERSION=$(git describe --tags --always) --tag IMAGE .
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
ARG TARGETARCH
ARG VERSION=dev
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY Makefile *.go ./
COPY cmd cmd
COPY internal internal
RUN GOARCH=$TARGETARCH make binary VERSION=$VERSION

# Alpine has the usual certificate authorities, and the chown that the chart needs for the local socket's directory.
FROM alpine:3
COPY --from=build /src/bin/freshet /usr/local/bin/freshet
USER 65532:65532
WORKDIR /etc/freshet
EXPOSE 7400 7500 7600
ENTRYPOINT ["freshet"]
CMD ["node"]

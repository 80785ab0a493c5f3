# One node of a cluster. The other nodes' files differ only in name and advertise.
# docs/configuration.md describes every setting.
name: cache1
listen: 0.0.0.0:7400
http: 0.0.0.0:7500
peer: 0.0.0.0:7600
advertise: cache1.internal:7400
memory: 4GB

etcd:
  endpoints: [https://etcd1.internal:2379, https://etcd2.internal:2379, https://etcd3.internal:2379]
  tls: {cert: node.crt, key: node.key, ca: ca.crt}
tls: {cert: node.crt, key: node.key, ca: ca.crt}
auth:
  # A reload reads these files again, which it could not do with environment variables.
  read: {file: secrets/read}
  metrics: {file: secrets/metrics}
  admin: {file: secrets/admin}
  peer: {file: secrets/peer}
database:
  password: {file: secrets/database}

tables:
  - name: trips
origin_limit: 4000
routing: {by: modulo, buckets: 100}
shards:
  # Under Patroni, give its addresses in place of the members: see docs/patroni.md.
  - members:
      - {name: pg1, url: "postgres://freshet@pg1.internal/app?sslmode=verify-full"}
      - {name: pg2, url: "postgres://freshet@pg2.internal/app?sslmode=verify-full"}
      - {name: pg3, url: "postgres://freshet@pg3.internal/app?sslmode=verify-full"}

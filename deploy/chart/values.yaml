# docs/kubernetes.md has the steps.

# Required: an image built from the Dockerfile, with its tag.
image: ""

# tier: a Deployment of shared nodes. local: a DaemonSet, whose memory the applications on each machine read.
mode: tier
# The number of nodes of a tier.
replicas: 3
# For mode local: the machine's directory for the socket node.sock. Give each release its own.
# The node's user becomes its owner, so its name must begin with freshet.
socketDirectory: /run/freshet

# Where nodes save their rows, encrypted, in up to twice memoryMiB of disk. pod: an emptyDir, which outlasts a crash and a reboot.
# machine: the hostPath rowsDirectory, which a later pod on that machine finds too. none: nowhere.
savedRows: pod
# The rule of socketDirectory holds here too.
rowsDirectory: /var/lib/freshet

# Each node's memory for rows, and what its container gets besides. A node needs 300 MB of that,
# and the kernel's socket buffers and commands that you run in the pod count too.
memoryMiB: 1024
overheadMiB: 512
# A request. There is no limit, since a throttled node answers late.
cpu: 2

# Secrets that you have made. Each is mounted at /secrets/KEY.
secrets:
  auth: freshet

# The nodes' file, as in docs/configuration.md. Add etcd, tables and shards.
# The chart sets name, the addresses, memory, data_dir and local.
# Helm reads no and off as false, and rounds numbers above 2^53, so quote such values of your columns.
# Give a look-up's where as one text: where: '{status: [requested, riding]}'
config:
  auth:
    read: [{file: /secrets/auth/read}]
    admin: [{file: /secrets/auth/admin}]
    peer: [{file: /secrets/auth/peer}]
  database:
    password: {file: /secrets/auth/database}
  # The machine's zone. Kubernetes 1.35 and newer tell the pod its machine's label topology.kubernetes.io/zone;
  # without that the node does not start. A tier's pods are spread over zones with or without this line.
  # zone: ${ZONE}
  # With "tls: freshet-tls" under secrets, for one certificate that names freshet.default.svc, which clients must expect too:
  # tls: {cert: /secrets/tls/tls.crt, key: /secrets/tls/tls.key, ca: /secrets/tls/ca.crt, server_name: freshet.default.svc}

podAnnotations: {}
# Any of nodeSelector, tolerations, affinity, priorityClassName, imagePullSecrets and serviceAccountName.
pod: {}

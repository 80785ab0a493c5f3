# Running on Kubernetes

Teams could not deploy Freshet where they run everything else: there was a systemd unit, and a sentence about DaemonSets.
The aim was a chart that can be read in one sitting, with only those changes to the product that it cannot do without.

## Choices

The rejected options were reasoned about, not built, unless a result is given.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| A tier's kind | A Deployment that surges by one. A node has no disk, and the new one is warm before an old one leaves. | A StatefulSet cannot surge, and does not replace the pod of a silent machine. Its stable names would also publish a changed file with the first pod, not the last. |
| A node's name | The pod's. A release name of 31 characters gives the longest allowed, 48. | A machine's name can be longer than that. |
| Its address | The pod's IP. The Service is only a first contact. | DNS caches can lead to a replaced pod for longer than a step of a roll takes. |
| Liveness | `/healthz`, failing for a minute. It needs neither etcd nor the store, so there is no startup probe. | `/readyz` would restart every node that waits for etcd. |
| Leaving | `SIGTERM`, with 30 s of grace for a stop of at most 15 s. `minReadySeconds` is 15, since a Deployment does not wait for a stopping pod: a real controller, told that new pods had long been ready, had all three old ones stopping at once. | A `preStop` sleep. The node serves while it hands over, and clients follow the cluster's own list. |
| Memory | One number gives `memory` and, with 512 MiB more, the request and limit. | Two settings that can disagree. |
| Zone | The label that Kubernetes 1.35 copies to a pod. It is off until asked for, since a node refuses an empty variable. | Reading the Node object needs a cluster role and a client in the image. |
| The file | A ConfigMap, with its checksum on the pods. | Watching files is a new mechanism, where a roll or `SIGHUP` will do. The price is that a renewed certificate needs one of those. |
| Secrets | The user's own, as files. | Variables cannot be reloaded, and Helm stores values. |
| Local nodes | A DaemonSet with no surge. With a surge the new node exited: the socket was in use. | A sidecar would hold the rows once for each pod, and change the cluster at each deploy of the application. |
| The socket's directory | An init container hands it to the node's user, so the image is Alpine and not empty. | `fsGroup` skips a `hostPath`. Whoever can write there can pose as the node, so it cannot be open to all. |

## What the product needed

- **`tls.server_name`.** A certificate had to name each node's host, and a pod's IP is not known when it is made.
- **A login before readiness.** We guessed that readiness would stop a bad roll. With a wrong database password it did not: two new nodes were fed by the old keepers
  and were ready in a second each, the third gave up waiting for its shard, and after 8 s no node could log in and reads were refused. Readiness that needs the store would hold up every start
  while one shard is down, and so would `freshet doctor` as an init container. The first fix was a flag, `--check-login` (a10c4ac), with which the node exited. That left systemd's roll unsafe.
  Now a node stays joining while a shard refuses its login and is fresh through other keepers. A shard that is silent, or refuses everyone, delays it by 5 s at most. A reload with the right password ends the wait.
  At first a role without `CONNECT` or `REPLICATION` passed too, since only an ordinary login was tried, and only class 28 counted as a refusal. Running keepers do not notice the loss of either right.
  It does not catch a firewall that only new nodes meet, or a wrong password that is reloaded into an active node.
- **A stand-in for the zone.** Commands refused a shared file with `zone: ${ZONE}` anywhere but on a node.

## What was run

`make test-chart` lints the chart, decodes its objects strictly into Kubernetes' Go types, follows the Dockerfile's build stage with a shell, and runs the rendered pods as processes under the chart's user.
It failed, as it should, with each of eight planted mistakes: either probe on the other's path, no `chown`, no `fsGroup`, a surging DaemonSet, a misspelt field, a missing `COPY`, and `server_name` ignored.

Once, in each mode, the same rig ran four rolls (a change, its rollback, and both steps of rotating `auth.peer`) and three kills. None of 26,417 reads failed. That is a light load, with 200 rows on a busy machine.

| Until ready again | Tier | Local |
| --- | --- | --- |
| A roll of three pods, without `minReadySeconds` | 5.8 s | 6.6 s |
| Killed, and restarted in its pod | 2.2 s | 2.0 s |
| Killed, and replaced under a new name and address | 4.1 s | 4.1 s |
| Killed, and replaced under a new name at the same address | 5.5 s | 5.2 s |

Once, Helm 4.2 installed both modes on the API server, controllers and scheduler of Kubernetes 1.34, with `PodTopologyLabelsAdmission` on, six made-up machines and no kubelet. Each pod got its zone's label.
The tier passed the `restricted` level, had a pod in each zone before and after an upgrade, and the budget refused a second eviction.

Prometheus 2.34 scraped `workloads/demo.yaml` at a tenth of its scale. All 22 alert rules loaded and ran, and the conditions of six came true during its faults.
Every query of the dashboard returned data, but "Unhealthy members" did so only while one was down, so it now shows the total too.
Grafana is in neither Debian's packages nor the conda-forge ones at hand, so the dashboard has still not been opened.

## What the chart was tested on

These add to [the manual](../docs/kubernetes.md).

- Tests roll the chart's pods, as plain processes, under load with no failed read.
- Kubernetes 1.34's control plane has installed and scheduled the chart, with no kubelet. So pod networks, real mounts, memory limits, seccomp and SELinux are untested.
- A pod is ready once it is warm. An outage of etcd or PostgreSQL restarts none. A drain evicts one node of a tier at a time.

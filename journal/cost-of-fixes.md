# What the fixes since def741c cost

Each comparison is three alternating runs of `freshet bench FILE --shards 4 --nodes 4` for each commit, on an idle machine of 32 cores that also carries PostgreSQL and the load.
Every answer was checked, and no run had a violation. No fix was timed by itself.

## `tramline.yaml`, before tokens were recorded

| | def741c | edb5fae4 |
| --- | --- | --- |
| Absorbed | 99.01% in each | 99.01% in each |
| p50, ms | 1.05, 1.05, 1.03 | 1.09, 0.88, 1.11 |
| p99, ms | 4.89, 4.61, 4.54 | 5.28, 3.57, 5.15 |
| Writers' CPU in PostgreSQL, s | 129, 126, 125 | 135, 119, 134 |
| Runs that met the file's limits on latency | 0 | 1 |

## `tramline-faults.yaml`, with [recorded tokens](recorded-tokens.md)

| | def741c | 419540c1 |
| --- | --- | --- |
| Absorbed, % | 98.54, 98.55, 98.56 | 98.56, 98.56, 98.55 |
| Refused, % | 0.300, 0.294, 0.293 | 0.294, 0.296, 0.294 |
| p50 with no fault, ms | 1.14, 0.94, 0.99 | 1.13, 1.25, 1.15 |
| p99 with no fault, ms | 6.24, 3.98, 4.38 | 9.41, 10.11, 9.54 |
| Writers' CPU in PostgreSQL, s | 276, 245, 252 | 351, 349, 349 |
| Decoding's CPU, s | 70, 65, 67 | 86, 87, 88 |
| Nodes' CPU, s | 199, 180, 186 | 188, 196, 191 |
| `lost_s` of the failover | 0.030, 0.006, 0.005 | 0.192, 0.577, 0.279 |
| `lost_s` of the lag | 2.59, 2.44, 2.51 | 2.70, 2.80, 2.76 |
| `lost_s` of the lost node | 0.024, 0.002, 0.001 | 0.151, 0.089, 0.150 |
| Runs that met the file's limits on latency | 2 | 0 |

So writers cost about 39% more, and the p99 has about doubled. Each token's second commit is the likely cause, but it was not separated from [a quorum's wider proofs](bugs/P201.md).

## `tramline-faults.yaml` again

| | def741c | e1e8f7cc |
| --- | --- | --- |
| Absorbed, % | 98.55, 98.55, 98.56 | 98.55, 98.54, 98.55 |
| Refused, % | 0.292, 0.293, 0.294 | 0.296, 0.296, 0.300 |
| p50 with no fault, ms | 0.98, 0.94, 0.89 | 1.24, 1.18, 1.33 |
| p99 with no fault, ms | 4.96, 3.90, 3.66 | 9.86, 9.09, 10.43 |
| Writers' CPU in PostgreSQL, s | 258, 243, 240 | 336, 342, 335 |
| Decoding's CPU, s | 67, 65, 64 | 85, 85, 85 |
| Nodes' CPU, s | 191, 180, 179 | 190, 189, 191 |
| `lost_s` of the failover | 0.030, 0.009, 0.019 | 0.173, 0.178, 0.194 |
| `lost_s` of the lag | 2.48, 2.46, 2.50 | 2.85, 2.75, 2.79 |
| `lost_s` of the lost node | 0.006, 0.002, 0.001 | 0.126, 0.106, 0.134 |
| Runs that met the file's limits on latency | 2 | 0 |

## `tramline-faults.yaml`, for the last fixes

e1e8f7cc was slower here than above, so compare these only with each other.

| | e1e8f7cc | 17a434e0 |
| --- | --- | --- |
| Absorbed, % | 98.55, 98.56, 98.56 | 98.50, 98.54, 98.54 |
| Refused, % | 0.297, 0.295, 0.294 | 0.343, 0.302, 0.305 |
| p50 with no fault, ms | 1.31, 1.44, 1.23 | 1.40, 1.41, 1.39 |
| p99 with no fault, ms | 11.07, 14.02, 10.56 | 11.90, 11.71, 11.13 |
| Writers' CPU in PostgreSQL, s | 372, 353, 354 | 370, 359, 379 |
| Nodes' CPU, s | 208, 199, 200 | 203, 202, 209 |
| `lost_s` of the failover | 0.368, 0.262, 0.492 | 0.420, 0.260, 0.431 |
| `lost_s` of the lag | 3.00, 2.98, 2.85 | 2.78, 2.96, 2.93 |
| `lost_s` of the lost node | 0.204, 0.117, 0.062 | 0.141, 0.212, 0.231 |
| Runs that met the file's limits on latency | 0 | 0 |

Each new run refused a little more than each old one, during the lag. The cause was not traced.

## `tramline-faults.yaml`, for the look-back, the receipts and the home slots

These fixes were timed only together. No run had a violation.

| | 43ec454a | 7cea7457 |
| --- | --- | --- |
| Absorbed, % | 98.56, 98.54, 98.54 | 98.56, 98.54, 98.56 |
| Refused, % | 0.299, 0.316, 0.300 | 0.296, 0.311, 0.294 |
| p50 of the whole run, ms | 1.22, 1.19, 1.22 | 1.35, 1.17, 1.22 |
| p99 before the first fault, ms | 10.56, 10.11, 7.97 | 10.62, 8.45, 10.37 |
| Nodes' CPU, s | 198, 185, 186 | 192, 187, 193 |
| `lost_s` of the failover | 0.205, 0.073, 0.119 | 0.147, 0.071, 0.167 |
| `lost_s` of the lag | 2.67, 2.49, 2.74 | 2.75, 2.63, 2.64 |
| `lost_s` of the lost node | 0.106, 0.076, 0.047 | 0.139, 0.114, 0.180 |
| Runs that met the file's limits on latency | 0 | 0 |

The lost node cost more in each new run than in any old one, though it refused no read. With a p99 of about 10 ms, that figure mostly counts the calm tail, and earlier builds ranged from 0.06 to 0.23. The cause was not traced.

The calm workload, and a failover under `acks: primary`, which had seemed to refuse more on a crowded machine. No run had a violation.

| | 43ec454a | 3679e6f4 |
| --- | --- | --- |
| `tramline.yaml`: absorbed, % | 99.01, 99.01, 99.01 | 99.02, 99.01, 99.01 |
| Its p50, ms | 1.34, 1.27, 1.22 | 1.19, 1.00, 1.25 |
| Its p99, ms | 10.8, 9.9, 9.9 | 9.2, 8.9, 8.6 |
| Its nodes' CPU, s | 90, 90, 85 | 88, 85, 88 |
| `faults/failover.yaml --acks primary --scale 0.25`: refused, % | 0.82, 0.75, 0.81 | 0.81, 0.76, 0.81 |
| Its crash's `lost_s` | 1.45, 1.41, 1.44 | 1.46, 1.35, 1.45 |
| Its p99, ms | 14.9, 8.3, 13.4 | 23.8, 5.3, 29.6 |
| Its nodes' CPU, s | 30.6, 30.5, 28.3 | 33.7, 32.8, 30.2 |

# The work that CI refused

A day's work on top of 34c37f7a was refused for one unsteady test, and was not kept. Its fixes were taken one by one. Its features, and its tuning of speed and memory, were left out.
Each bug below has a file in [bugs/](bugs/README.md).

| | bugs |
| --- | --- |
| mended | K21, K26, 1261 to 1264, 1266 to 1269 |
| mended in part | K36, K37, K66 |
| open | K19, K22, K34, K53, 1265, 1270 to 1274 |
| of the rigs, mended | 1275 to 1277 |
| of the rigs and judges, open | 1278 to 1283 |

K162, two wrong versions in the documents, is mended too. The work also met K8, K18, K60, K87, K101, K137 and 321 again.

Left out as features: files from editors, apps and the JavaScript package, `lanternpost check`, a service of one's own in `hosts.toml`, a private signer for a bucket, and a new newsroom that is unsealed unless it names keys.

## Its failing seeds

Each was given one run at 8a201e13, before these fixes. That code lacks the additions `+files`, `+teams` and `+apps`, so they were left off.
Two runs shared three cores with builds and tests, on a machine whose load was five times its cores.

| record | there | here |
| --- | --- | --- |
| 10020 `lone-upgrade` | K53 | Every promise held. The cause of K53 is still in the code. |
| 8141 `cells-upgrade-restore` | K34, K37, K66 | **Exit 1.** It ran out of time during its restore, and broke P10, P43, P49, P91 and P92. The record lacks the event that ends a disaster, so the judge knew of no restore. That would explain them all, but only the judge's examples were read, and each came after the disks were lost. |
| 10024 `sealing` | K18 | No verdict: exit 2. It ran out of time, and nothing had broken. |
| 10111 `cells-sealed` | K22 | No verdict. It was stopped by hand after four minutes, to free its cores. |
| 10120 `three` | K19 | Not run. |
| 10122 `sealed` | K20 | Not run. |
| 10112 `sites` | 1283 | Not run. |
| 10113 `restore` | 1280 | Not run. |

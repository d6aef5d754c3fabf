# Setting up

## The problem

Someone who followed the guide of 817f1e4 counted 14 machines, 156 commands and 16 stanzas written by hand. Nothing listed the nodes. The units forbade port 443. One alert counted
the authorities that Prometheus could scrape, and so paged for ever on the very network that the guide advised. No test read the guide, so none of this showed.

## What was chosen

`wick network init` turns a list of hosts into a folder for each machine, and `install.sh` takes those there over ssh (712f0ab). The guide has 19 commands. Two of them
are for gateways' certificates, and grow with the gateways. None grows with the rest.

- **Keys are made on the administrator's computer,** not on each machine. Making them in place keeps them off one more disk, but needs a round of collecting before any file can be
  written, which was most of the 156. Whoever has ssh as root has them anyway. The line that matters is between organisations, and there only a public stanza crosses.
- **Two shell scripts, not Ansible and not ssh from Go.** They are 166 lines that an administrator can read, and use the ssh configuration that is already there.
- **`init` never changes an authority.** It could tell from the list that one has changed, but so does a slip in a name, and a replacement is for ever. It refuses, and names `replace`.
- **Creating the spool takes no flag.** A desk that has lost its disk must not lay out an empty one. A flag such as `--first` would come back from the shell's history on just that day.
  The first desks each get a file that the first install uses up.
- **New files are checked beside the old** on the machine, before any is replaced. A misspelt setting leaves the node as it was, and able to restart.
- **`status` needs no key and no new port.** It takes the signed verdicts from the gateways as a source does, and starts a handshake with each node, in which even a stranger is shown
  the node's identity. That tells a stopped node from a firewall, a wrong key, and one that cannot reach the authorities. A call to the authorities would be fresher, but they admit no strangers, and should not.
  So a change that wakes no source, such as taking a dead node off the roster, can show five minutes late.
- **Each node says how many authorities it hears,** and the alert goes by that. The alert on shards had the same fault, and paged an operator with no desk.
- **One writer.** The lab, the tests' networks and `init` all go through `internal/command/netplan`, which parses what it is about to write. `check/` keeps its own, as a judge should.

## The test of the guide

It cuts the `sh` blocks out of the guide and runs them, on machines that are namespaces, in about 45 s. Real systemd was not run: it wants the host's cgroups. A stand-in takes the user,
the capabilities and the writable folders from the shipped unit. So port 443 and the saving of a replacement are tested, and the filter on system calls is not. Nobody has looked at the
dashboard in Grafana: the test shows only that its queries parse, and that their metrics exist.

Running it found:

- The old guide's `YOURNAME` is not a name that the desk accepts.
- `masthead` told the administrator to start a node with the root key, which the guide had just said never to do.
- `status` took a relay that has no directory yet for a firewall, since such a relay takes connections and says nothing. It now says which.

Once, by hand, 100 sources sent messages throughout the guide's later commands, half of them over WebSocket: two replacements, a restart of each desk in turn, and a revocation that stops all three.
All 1,832 were saved. The wait for that was 2.0 s at the median, 9.1 s at p99 and 10.8 s at most.
